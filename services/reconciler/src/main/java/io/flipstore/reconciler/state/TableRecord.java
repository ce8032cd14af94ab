package io.flipstore.reconciler.state;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.SuppressionListId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one table. It outlives a drop, so that version numbers are never reused.
 *
 * @param highestVersion the highest number ever issued
 * @param activeVersions for each zone, the version that its clients ask for
 * @param versions the recent history, in ascending order
 * @param dataset null for a lone table
 * @param droppedVersion the highest number at the table's last drop, or 0
 * @param hasDiscardedStagedBuild whether servers may hold files of a build that no version names
 * @param historyGaps those whose version numbers the next version skips
 * @param appliedRequestIds the latest commands on this table that took effect, oldest first
 * @param requestedBuildIds the latest builds that a publish has named, by their first request
 * @param suppressionList the newest list, which every later version gets
 */
public record TableRecord(
    String name,
    long highestVersion,
    boolean isFrozen,
    boolean isDropped,
    TablePolicy policy,
    Map<String, Long> activeVersions,
    List<VersionRecord> versions,
    @Nullable String dataset,
    long droppedVersion,
    @Nullable StagedBuildRecord stagedBuild,
    boolean hasDiscardedStagedBuild,
    @Nullable PublishRejection lastRejection,
    List<HistoryGap> historyGaps,
    List<String> appliedRequestIds,
    List<BuildId> requestedBuildIds,
    SuppressionListId suppressionList) {
  /**
   * The reason of a {@code lastRejection} that stands for a publish without a decision. It is
   * replaced once the publish commits or is refused.
   */
  public static final String UNFINISHED_REASON = "its request has not finished";

  /** The reason of a {@code lastRejection} that a restore sets, and that a rollback clears. */
  public static final String MISSING_MANIFEST_REASON = "a restore found no manifest";

  /** Like {@link #MISSING_MANIFEST_REASON}, for a live table that a newer routing lacked. */
  public static final String POSSIBLE_DROP_REASON =
      "a restore could not determine whether the table was dropped";

  /** Like {@link #MISSING_MANIFEST_REASON}, for any other cause in the table or its dataset. */
  public static final String UNRESTORED_REASON = "a restore could not serve the newest version";

  public TableRecord {
    droppedVersion = isDropped ? highestVersion : droppedVersion; // Absent in state format 1.
    historyGaps = requireNonNullElse(historyGaps, List.of()); // Release 0.2.0 omits it.
    appliedRequestIds = requireNonNullElse(appliedRequestIds, List.of());
    requestedBuildIds = requireNonNullElse(requestedBuildIds, List.of());
    suppressionList = requireNonNullElse(suppressionList, SuppressionListId.NONE);
  }

  /** Creates the record of a lone table without a staged build. */
  public TableRecord(
      String name,
      long highestVersion,
      boolean isFrozen,
      boolean isDropped,
      TablePolicy policy,
      Map<String, Long> activeVersions,
      List<VersionRecord> versions) {
    this(
        name,
        highestVersion,
        isFrozen,
        isDropped,
        policy,
        activeVersions,
        versions,
        null,
        0,
        null,
        false,
        null,
        List.of(),
        List.of(),
        List.of(),
        SuppressionListId.NONE);
  }

  public TableRecord withoutRequestIds() {
    return new TableRecord(
        name,
        highestVersion,
        isFrozen,
        isDropped,
        policy,
        activeVersions,
        versions,
        dataset,
        droppedVersion,
        stagedBuild,
        hasDiscardedStagedBuild,
        lastRejection,
        historyGaps,
        List.of(),
        requestedBuildIds,
        suppressionList);
  }

  /** Returns the last publish that named this table, if it failed and its build is not served. */
  public @Nullable PublishRejection findFailedPublish() {
    PublishRejection failure = lastRejection;
    PublishRejection swap = findFailedSwap();
    if (failure == null
        || (swap != null
            && !isServed(swap.buildId())
            && (isServed(failure.buildId()) || precedes(failure, swap.buildId())))) {
      failure = swap;
    }
    return failure == null || isServed(failure.buildId()) ? null : failure;
  }

  /**
   * Returns whether {@link #findFailedPublish} outlasts any outcome of a publish of {@code
   * buildId}, because that build is already served or was requested before the failed one.
   */
  public boolean keepsFailedPublish(BuildId buildId) {
    PublishRejection failure = findFailedPublish();
    if (failure == null) {
      return false;
    }
    int index = requestedBuildIds.indexOf(buildId);
    return isServed(buildId)
        || (index >= 0
            && index < requestedBuildIds.indexOf(failure.buildId())
            && !isSetByRestore(failure));
  }

  /** Returns whether {@code failure} stands for no request, so that a rollback clears it too. */
  public static boolean isSetByRestore(PublishRejection failure) {
    return failure.reason().equals(MISSING_MANIFEST_REASON)
        || failure.reason().equals(POSSIBLE_DROP_REASON)
        || failure.reason().equals(UNRESTORED_REASON);
  }

  private boolean precedes(PublishRejection rejection, BuildId buildId) {
    int index = requestedBuildIds.indexOf(rejection.buildId());
    return index >= 0 && index < requestedBuildIds.indexOf(buildId) && !isSetByRestore(rejection);
  }

  /** Checks the publish whose build was requested last, and then the newest publish. */
  private @Nullable PublishRejection findFailedSwap() {
    List<VersionRecord> publishes =
        versions.stream()
            .filter(version ->
                version.publication().kind() == VersionKind.PUBLISH
                    && !version.publication().isCarried()
                    && version.publication().version() > droppedVersion)
            .toList();
    if (publishes.isEmpty()) {
      return null;
    }
    VersionRecord newest = publishes.getLast();
    Optional<VersionRecord> lastRequested =
        publishes.stream()
            .reduce(
                (older, newer) -> getRequestIndex(older) > getRequestIndex(newer) ? older : newer)
            .filter(version ->
                getRequestIndex(newest) >= 0 && !isServed(version.publication().build().buildId()));
    return Stream.concat(lastRequested.stream(), Stream.of(newest))
        .filter(version ->
            version.outcome() != SwapOutcome.PENDING && version.outcome() != SwapOutcome.LIVE)
        .findFirst()
        .map(version ->
            new PublishRejection(
                version.publication().build().buildId(),
                requireNonNullElse(version.reason(), "it did not go live"),
                requireNonNullElse(version.finishedAtMillis(), 0L)))
        .orElse(null);
  }

  /** Returns -1 if {@code requestedBuildIds} lacks the version's build. */
  private int getRequestIndex(VersionRecord version) {
    return requestedBuildIds.indexOf(version.publication().build().buildId());
  }

  /** A build that a rollback is replacing does not count. */
  private boolean isServed(BuildId buildId) {
    return versions.reversed().stream()
        .filter(version ->
            version.stage() == VersionState.STAGING || version.stage() == VersionState.ACTIVE)
        .limit(1)
        .anyMatch(version -> version.publication().build().buildId().equals(buildId));
  }
}
