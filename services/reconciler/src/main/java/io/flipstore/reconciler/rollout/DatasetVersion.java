package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.SwapPhase;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.HistoryGaps;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a dataset: the life cycle, the outcome and the deadline that its tables share. */
public final class DatasetVersion {
  public final long number;
  public final Expiry expiry = new Expiry();
  final VersionKind kind;

  /** The deadline that applies while the dataset has no older version whose expiry sets one. */
  long initialDeadlineMillis = Timing.DISTANT_FUTURE;

  /** When this leader first saw a flipped zone cover the version. */
  long firstCoverageMillis = Timing.DISTANT_FUTURE;

  /** When a flip first waited for {@link CacheWarmUp}. */
  @Nullable Long cacheWaitStartMillis;

  /** When this leader committed it, if it has. */
  long commitMillis = Timing.DISTANT_PAST;

  /** The {@link SwapPhase} in which the last tick left the swap; null before the first. */
  @Nullable String phase;

  /** The routing revision in which this leader announced the version, or 0. */
  long announcedRevision;

  /** The routing revision in which this leader flipped the first zone, or 0. */
  long firstFlipRevision;

  /** Whether every zone has flipped, and {@link Retirement} waits for most servers of one. */
  boolean isAwaitingZoneMajority;

  /** The latest result of {@link Announcements#announceVersion}. */
  boolean isDeliverable;

  private final List<Version> tableVersions = new ArrayList<>();
  private final Set<Flag> flags = EnumSet.noneOf(Flag.class);
  private final Map<String, Long> activatedAtMillis;
  private List<String> zonesAtCommit;
  private boolean hasPassedCanary;
  private VersionState state;
  private SwapOutcome outcome;
  private @Nullable String reason;
  private @Nullable Long publishedAtMillis;
  private @Nullable Long finishedAtMillis;

  /** Loads the shared state from the record of any one of its tables. */
  DatasetVersion(VersionRecord record) {
    number = record.publication().version();
    kind = record.publication().kind();
    record.flags().stream().filter(Flag::isShared).forEach(flags::add);
    activatedAtMillis = new TreeMap<>(record.activatedAtMillis());
    zonesAtCommit = record.zonesAtCommit();
    hasPassedCanary = record.hasPassedCanary();
    state = record.stage();
    outcome = record.outcome();
    reason = record.reason();
    publishedAtMillis = record.publishedAtMillis();
    finishedAtMillis = record.finishedAtMillis();
  }

  void addTable(Table table, VersionRecord record) {
    Version version = new Version(table, this, record);
    tableVersions.add(version);
    table.addVersion(version);
  }

  public Dataset getDataset() {
    return tableVersions.getFirst().table.getDataset();
  }

  /** Returns false for a version of a lone table, even if that has joined a dataset since. */
  boolean hasExplicitDataset() {
    return tableVersions.getFirst().publication.dataset() != null;
  }

  /** Returns the version of each table that has not been dropped since, in name order. */
  public List<Version> getTableVersions() {
    return tableVersions.stream().filter(version -> !version.isDropped()).toList();
  }

  /**
   * Returns the version of the table {@code name}, or else that of the first table that has not
   * been dropped, if there is one.
   */
  public Version getTableVersionOrFirst(String name) {
    return tableVersions.stream()
        .filter(version -> version.table.name.equals(name))
        .findFirst()
        .or(() -> getTableVersions().stream().findFirst())
        .orElse(tableVersions.getFirst());
  }

  /** Returns a new map from table name to build id. */
  public NavigableMap<String, BuildId> getBuilds() {
    NavigableMap<String, BuildId> builds = new TreeMap<>();
    getTableVersions().forEach(version -> builds.put(version.table.name, version.buildId));
    return builds;
  }

  Set<BuildId> getBuildIds() {
    return Set.copyOf(getBuilds().values());
  }

  /** Returns, by table name, a value that is equal for builds that hold the same records. */
  Map<String, Long> getContentIds() {
    return getTableVersions().stream()
        .collect(
            Collectors.toMap(
                version -> version.table.name,
                version ->
                    requireNonNullElse(
                        version.publication.build().contentDigest(), version.buildId.value())));
  }

  public VersionState getState() {
    return state;
  }

  /** Returns whether servers download the version and hold leases on it. */
  boolean isServed() {
    return state == VersionState.STAGING || state == VersionState.ACTIVE;
  }

