package io.flipstore.reconciler.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the records of one dataset's tables.
 *
 * <p>The newest version is published again as {@code restoredNumber}. A swap that has flipped some
 * zone stays pending below it, so that its canary check keeps its baseline.
 */
final class DatasetRestorer {
  private record VersionKey(long number, @Nullable String loneTable) {}

  private final List<WitnessedTable> tables;
  private final Routing routing;
  private final long restoredNumber;
  private final long epochMillis;
  private final Consumer<String> warnings;
  private final List<WitnessedVersion> versions;
  private final Map<String, PublishRejection> failuresByTable = new HashMap<>();

  /** By table, the version whose build is published again. */
  private final Map<String, WitnessedVersion> sources;

  private final VersionKind restoredKind;

  DatasetRestorer(
      List<WitnessedTable> tables,
      Routing routing,
      long restoredNumber,
      long epochMillis,
      Consumer<String> warnings) {
    this.tables = tables;
    this.routing = routing;
    this.restoredNumber = restoredNumber;
    this.epochMillis = epochMillis;
    this.warnings = warnings;
    versions = groupVersions();
    versions.forEach(this::replayRollback);
    sources = selectSources();
    restoredKind = selectKind();
  }

  List<TableRecord> restoreTables() {
    return tables.stream().map(this::restoreTable).toList();
  }

  /** Returns the versions in ascending order. */
  private List<WitnessedVersion> groupVersions() {
    Map<VersionKey, List<WitnessedTable>> tablesByKey = new LinkedHashMap<>();
    for (WitnessedTable table : tables) {
      table.publications.forEach((number, publication) ->
          tablesByKey
              .computeIfAbsent(
                  new VersionKey(number, publication.dataset() == null ? table.name : null),
                  _ -> new ArrayList<>())
              .add(table));
    }
    // Only a drop, which the bucket may lack, removes one table from a routed version.
    tablesByKey.forEach((key, members) -> {
      if (members.stream().anyMatch(table -> table.findPhase(key.number()) != null)) {
        members.stream()
            .filter(table -> table.findPhase(key.number()) == null)
            .forEach(table -> table.droppedVersion = Math.max(table.droppedVersion, key.number()));
      }
    });
    return tablesByKey.entrySet().stream()
        .map(entry -> new WitnessedVersion(entry.getKey().number(), entry.getValue(), routing))
        .sorted(Comparator.comparingLong(version -> version.number))
        .toList();
  }

  /** Marks the versions that {@code rollback} left, if it is newer than the bucket's history. */
  private void replayRollback(WitnessedVersion rollback) {
    VersionKind kind = rollback.findKind();
    // A rollback before a retry spares the cancelled version, but not one that failed its check.
    if (rollback.isProvisionalRollback() || (kind == null && repeatsVersionOfHistory(rollback))) {
      kind = VersionKind.AUTOMATIC_ROLLBACK;
    }
    if (rollback.isInHistory()
        || (rollback.isProvisionalRollback() && rollback.isIssuedFromOldState())
        || (kind != VersionKind.ROLLBACK && kind != VersionKind.AUTOMATIC_ROLLBACK)) {
      return;
    }
    for (WitnessedVersion earlier : versions.subList(0, versions.indexOf(rollback)).reversed()) {
      if (!rollback.getBuildIds().containsAll(earlier.getBuildIds())) {
        if (earlier.wasActivated()
            || (kind == VersionKind.ROLLBACK && earlier.getOutcome() == SwapOutcome.PENDING)) {
          earlier.markAbandoned();
        }
      } else if (!earlier.getBuildIds().isEmpty()) {
        return;
      }
    }
  }

  /** That is the only sign of a rollback under a leader of release 0.3.0. */
  private boolean repeatsVersionOfHistory(WitnessedVersion version) {
    return versions.subList(0, versions.indexOf(version)).stream()
        .anyMatch(earlier ->
            earlier.isInHistory()
                && !earlier.getBuildIds().isEmpty()
                && earlier.getBuildIds().equals(version.getBuildIds()));
  }

