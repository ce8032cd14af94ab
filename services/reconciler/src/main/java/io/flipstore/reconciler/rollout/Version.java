package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.UnrecordedRollback;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's part of a {@link DatasetVersion}: the build that the version number names. */
public final class Version {
  private static final int MAX_ALIAS_KEY_COUNT = 8;

  public final Table table;
  public final DatasetVersion datasetVersion;
  public final long number;
  public final BuildId buildId;

  /** Only the details of its columns change: a removed version has none. */
  public Publication publication;

  /** When the version was first seen active in a zone with enough traffic to evaluate it. */
  @Nullable Long soakStartMillis;

  /** Whether this leader has seen enough canary results of some zone. */
  boolean isEvaluated;

  final Map<String, CanaryCheck.SampleSize> sampleSizesByZone = new HashMap<>();
  final Map<String, CanaryShares.Demand> canaryDemandsByZone = new HashMap<>();

  /** When a restart or an outage last discarded results that the canary check still needed. */
  long checkRestartMillis = Timing.DISTANT_PAST;

  /** The latest result of {@link CanaryCheck#isAwaitingResults}. */
  boolean isAwaitingCanaryResults;

  /** The latest result of {@link CanaryCheck#isAwaitingClients}. */
  boolean isAwaitingClients;

  private final Set<Flag> flags = EnumSet.noneOf(Flag.class);
  private @Nullable SwapLatency latency;
  private List<String> aliasKeys;

  Version(Table table, DatasetVersion datasetVersion, VersionRecord record) {
    this.table = table;
    this.datasetVersion = datasetVersion;
    publication = record.publication();
    latency = record.latency();
    aliasKeys = record.aliasKeys();
    number = publication.version();
    buildId = publication.build().buildId();
    record.flags().stream().filter(flag -> !flag.isShared()).forEach(flags::add);
  }

  /** Returns whether the table was dropped after this version was created. */
  public boolean isDropped() {
    return number <= table.getDroppedVersion();
  }

  public VersionState getState() {
    return isDropped() ? VersionState.REMOVED : datasetVersion.getState();
  }

  /** Returns whether servers download the version and hold leases on it. */
  public boolean isServed() {
    return !isDropped() && datasetVersion.isServed();
  }

  public boolean isPending() {
    return !isDropped() && datasetVersion.isPending();
  }

  public boolean hasFlag(Flag flag) {
    return flags.contains(flag) || datasetVersion.hasFlag(flag);
  }

  /** Adds a flag that is not {@linkplain Flag#isShared() shared}. */
  void addFlag(Flag flag) {
    if (flags.add(flag)) {
      table.markChanged();
    }
  }

  /** {@code requestKind} is PUBLISH or ROLLBACK. Each has its own keys. */
  boolean hasIdempotencyKey(VersionKind requestKind, String key) {
    return requestKind == VersionKind.ROLLBACK
        // A restore from the routing has only the digest of a rollback's key.
        ? publication.kind() == requestKind
            && List.of(key, UnrecordedRollback.digestKey(key))
                .contains(publication.idempotencyKey())
        : aliasKeys.contains(key)
            || (publication.kind() != VersionKind.ROLLBACK
                && publication.idempotencyKey().equals(key));
  }

  /**
   * Returns whether a restore has lost the key of this publish, and its build id names {@code key}.
   */
  boolean hasLostKey(String key) {
    return publication.kind() == VersionKind.PUBLISH
        && !publication.isCarried()
        && publication.idempotencyKey().isEmpty()
        && buildId.hasKeyFingerprint(key);
  }

  boolean canAddAliasKey() {
    return aliasKeys.size() < MAX_ALIAS_KEY_COUNT;
  }

  List<String> getAliasKeys() {
    return aliasKeys;
  }

  void addAliasKey(String key) {
    aliasKeys = Stream.concat(aliasKeys.stream(), Stream.of(key)).toList();
    table.markChanged();
  }

  /** Returns the version under which the leader published this one again after cancelling it. */
  public @Nullable Version findRetry() {
    boolean wasRolledBack = datasetVersion.wasRolledBackBeforeFlip();
    if (!wasRolledBack && !datasetVersion.wasSupersededBeforeFlip()) {
      return null;
    }
    return table.getVersions().stream()
        .filter(later ->
            later.number > number
                && later.repeatsRequest(this)
                && (wasRolledBack || later.hasFlag(Flag.RENUMBERED)))
        .findFirst()
        .orElse(null);
  }

  boolean repeatsRequest(Version other) {
    return buildId.equals(other.buildId)
        && publication.kind() == other.publication.kind()
        && publication.requestedAtMillis() == other.publication.requestedAtMillis();
  }

  /** Returns whether it is a suppression, or neither the first nor the last number of a publish. */
  boolean isSuppressionStep() {
    return datasetVersion.isSuppression()
        || (hasFlag(Flag.RENUMBERED)
            && datasetVersion.wasSupersededBeforeFlip()
            && findRetry() != null);
  }

  /** Returns whether servers go on downloading its build, although its number is only reserved. */
  public boolean isAwaitingRenumbering() {
    return getState() == VersionState.RESERVED
        && hasFlag(Flag.RENUMBERED)
        && table.getPlacedVersions().stream()
            .noneMatch(other -> other.isServed() && other.buildId.equals(buildId));
  }

  public void setLatency(SwapLatency newLatency) {
    latency = newLatency;
    table.markChanged();
  }

  /** Starts the soak again, unless the check has had enough results. */
  void restartCanaryCheck(long nowMillis) {
    if (!isEvaluated) {
      soakStartMillis = null;
      sampleSizesByZone.clear();
      checkRestartMillis = nowMillis;
    }
  }

  /** Returns what is left of the soak time, or 0 if it has not started. */
  public long getSoakRemainingMillis(long nowMillis) {
    return soakStartMillis == null
        ? 0
        : Math.max(0, table.getPolicy().soakMillis() - (nowMillis - soakStartMillis));
  }

  public VersionRecord toRecord() {
    VersionRecord record = datasetVersion.toRecord(publication, flags, latency, aliasKeys);
    publication = record.publication(); // Releases the columns of a removed version.
    return record;
  }

  /** Returns the publication, with its columns if the table still holds the same build. */
  Publication getPublicationWithColumns() {
    return Stream.concat(
            table.getPlacedVersions().stream().map(placed -> placed.publication.build()),
            Stream.ofNullable(table.findStagedBuild()).map(StagedBuildRecord::build))
        .filter(build -> build.buildId().equals(buildId))
        .findFirst()
        .map(publication::withColumnsOf)
        .orElse(publication);
  }

  /** Adds the columns that the version which a rollback copied had dropped. */
  void restoreColumns(BuildDescription build) {
    publication = publication.withColumnsOf(build.toSummary());
    table.markChanged();
  }

  @Override
  public String toString() {
    return "version " + number + " of table " + table.name;
  }
}
