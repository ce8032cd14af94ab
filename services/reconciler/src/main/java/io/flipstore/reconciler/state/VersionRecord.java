package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one version of a table. The tables of a dataset store the same life cycle
 * for a version, and differ only in {@code publication} and the flags that are not shared. Times
 * are epoch milliseconds, for display only.
 *
 * @param aliasKeys the idempotency keys of later publishes that found their build in this version
 * @param zonesAtCommit the zones that were active when a downloading version was committed; empty
 *     if unknown
 * @param hasPassedCanary whether each changed table passed its canary check in some zone. It is no
 *     {@link Flag}, because release 0.4.0 fails on an unknown one
 */
public record VersionRecord(
    Publication publication,
    VersionState stage,
    SwapOutcome outcome,
    @Nullable String reason,
    List<Flag> flags,
    @Nullable Long publishedAtMillis,
    Map<String, Long> activatedAtMillis,
    @Nullable Long finishedAtMillis,
    @Nullable SwapLatency latency,
    List<String> aliasKeys,
    List<String> zonesAtCommit,
    boolean hasPassedCanary) {
  public VersionRecord {
    // Release 0.3.0 omits both.
    aliasKeys = requireNonNullElse(aliasKeys, List.of());
    zonesAtCommit = requireNonNullElse(zonesAtCommit, List.of());
    if (stage == VersionState.REMOVED) { // The history must not grow with old versions' columns.
      publication = publication.withBuild(publication.build().abbreviateColumns());
    }
  }

  /** Creates a record without the components that follow {@code latency}. */
  public VersionRecord(
      Publication publication,
      VersionState stage,
      SwapOutcome outcome,
      @Nullable String reason,
      List<Flag> flags,
      @Nullable Long publishedAtMillis,
      Map<String, Long> activatedAtMillis,
      @Nullable Long finishedAtMillis,
      @Nullable SwapLatency latency) {
    this(
        publication,
        stage,
        outcome,
        reason,
        flags,
        publishedAtMillis,
        activatedAtMillis,
        finishedAtMillis,
        latency,
        List.of(),
        List.of(),
        false);
  }

  public VersionRecord withAliasKeys(List<String> keys) {
    return new VersionRecord(
        publication,
        stage,
        outcome,
        reason,
        flags,
        publishedAtMillis,
        activatedAtMillis,
        finishedAtMillis,
        latency,
        keys,
        zonesAtCommit,
        hasPassedCanary);
  }

  /** A fact that stays true once set. */
  public enum Flag {
    /** Its publish record is in the bucket, or is no longer needed. */
    RECORDED,
    /** A rollback moved away from it, so no later rollback chooses its build by default. */
    ABANDONED,
    /** Its build is no longer in the bucket. */
    BUILD_DELETED,
    /** Its build must be deleted everywhere and can never be published again. */
    PURGED,
    /** Each partition of each table has been verified by some server. */
    FULLY_STAGED,
    /** It repeats a downloading version that had an older suppression list. */
    RENUMBERED;

    /** Returns whether the flag applies to all tables of a dataset's version. */
    public boolean isShared() {
      return this == ABANDONED || this == FULLY_STAGED || this == RENUMBERED;
    }
  }
}