  public boolean isPending() {
    return outcome == SwapOutcome.PENDING;
  }

  boolean hasOutcome(SwapOutcome expected) {
    return outcome == expected;
  }

  boolean isRollback() {
    return kind == VersionKind.ROLLBACK || kind == VersionKind.AUTOMATIC_ROLLBACK;
  }

  public boolean isRenumbered() {
    return hasFlag(Flag.RENUMBERED);
  }

  public boolean isSuppression() {
    return kind == VersionKind.SUPPRESSION;
  }

  /** Returns whether it replaces data that must not be read, and so has no canary check. */
  boolean isExpedited() {
    return isRollback() || isSuppression();
  }

  /** Returns whether both versions were made for the same request. */
  boolean repeatsRequest(DatasetVersion other) {
    return tableVersions.getFirst().repeatsRequest(other.tableVersions.getFirst());
  }

  boolean wasSupersededBeforeFlip() {
    return outcome == SwapOutcome.SUPERSEDED && !wasActivated();
  }

  /** Returns whether it was rolled back between its first flip and the end of its swap. */
  public boolean isCancelled() {
    return outcome == SwapOutcome.ROLLED_BACK && wasActivated() && !isRollback();
  }

  boolean wasRolledBackBeforeFlip() {
    return outcome == SwapOutcome.ROLLED_BACK && !wasActivated();
  }

  /**
   * Returns whether it is reserved to repeat a version that a rollback or suppression cancelled.
   */
  boolean isWaitingRetry() {
    Version first = tableVersions.getFirst();
    return state == VersionState.RESERVED
        && first.table.getVersions().stream()
            .anyMatch(earlier -> first.equals(earlier.findRetry()));
  }

  /** Returns the automatic rollback or suppression that kept these superseded builds in service. */
  public @Nullable DatasetVersion findContinuingVersion() {
    if (outcome != SwapOutcome.SUPERSEDED || !wasActivated()) {
      return null;
    }
    return getDataset().getVersions().stream()
        .filter(later -> later.number > number && later.wasActivated() && !later.isCancelled())
        .findFirst()
        .filter(later ->
            (later.kind == VersionKind.AUTOMATIC_ROLLBACK || later.isSuppression())
                && later.getBuilds().equals(getBuilds()))
        .orElse(null);
  }