  private Map<String, WitnessedVersion> selectSources() {
    if (reportPossibleDrops()) {
      return Map.of();
    }
    Map<String, WitnessedVersion> newest =
        findNewestVersions(version ->
            version.mayBePublished()
                // It may have cancelled a publish, whose new number only the history would have.
                && (version.isInHistory() || version.findKind() != VersionKind.SUPPRESSION)
                && (!version.isProvisionalRollback() || isRollbackDue(version)));
    boolean isComplete = true;
    for (WitnessedTable table : tables) {
      isComplete &= checkNewestVersion(table, newest.get(table.name));
    }
    newest.values().removeIf(version -> version.getOutcome() == SwapOutcome.REJECTED);
    if (!isComplete) {
      // Without a failure, a purge would delete every build of a table that stays unserved.
      for (WitnessedTable table : tables) {
        WitnessedVersion version = newest.get(table.name);
        if (version != null && version.state != VersionState.ACTIVE) {
          failuresByTable.putIfAbsent(
              table.name,
              new PublishRejection(
                  table.getBuildId(version.number), TableRecord.UNRESTORED_REASON, epochMillis));
        }
      }
    }
    if (!isComplete || newest.isEmpty()) {
      // An older build may have been replaced for a reason, so only what is served stays served.
      return findNewestVersions(version -> version.state == VersionState.ACTIVE);
    }
    return newest;
  }

  /** Returns whether zones serve an abandoned version that {@code rollback} has yet to replace. */
  private boolean isRollbackDue(WitnessedVersion rollback) {
    List<WitnessedVersion> active =
        versions.stream().filter(version -> version.state == VersionState.ACTIVE).toList();
    return !rollback.isIssuedFromOldState() && !active.isEmpty() && active.getLast().isAbandoned();
  }

  /** Returns true, after a warning, if no table is routed and some may have been dropped. */
  private boolean reportPossibleDrops() {
    if (tables.stream().anyMatch(table -> table.getRouting().hasPublishedVersion())) {
      return false;
    }
    List<Publication> liveVersions =
        tables.stream()
            .flatMap(table -> Stream.ofNullable(table.findPossiblyDroppedVersion()))
            .toList();
    if (liveVersions.isEmpty()) {
      return false;
    }
    for (Publication live : liveVersions) {
      failuresByTable.put(
          live.table(),
          new PublishRejection(
              live.build().buildId(), TableRecord.POSSIBLE_DROP_REASON, epochMillis));
    }
    Publication first = liveVersions.getFirst();
    warnings.accept(
        "Table %s is kept but not served, because the servers' newer routing lacks it: either the bucket lacks its drop, or the last leader had an old disk. Serve it with 'flipstore rollback %s --to %d', or repeat its drop"
            .formatted(
                first.table()
                    + (liveVersions.size() == 1 ? "" : ", like the other tables of its dataset,"),
                first.table(),
                findRollbackTarget().orElse(first.version())));
    return true;
  }

  /** Returns the one version that serves all tables, although a join or a rollback was pending. */
  private Optional<Long> findRollbackTarget() {
    return versions.reversed().stream()
        .filter(version -> !version.isAbandoned() && !version.getUndroppedTables().isEmpty())
        .filter(version ->
            version.getOutcome() == SwapOutcome.LIVE || version.findKind() == VersionKind.JOIN)
        .map(version -> version.number)
        .findFirst();
  }

  /** Returns false, after a warning, if the newest build of {@code table} cannot be served. */
  private boolean checkNewestVersion(WitnessedTable table, @Nullable WitnessedVersion newest) {
    boolean isExpected = newest != null && newest.getOutcome() != SwapOutcome.REJECTED;
    BuildId buildId = isExpected ? table.getBuildId(requireNonNull(newest).number) : null;
    String problem;
    if (table.isNewestRecordUnreadable()) {
      problem =
          "the publish record of version %d is unreadable"
              .formatted(table.witness.highestVersion());
    } else if (buildId != null && table.getPurgedBuilds().contains(buildId)) {
      problem = "its newest build %s was purged".formatted(buildId);
    } else if (buildId != null && table.findBuild(buildId) == null) {
      problem = "its newest build %s has no intact manifest".formatted(buildId);
      failuresByTable.put(
          table.name,
          new PublishRejection(buildId, TableRecord.MISSING_MANIFEST_REASON, epochMillis));
    } else {
      if (buildId != null && !table.witness.builds().containsKey(buildId)) {
        warnings.accept(
            "Build %s of table %s has no intact manifest, so only the servers' copies are served, and the columns of the next publish are not checked"
                .formatted(buildId, table.name));
      }
      return true;
    }
    warnings.accept(
        "The newest version of table %s is not restored, because %s. Only a version that servers still have active is served. Publish a build or roll back"
            .formatted(table.name, problem));
    return false;
  }

