package io.flipstore.reconciler.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.UnrecordedRollback;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.restore.TableWitness.RecordedVersion;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges what a restore's three sources say of one table: the history in the bucket, the publish
 * records and the servers' routing. Any of them may be absent, or older than the others.
 */
final class WitnessedTable {
  final String name;
  final TableWitness witness;
  final NavigableMap<Long, Publication> publications = new TreeMap<>();

  /** The versions in the bucket's history. */
  final Map<Long, VersionRecord> storedVersions = new HashMap<>();

  /** The versions whose publish record, of an earlier release, does not give their kind. */
  final Set<Long> versionsWithoutKind = new HashSet<>();

  long droppedVersion;
  @Nullable String dataset;

  private final Routing routing;
  private final long epochMillis;

  WitnessedTable(TableWitness witness, Routing routing, long epochMillis) {
    this.witness = witness;
    this.routing = routing;
    this.epochMillis = epochMillis;
    name = witness.table();
    droppedVersion = witness.droppedVersion();
    dataset = witness.settings().dataset();
    Snapshot<TableHistory> history = witness.history();
    if (history != null) {
      for (VersionRecord version : history.value().versions()) {
        Publication publication = version.publication();
        storedVersions.put(publication.version(), version);
        addPublication(publication.withBuild(completeBuild(publication.build())));
      }
    }
  }

  /**
   * Marks the history's versions as dropped if the leader that recorded a live one has since
   * removed the table from its routing. Returns whether the bucket lacked that drop.
   */
  boolean inferDrop() {
    if (!isMissingFromNewerRouting()
        || Routing.getEpoch(getHistoryRevision()) != Routing.getEpoch(routing.revision())) {
      return false;
    }
    droppedVersion = Collections.max(storedVersions.keySet());
    return true;
  }

  /**
   * Returns the last live version if a later leader's routing lacks the table. Either the bucket
   * lacks a drop, or that leader had an old disk and, like release 0.3.0, did not mark its routing.
   */
  @Nullable Publication findPossiblyDroppedVersion() {
    PublishRejection failure = witness.settings().failedPublish();
    boolean isUnresolved =
        failure != null && failure.reason().equals(TableRecord.POSSIBLE_DROP_REASON);
    return isUnresolved || isMissingFromNewerRouting()
        ? getLiveVersions()
            .map(VersionRecord::publication)
            .max(Comparator.comparingLong(Publication::version))
            .orElse(null)
        : null;
  }

  private boolean isMissingFromNewerRouting() {
    TableRouting routed = routing.tables().get(name);
    return isRoutingNewer()
        && (routed == null || !routed.hasPublishedVersion())
        && getLiveVersions().anyMatch(version -> version.stage() == VersionState.ACTIVE);
  }

  private Stream<VersionRecord> getLiveVersions() {
    return storedVersions.values().stream()
        .filter(version ->
            version.outcome() == SwapOutcome.LIVE
                && version.publication().version() > droppedVersion);
  }

  /** Adds the version of a publish record of any table in the dataset, unless it is known. */
  void addRecord(RecordedVersion record) {
    if (publications.containsKey(record.version())) {
      return;
    }
    if (record.kind() == null) {
      versionsWithoutKind.add(record.version());
    }
    addPublication(
        new Publication(
            name,
            record.version(),
            summarizeBuild(requireNonNull(record.datasetBuilds().get(name))),
            requireNonNullElse(record.kind(), VersionKind.PUBLISH),
            record.idempotencyKey(),
            record.isForced(),
            record.dataTimeMillis(),
            record.requestedAtMillis(),
            record.dataset(),
            record.isCarried(),
            null,
            record.earlierDataTimeMillis(),
            record.isUrgent()));
  }