  /** Returns the version under which a restore continued this interrupted swap. */
  public @Nullable DatasetVersion findResumedVersion() {
    if (outcome != SwapOutcome.SUPERSEDED || finishedAtMillis == null) {
      return null;
    }
    long restoreMillis = finishedAtMillis;
    return getDataset().getVersions().stream()
        .filter(later -> later.number > number + HistoryGaps.RESTORE_SKIPPED_VERSION_COUNT)
        .filter(later ->
            later.tableVersions.getFirst().publication.requestedAtMillis() == restoreMillis)
        .filter(later -> !getBuilds().isEmpty() && later.getBuilds().equals(getBuilds()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether its canary check waits for clients that still read older versions. A successor
   * would then be compared with a version that nobody has evaluated.
   */
  boolean isAwaitingClients() {
    return getTableVersions().stream().anyMatch(version -> version.isAwaitingClients);
  }

  /** Returns whether the bucket has the publish record of each table. */
  boolean isRecorded() {
    return getTableVersions().stream().allMatch(version -> version.hasFlag(Flag.RECORDED));
  }

  /** Returns whether servers download it at full speed while its swap is pending. */
  public boolean isUrgent() {
    return isRollback()
        || tableVersions.stream().anyMatch(version -> version.publication.isUrgent());
  }

  public boolean isAnnounced() {
    return announcedRevision != 0 || hasFlag(Flag.FULLY_STAGED) || wasActivated();
  }

  /** Returns whether the first flip waits for more servers to receive the announcement. */
  public boolean isAwaitingAcknowledgements() {
    return announcedRevision != 0 && !isDeliverable;
  }

  /** Returns whether the swap waits only for most servers of a zone to learn of its last flip. */
  public boolean isAwaitingZoneMajority() {
    return isAwaitingZoneMajority;
  }

  /** Returns the {@link SwapPhase} of a pending version. */
  public String getPhase() {
    if (phase != null) {
      return phase;
    }
    return switch (state) {
      case RESERVED -> SwapPhase.ADMISSION;
      case STAGING -> SwapPhase.DOWNLOAD;
      case ACTIVE, RETAINED, REMOVED -> SwapPhase.FLIP;
    };
  }

  public boolean wasPublished() {
    return publishedAtMillis != null;
  }

  public boolean wasActivated() {
    return !activatedAtMillis.isEmpty();
  }

  /**
   * Returns whether a rollback, which has no canary check, may serve its builds unasked. A flip
   * alone does not show that: clients may have read only older versions.
   */
  boolean isVerified() {
    return outcome == SwapOutcome.LIVE
        || hasPassedCanary
        || kind == VersionKind.ROLLBACK
        || kind == VersionKind.JOIN;
  }

  void markCanaryPassed() {
    if (!hasPassedCanary) {
      hasPassedCanary = true;
      markChanged();
    }
  }

  public boolean isActiveIn(Zone zone) {
    return tableVersions.stream().anyMatch(version -> version.table.isActiveIn(version, zone));
  }

  /** Returns whether {@code zone} is known to have become active after the commit. */
  boolean hasJoinedSinceCommit(Zone zone) {
    return !zonesAtCommit.isEmpty() && !zonesAtCommit.contains(zone.name);
  }

  boolean isActiveInAnyZone() {
    return getTableVersions().stream()
        .anyMatch(version -> version.table.getActiveVersions().containsValue(number));
  }

  boolean hasFlag(Flag flag) {
    return flags.contains(flag);
  }

  void addFlag(Flag flag) {
    if (flags.add(flag)) {
      markChanged();
    }
  }

  void markPublished(long epochMillis, List<Zone> activeZones) {
    zonesAtCommit = activeZones.stream().map(zone -> zone.name).toList();
    applyTransition(VersionTransition.COMMIT);
    publishedAtMillis = epochMillis;
  }

  void markActivated(String zone, long epochMillis) {
    applyTransition(VersionTransition.ACTIVATE);
    activatedAtMillis.put(zone, epochMillis);
  }

  void markRetired() {
    applyTransition(VersionTransition.RETIRE);
  }

  /** Removes a retained version from the routing. */
  public void evictFiles() {
    applyTransition(VersionTransition.EVICT);
  }

  /** Sets the outcome, unless it has been decided already. */
  void finishSwap(SwapOutcome newOutcome, @Nullable String newReason, long epochMillis) {
    if (isPending()) {
      outcome = newOutcome;
      reason = newReason;
      finishedAtMillis = epochMillis;
      markChanged();
    }
  }

  /** Removes a version that no zone has activated, and sets its outcome if that is pending. */
  void abortSwap(SwapOutcome newOutcome, String newReason, long epochMillis) {
    applyTransition(VersionTransition.ABORT);
    finishSwap(newOutcome, newReason, epochMillis);
  }

  void markDropped(long epochMillis) {
    applyTransition(VersionTransition.DROP);
    finishSwap(SwapOutcome.REJECTED, "the table was dropped", epochMillis);
  }

  /**
   * Deletes the version from each table's history, unless it is placed or lacks a publish record.
   */
  void deleteIfObsolete() {
    if (state == VersionState.REMOVED && isRecorded()) {
      tableVersions.forEach(version -> version.table.removeVersion(version));
    }
  }

  VersionRecord toRecord(
      Publication publication,
      Set<Flag> tableFlags,
      @Nullable SwapLatency latency,
      List<String> aliasKeys) {
    return new VersionRecord(
        publication,
        state,
        outcome,
        reason,
        Stream.concat(tableFlags.stream(), flags.stream()).sorted().toList(),
        publishedAtMillis,
        Collections.unmodifiableMap(new TreeMap<>(activatedAtMillis)),
        finishedAtMillis,
        latency,
        aliasKeys,
        state == VersionState.STAGING ? zonesAtCommit : List.of(),
        hasPassedCanary);
  }

  private void applyTransition(VersionTransition transition) {
    state = transition.getNextState(state);
    if (state == VersionState.REMOVED && !wasPublished()) {
      // A number that was never committed needs no publish record.
      tableVersions.forEach(version -> version.addFlag(Flag.RECORDED));
    }
    markChanged();
  }

  private void markChanged() {
    tableVersions.forEach(version -> version.table.markChanged());
  }

  @Override
  public String toString() {
    return hasExplicitDataset()
        ? "version " + number + " of " + getDataset()
        : tableVersions.getFirst().toString();
  }
}