  /** Returns, by table, the newest of the versions that satisfy {@code isEligible}. */
  private Map<String, WitnessedVersion> findNewestVersions(Predicate<WitnessedVersion> isEligible) {
    Map<String, WitnessedVersion> newest = new TreeMap<>();
    for (WitnessedVersion version : versions) {
      if (isEligible.test(version)) {
        if (version.hasDataset()) {
          // A later version of the dataset lacks a table if its first build was rolled back.
          newest.values().removeIf(WitnessedVersion::hasDataset);
        }
        version.getUndroppedTables().forEach(table -> newest.put(table.name, version));
      }
    }
    return newest;
  }

  /**
   * An interrupted swap keeps its kind, which decides how it is checked. A version that is all that
   * its tables can serve is a RESTORE, which no deadline cancels.
   */
  private VersionKind selectKind() {
    Set<WitnessedVersion> distinct = Set.copyOf(sources.values());
    WitnessedVersion source = distinct.size() == 1 ? distinct.iterator().next() : null;
    if (source == null
        || source.state == VersionState.ACTIVE
        || source.getOutcome() != SwapOutcome.PENDING) {
      return VersionKind.RESTORE;
    }
    VersionKind kind = source.findKind();
    List<WitnessedVersion> active =
        versions.stream().filter(version -> version.state == VersionState.ACTIVE).toList();
    if (active.isEmpty()) {
      boolean isFirstPublish =
          kind == VersionKind.PUBLISH
              && routing.revision() > 0
              && (source.isDownloading()
                  || versions.stream()
                      .allMatch(version ->
                          version.equals(source)
                              || version.getUndroppedTables().isEmpty()
                              || (version.isInHistory() && !version.wasActivated())));
      return isFirstPublish ? VersionKind.PUBLISH : VersionKind.RESTORE;
    }
    if (kind == null && active.getLast().isAbandoned()) {
      return VersionKind.ROLLBACK;
    }
    return requireNonNullElse(kind, VersionKind.RESTORE);
  }

  private TableRecord restoreTable(WitnessedTable table) {
    WitnessedVersion source = sources.get(table.name);
    Set<BuildId> purgedBuilds = table.getPurgedBuilds();
    List<VersionRecord> records = new ArrayList<>();
    List<String> resumedAliasKeys = List.of();
    Map<String, Long> activeVersions = new TreeMap<>();
    for (WitnessedVersion version : versions) {
      if (version.tables.contains(table)) {
        Publication publication = version.getPublication(table);
        boolean isResumed = version.equals(source) && restoredKind != VersionKind.RESTORE;
        VersionRecord record =
            version.createRecord(
                isResumed ? publication.withIdempotencyKey("") : publication,
                getTableFlags(table, version, purgedBuilds),
                epochMillis);
        records.add(isResumed ? record.withAliasKeys(List.of()) : record);
        resumedAliasKeys = isResumed ? record.aliasKeys() : resumedAliasKeys;
        table
            .getRouting()
            .activeVersions()
            .forEach((zone, number) -> {
              if (number == version.number && version.state == VersionState.ACTIVE) {
                activeVersions.put(zone, number);
              }
            });
      }
    }
    if (source != null) {
      records.add(
          republishVersion(table, source.getPublication(table)).withAliasKeys(resumedAliasKeys));
    }
    warnOfMissingManifests(table, purgedBuilds);
    StagedBuildRecord staged = findStagedBuild(table, source, purgedBuilds);
    Snapshot<TableHistory> history = table.witness.history();
    StagedBuildRecord storedStaged = history == null ? null : history.value().stagedBuild();
    long highestVersion = table.getHighestVersion();
    if (history == null && highestVersion > 0) {
      warnings.accept(
          "The bucket has no history of table %s, which releases up to 0.3.0 do not write. Its idempotency keys are lost, and versions that no server holds are no rollback targets; 'flipstore publish --force' serves their builds"
              .formatted(table.name));
    } else if (history != null) {
      warnOfLostKeys(table, history.value().highestVersion());
    }
    return new TableRecord(
        table.name,
        source != null ? restoredNumber : highestVersion == 0 ? 0 : restoredNumber - 1,
        table.witness.settings().isFrozen(),
        table.droppedVersion > 0
            && table.publications.higherKey(table.droppedVersion) == null
            && !table.isNewestRecordUnreadable()
            && staged == null,
        table.witness.settings().policy(),
        activeVersions,
        List.copyOf(records),
        table.dataset,
        table.droppedVersion,
        staged,
        history == null
            || history.value().hasDiscardedStagedBuild()
            || (storedStaged != null && !storedStaged.equals(staged)),
        failuresByTable.containsKey(table.name)
            ? failuresByTable.get(table.name)
            : table.witness.settings().failedPublish(),
        List.of(),
        history == null ? List.of() : history.value().appliedRequestIds(),
        history == null ? List.of() : history.value().requestedBuildIds(),
        table.findNewestSuppressionList());
  }