  /** Adds the versions that only the servers know. Call it after the last {@link #addRecord}. */
  void addRoutedVersions() {
    for (UnrecordedRollback rollback :
        getRouting().fields().getValue(TableRouting.UNRECORDED_ROLLBACKS)) {
      if (!publications.containsKey(rollback.version())) {
        addPublication(
            describeRepeatedBuild(
                rollback.version(),
                rollback.buildId(),
                rollback.issuingDataset(),
                VersionKind.ROLLBACK,
                rollback.keyDigest()));
      }
    }
    for (VersionRouting version : getRouting().versions()) {
      Publication known = publications.get(version.version());
      if (version.isPublished()
          && (known == null || !known.build().buildId().equals(version.buildId()))) {
        storedVersions.remove(version.version());
        addPublication(describeRoutedVersion(version));
      }
      SuppressionListId list = version.fields().getValue(VersionRouting.SUPPRESSION_LIST);
      publications.computeIfPresent(
          version.version(), (_, publication) -> publication.withSuppressionList(list));
    }
  }

  /** Returns the table's routing, which is empty if it predates the table's last drop. */
  TableRouting getRouting() {
    TableRouting table = routing.tables().get(name);
    return table == null
            || table.versions().stream()
                .anyMatch(version -> version.isPublished() && version.version() <= droppedVersion)
        ? new TableRouting(name, Map.of(), List.of())
        : table;
  }

  @Nullable VersionPhase findPhase(long number) {
    VersionRouting version = getRouting().findVersion(number);
    return version == null ? null : version.phase();
  }

  BuildId getBuildId(long number) {
    return requireNonNull(publications.get(number)).build().buildId();
  }

  long getHistoryRevision() {
    Snapshot<TableHistory> history = witness.history();
    return history == null ? 0 : history.revision();
  }

  boolean isHistoryNewer() {
    return routing.lacksSnapshot(getHistoryRevision());
  }

  private boolean isRoutingNewer() {
    return getHistoryRevision() != routing.revision() && !isHistoryNewer();
  }

  long getHighestVersion() {
    Snapshot<TableHistory> history = witness.history();
    return Collections.max(
        List.of(
            witness.highestVersion(),
            droppedVersion,
            history == null ? 0 : history.value().highestVersion(),
            publications.isEmpty() ? 0 : publications.lastKey()));
  }

  /** Returns the newest list that any source names, also for a table that has been dropped. */
  SuppressionListId findNewestSuppressionList() {
    return Stream.concat(
            Stream.ofNullable(witness.history()).map(history -> history.value().suppressionList()),
            Stream.ofNullable(routing.tables().get(name))
                .map(table -> table.fields().getValue(TableRouting.SUPPRESSION_LIST)))
        .reduce(witness.suppressionList(), SuppressionListId::selectNewer);
  }

  boolean hasPublishRecord(long number) {
    return witness.records().stream().anyMatch(record -> record.version() == number);
  }

  /** Returns whether the number of the newest publish record is all that is known of it. */
  boolean isNewestRecordUnreadable() {
    return witness.highestVersion() > droppedVersion
        && publications.ceilingKey(witness.highestVersion()) == null;
  }

  /** Returns the builds that a purge has barred. */
  Set<BuildId> getPurgedBuilds() {
    Set<BuildId> builds = getRecordedPurges();
    getRetainedBuildsWithoutManifest().stream().filter(this::isPurgeInferred).forEach(builds::add);
    return builds;
  }

  /**
   * Returns the builds that servers hold only for a rollback, unless the history has their purge.
   */
  Set<BuildId> getRetainedBuildsWithoutManifest() {
    Set<BuildId> builds = new TreeSet<>();
    List<VersionRouting> routed = getRouting().versions();
    routed.stream()
        .map(VersionRouting::buildId)
        .filter(witness.deletedBuilds()::contains)
        .forEach(builds::add);
    routed.stream()
        .filter(version -> version.phase() != VersionPhase.RETAINED)
        .forEach(version -> builds.remove(version.buildId()));
    builds.removeAll(getRecordedPurges());
    return builds;
  }

  /**
   * Returns whether a leader of a release up to 0.3.0, which records no purge, may have deleted the
   * manifest. Every later leader writes a history in its term, and none deletes a publish record.
   */
  private boolean isPurgeInferred(BuildId buildId) {
    return Routing.getEpoch(getHistoryRevision()) < Routing.getEpoch(routing.revision())
        && isRoutingNewer()
        && witness.records().stream()
            .anyMatch(record -> buildId.equals(record.datasetBuilds().get(name)));
  }

