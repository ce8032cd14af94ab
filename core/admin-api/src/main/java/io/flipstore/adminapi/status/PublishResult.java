package io.flipstore.adminapi.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.flipstore.protocol.BuildId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a publish, a rollback, a stage request or a dry run. For several builds, {@code
 * table} and {@code buildId} are those of the first table in name order, and the sizes are totals.
 *
 * @param version set when {@code state} is RESERVED or PUBLISHED
 * @param reason set when {@code state} is WAITING or REJECTED, and for a RESERVED rollback
 * @param requiredBytes the disk space that the build takes over all replicas
 * @param requiredBytesPerServer the largest share of one server
 * @param estimatedMillis the estimated duration of the swap
 * @param phase a {@link SwapPhase} when {@code state} is WAITING
 * @param changes for a dry run, one entry for each table that has a version
 */
public record PublishResult(
    String table,
    BuildId buildId,
    State state,
    @Nullable Long version,
    @Nullable String reason,
    long requiredBytes,
    long requiredBytesPerServer,
    long estimatedMillis,
    @Nullable String phase,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<PlannedChanges> changes) {
  public PublishResult {
    changes = Objects.requireNonNullElse(changes, List.of());
  }

  /** How far the request has come. */
  public enum State {
    /** Dry run only: the publish would be accepted now. */
    ADMISSIBLE,
    /** Not admitted yet. Send the same request again. */
    WAITING,
    /** The version number is taken and no witness has recorded it yet. Send it again. */
    RESERVED,
    /** Committed: the swap has started. */
    PUBLISHED,
    REJECTED,
    /** Stage request only: the build is assigned to servers. */
    STAGED
  }

  /** Creates the answer to a request whose builds have been checked. */
  public PublishResult(
      String table,
      BuildId buildId,
      State state,
      @Nullable Long version,
      @Nullable String reason,
      long requiredBytes,
      long requiredBytesPerServer,
      long estimatedMillis) {
    this(
        table,
        buildId,
        state,
        version,
        reason,
        requiredBytes,
        requiredBytesPerServer,
        estimatedMillis,
        state == State.WAITING ? SwapPhase.ADMISSION : null,
        List.of());
  }

  /**
   * Returns the answer to a request whose builds are still being checked.
   *
   * @param bucketError the error after which requests to the bucket are being retried
   */
  public static PublishResult createUnchecked(
      String table, BuildId buildId, @Nullable String bucketError) {
    String reason =
        "the build's files are being checked"
            + (bucketError == null
                ? ""
                : ", and requests to the bucket are being retried after " + bucketError);
    return new PublishResult(
        table, buildId, State.WAITING, null, reason, 0, 0, 0, SwapPhase.CHECKS, List.of());
  }

  /** Returns an answer that has no version number and no sizes. */
  public static PublishResult create(
      String table, BuildId buildId, State state, @Nullable String reason) {
    return new PublishResult(table, buildId, state, null, reason, 0, 0, 0);
  }

  /** Returns the reason together with the phase, if the leader names one. */
  public String describeWait() {
    return reason + (phase == null ? "" : " (phase: " + phase + ")");
  }

  public PublishResult withBuild(String newTable, BuildId newBuildId) {
    return new PublishResult(
        newTable,
        newBuildId,
        state,
        version,
        reason,
        requiredBytes,
        requiredBytesPerServer,
        estimatedMillis,
        phase,
        changes);
  }

  public PublishResult withChanges(List<PlannedChanges> newChanges) {
    return new PublishResult(
        table,
        buildId,
        state,
        version,
        reason,
        requiredBytes,
        requiredBytesPerServer,
        estimatedMillis,
        phase,
        newChanges);
  }
}