  private void warnOfMissingManifests(WitnessedTable table, Set<BuildId> purgedBuilds) {
    for (BuildId buildId : table.getRetainedBuildsWithoutManifest()) {
      warnings.accept(
          "Build %s of table %s has no manifest, so %s"
              .formatted(
                  buildId,
                  table.name,
                  purgedBuilds.contains(buildId)
                      ? "it counts as purged by a leader of a release up to 0.3.0, which records no purge"
                      : "a rollback to it has only the servers' copies"));
    }
  }

  private void warnOfLostKeys(WitnessedTable table, long highestStoredVersion) {
    List<Long> numbers =
        table.versionsWithoutKind.stream()
            .filter(number -> number > highestStoredVersion)
            .sorted()
            .toList();
    if (!numbers.isEmpty()) {
      warnings.accept(
          "The idempotency keys of versions %s of table %s are lost, because a leader of a release up to 0.3.0 accepted them. Do not retry their jobs, which would publish again"
              .formatted(numbers, table.name));
    }
  }

  private @Nullable StagedBuildRecord findStagedBuild(
      WitnessedTable table, @Nullable WitnessedVersion source, Set<BuildId> purgedBuilds) {
    StagedBuildRecord staged = table.findStagedBuild();
    if (staged == null) {
      return null;
    }
    BuildId buildId = staged.build().buildId();
    if (table.findBuild(buildId) == null) {
      warnings.accept(
          "Build %s of table %s is no longer staged, because it has no intact manifest"
              .formatted(buildId, table.name));
      return null;
    }
    return purgedBuilds.contains(buildId)
            || (source != null && table.getBuildId(source.number).equals(buildId))
        ? null
        : staged;
  }

  private List<Flag> getTableFlags(
      WitnessedTable table, WitnessedVersion version, Set<BuildId> purgedBuilds) {
    List<Flag> flags = new ArrayList<>();
    BuildId buildId = table.getBuildId(version.number);
    VersionRecord stored = table.storedVersions.get(version.number);
    List<Flag> storedFlags = stored == null ? List.of() : stored.flags();
    if (storedFlags.contains(Flag.RECORDED) || table.hasPublishRecord(version.number)) {
      flags.add(Flag.RECORDED);
    }
    // Without the flag, the cleanup deletes what is left of an expired build and sets it again.
    if (storedFlags.contains(Flag.BUILD_DELETED)
        || (stored == null
            && version.number < table.publications.lastKey()
            && table.witness.deletedBuilds().contains(buildId)
            && table.findBuild(buildId) == null
            && !table.getBuildId(table.publications.lastKey()).equals(buildId))) {
      flags.add(Flag.BUILD_DELETED);
    }
    if (purgedBuilds.contains(buildId)) {
      flags.add(Flag.PURGED);
    }
    return flags;
  }

  /** An interrupted swap hands its idempotency key on, so that a retry reports the new outcome. */
  private VersionRecord republishVersion(WitnessedTable table, Publication source) {
    boolean isResumed = restoredKind != VersionKind.RESTORE;
    return new VersionRecord(
        new Publication(
            table.name,
            restoredNumber,
            source.build(),
            restoredKind,
            isResumed ? source.idempotencyKey() : "",
            source.isForced(),
            source.dataTimeMillis(),
            epochMillis,
            table.dataset,
            isResumed && source.isCarried(),
            null,
            source.earlierDataTimeMillis(),
            isResumed && source.isUrgent(),
            table.findNewestSuppressionList()),
        VersionState.STAGING,
        SwapOutcome.PENDING,
        null,
        List.of(),
        epochMillis,
        Map.of(),
        null,
        null);
  }
}