  private Set<BuildId> getRecordedPurges() {
    return storedVersions.values().stream()
        .filter(version -> version.flags().contains(Flag.PURGED))
        .map(version -> version.publication().build().buildId())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the staged build according to the newer of the history and the routing. */
  @Nullable StagedBuildRecord findStagedBuild() {
    Snapshot<TableHistory> history = witness.history();
    StagedBuildRecord stored = history == null ? null : history.value().stagedBuild();
    BuildId buildId = stored == null ? null : stored.build().buildId();
    if (isRoutingNewer()) {
      VersionRouting routed = getRouting().findVersion(VersionRouting.UNPUBLISHED);
      buildId = routed == null ? null : routed.buildId();
    }
    if (buildId == null) {
      return null;
    }
    return stored != null && stored.build().buildId().equals(buildId)
        ? new StagedBuildRecord(
            completeBuild(stored.build()), stored.requestedAtMillis(), stored.replacedBuildId())
        : new StagedBuildRecord(summarizeBuild(buildId), epochMillis, null);
  }

  /** Returns null if neither the bucket nor a server has the build. */
  @Nullable BuildDescription findBuild(BuildId buildId) {
    BuildDescription build = witness.builds().get(buildId);
    return build != null
        ? build
        : Stream.ofNullable(routing.tables().get(name))
            .flatMap(table -> table.versions().stream())
            .filter(version -> version.buildId().equals(buildId))
            .findAny()
            .map(WitnessedTable::describeFromRouting)
            .orElse(null);
  }

  private void addPublication(Publication publication) {
    publications.put(publication.version(), publication);
    dataset = publication.dataset() != null ? publication.dataset() : dataset;
  }

  /** A publish is routed only once it has a record, so this version repeats an earlier build. */
  private Publication describeRoutedVersion(VersionRouting version) {
    return describeRepeatedBuild(
        version.version(),
        version.buildId(),
        version.fields().getValue(VersionRouting.ISSUING_DATASET),
        version.fields().getValue(VersionRouting.IS_URGENT)
            ? VersionKind.ROLLBACK
            : VersionKind.RESTORE,
        "");
  }

  /** {@code issuer} is the dataset that issued {@code number}, or empty for a lone table. */
  private Publication describeRepeatedBuild(
      long number, BuildId buildId, String issuer, VersionKind kind, String idempotencyKey) {
    String issuingDataset = issuer.isEmpty() ? null : issuer;
    return publications.headMap(number, false).reversed().values().stream()
        .filter(earlier -> earlier.build().buildId().equals(buildId))
        .findFirst()
        .map(earlier ->
            earlier.copyToVersion(issuingDataset, number, kind, idempotencyKey, epochMillis))
        .orElseGet(() ->
            new Publication(
                name,
                number,
                summarizeBuild(buildId),
                idempotencyKey.isEmpty() ? VersionKind.PUBLISH : kind,
                idempotencyKey,
                false,
                null,
                epochMillis,
                issuingDataset,
                false,
                null,
                null,
                false));
  }

  private BuildSummary completeBuild(BuildSummary stored) {
    BuildDescription build = witness.builds().get(stored.buildId());
    return build == null ? stored : build.toSummary();
  }

  private BuildSummary summarizeBuild(BuildId buildId) {
    BuildDescription build = findBuild(buildId);
    return (build != null
            ? build
            : new BuildDescription(buildId, 0, 0, 0, 0, "", List.of(), List.of()))
        .toSummary();
  }

  /**
   * Servers may hold the only copy of a build whose manifest is gone, so it stays, with no sizes.
   */
  private static BuildDescription describeFromRouting(VersionRouting version) {
    return new BuildDescription(
        version.buildId(),
        version.hashSeed(),
        0,
        0,
        version.fields().getValue(VersionRouting.BUILT_AT_MILLIS),
        "",
        List.of(),
        Collections.nCopies(version.partitionCount(), 1L));
  }
}
