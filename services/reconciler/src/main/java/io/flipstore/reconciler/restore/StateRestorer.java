package io.flipstore.reconciler.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.HistoryGaps;
import io.flipstore.reconciler.restore.TableWitness.RecordedVersion;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the durable state from the bucket's records and the servers' newest routing.
 *
 * <p>Placements are taken from the routing, so that servers keep their files. Each dataset's next
 * version gets a number far above any that could have been issued unseen. Where no witness has a
 * fact, the restore deletes nothing, serves nothing new and gives a warning.
 *
 * <p>Each source may be newer than the others. These rules merge them:
 *
 * <ul>
 *   <li>A swap that has flipped no zone is published under the new number, with its kind, force
 *       flag and idempotency keys. So is a cancelled version whose retry has no publish record.
 *   <li>A swap that has flipped some zones continues with its canary check, and the same builds are
 *       published after it.
 *   <li>A rollback without a publish record takes its number, its build and a digest of its
 *       idempotency key from the routing.
 *   <li>A live table that a newer routing of the same leader lacks counts as dropped.
 *   <li>A snapshot outranks the routing of a leader that started from an older disk. An operator's
 *       rollback under that leader is kept, but an automatic one undoes no publish.
 *   <li>A snapshot outranks a routing whose active version it has retired, or replaced in some zone
 *       by an unannounced version, so that no deadline falls back to that version.
 *   <li>A retained build without a manifest is kept. It counts as purged only if the bucket has its
 *       publish record and the last leader wrote no snapshot.
 *   <li>The snapshot's data directory of a server that has another address in the routing counts as
 *       unerased, unless the server reports that directory.
 *   <li>A server that is in no routing is removed, and its disk counts as unerased until it
 *       rejoins. Its drain then resumes, and a decommissioned data directory is refused.
 * </ul>
 */
public final class StateRestorer {
  private final Routing routing;
  private final Map<String, WitnessedTable> tables = new TreeMap<>();
  private final long epochMillis;
  private final Consumer<String> warnings;
  private final Map<BuildId, PlacementRecord> placements = new TreeMap<>();

  private StateRestorer(Routing routing, long epochMillis, Consumer<String> warnings) {
    this.routing = routing;
    this.epochMillis = epochMillis;
    this.warnings = warnings;
  }

  /**
   * Returns the state to start from. The next leader's epoch must exceed every server's.
   *
   * @param routing the routing with the highest revision that any server holds, or an empty one
   * @param witnesses one for each table of the bucket and of {@link #getKnownBuilds}
   * @param fleet the bucket's list of servers
   * @param warnings receives each fact that is unknown, with its consequence
   */
  public static ClusterState restoreState(
      Routing routing,
      List<TableWitness> witnesses,
      @Nullable Snapshot<FleetRecord> fleet,
      long epochMillis,
      Consumer<String> warnings) {
    StateRestorer restorer = new StateRestorer(routing, epochMillis, warnings);
    findUnrecordedPublishes(routing, witnesses)
        .forEach((table, version) ->
            warnings.accept(
                "The bucket lacks the publish of version %d of table %s, so it has lost objects or is a backup. Repeat every purge, drop, freeze, policy, drain and decommission since then, before any rollback"
                    .formatted(version, table)));
    restorer.readWitnesses(witnesses);
    List<TableRecord> tables = restorer.restoreTables();
    tables.forEach(restorer::addPlacements);
    return FleetRestorer.addServers(
        new ClusterState(List.of(), tables, List.copyOf(restorer.placements.values())),
        routing,
        fleet,
        warnings);
  }

  /**
   * Returns, by table, the builds that {@code routing} and the records of {@code witnesses} name.
   */
  public static Map<String, Set<BuildId>> getKnownBuilds(
      Routing routing, Collection<TableWitness> witnesses) {
    Map<String, Set<BuildId>> builds = new TreeMap<>();
    BiConsumer<String, BuildId> addBuild =
        (table, buildId) -> builds.computeIfAbsent(table, _ -> new TreeSet<>()).add(buildId);
    for (TableRouting table : routing.tables().values()) {
      table.versions().forEach(version -> addBuild.accept(table.name(), version.buildId()));
    }
    for (TableWitness witness : witnesses) {
      witness.records().forEach(record -> record.datasetBuilds().forEach(addBuild));
      Snapshot<TableHistory> history = witness.history();
      if (history != null) {
        Stream.concat(
                history.value().versions().stream().map(version -> version.publication().build()),
                Stream.ofNullable(history.value().stagedBuild()).map(StagedBuildRecord::build))
            .forEach(build -> addBuild.accept(witness.table(), build.buildId()));
      }
    }
    return builds;
  }

  /**
   * Returns, by table, the newest routed version that is above all publish records and whose build
   * the bucket's records do not name. A publish is routed only once it has a record.
   */
  public static Map<String, Long> findUnrecordedPublishes(
      Routing routing, Collection<TableWitness> witnesses) {
    Map<String, Long> versionsByTable = new TreeMap<>();
    for (TableWitness witness : witnesses) {
      TableRouting table = routing.tables().get(witness.table());
      if (table == null) {
        continue;
      }
      Snapshot<TableHistory> history = witness.history();
      Set<BuildId> publishedBuilds =
          Stream.concat(
                  witness.records().stream()
                      .flatMap(record -> record.datasetBuilds().values().stream()),
                  Stream.ofNullable(history)
                      .flatMap(snapshot -> snapshot.value().versions().stream())
                      .map(version -> version.publication().build().buildId()))
              .collect(Collectors.toSet());
      table.versions().stream()
          .filter(version -> version.isPublished() && version.version() > witness.highestVersion())
          .filter(version -> !publishedBuilds.contains(version.buildId()))
          .forEach(version -> versionsByTable.put(table.name(), version.version()));
    }
    return versionsByTable;
  }

  private void readWitnesses(List<TableWitness> witnesses) {
    for (TableWitness witness : witnesses) {
      WitnessedTable table = new WitnessedTable(witness, routing, epochMillis);
      if (table.inferDrop()) {
        warnings.accept(
            "Table %s counts as dropped, because the servers' routing lacks it and is newer than the bucket's records. Repeat any purge of it"
                .formatted(table.name));
      }
      witness.records().forEach(table::addRecord);
      tables.put(table.name, table);
    }
    // A leader can fail between the records of one version, so each record stands for all tables.
    for (TableWitness witness : witnesses) {
      for (RecordedVersion record : witness.records()) {
        record.datasetBuilds().keySet().forEach(table -> getTable(table).addRecord(record));
      }
    }
    tables.values().forEach(WitnessedTable::addRoutedVersions);
  }

  private WitnessedTable getTable(String name) {
    return requireNonNull(tables.get(name));
  }

  private List<TableRecord> restoreTables() {
    return tables.values().stream()
        .collect(Collectors.groupingBy(table -> requireNonNullElse(table.dataset, table.name)))
        .values()
        .stream()
        .flatMap(members -> restoreDataset(members).stream())
        .sorted(Comparator.comparing(TableRecord::name))
        .toList();
  }

  private List<TableRecord> restoreDataset(List<WitnessedTable> members) {
    long highestVersion =
        members.stream().mapToLong(WitnessedTable::getHighestVersion).max().orElse(0);
    return new DatasetRestorer(
            members, routing, skipUnseenVersions(highestVersion) + 1, epochMillis, warnings)
        .restoreTables();
  }

  /** A rollback takes its number before any witness learns of it. */
  private static long skipUnseenVersions(long highestSeenVersion) {
    return highestSeenVersion + HistoryGaps.RESTORE_SKIPPED_VERSION_COUNT;
  }

  private void addPlacements(TableRecord record) {
    WitnessedTable table = getTable(record.name());
    Stream.concat(
            record.versions().stream()
                .filter(version ->
                    version.stage() != VersionState.REMOVED
                        && version.publication().version() > record.droppedVersion())
                .map(version -> version.publication().build()),
            Stream.ofNullable(record.stagedBuild()).map(StagedBuildRecord::build))
        .map(BuildSummary::buildId)
        .forEach(buildId ->
            addPlacement(
                table.name,
                requireNonNull(table.findBuild(buildId)),
                table.getRouting().versions().stream()
                    .filter(version -> version.buildId().equals(buildId))
                    .findAny()
                    .<List<List<Replica>>>map(VersionRouting::partitions)
                    .orElse(List.of())));
  }

  private void addPlacement(String table, BuildDescription build, List<List<Replica>> partitions) {
    Map<String, PlacementRecord.Group> groups = new LinkedHashMap<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      for (Replica replica : partitions.get(partition)) {
        ServerInfo server = requireNonNull(routing.servers().get(replica.serverNumber()));
        PlacementRecord.Group group =
            groups.computeIfAbsent(
                server.group() + "/" + server.zone(),
                _ ->
                    new PlacementRecord.Group(
                        server.zone(), server.group(), new ArrayList<>(), new ArrayList<>()));
        // The routing lists each group's owner before its candidate.
        if (group.owners().size() == partition) {
          group.owners().add(server.number());
        } else {
          group.candidates().add(new PlacementRecord.Candidate(partition, server.number(), false));
        }
      }
    }
    placements.putIfAbsent(
        build.buildId(),
        new PlacementRecord(
            table,
            build.buildId(),
            build.formatVersion(),
            build.partitionBytes(),
            List.copyOf(groups.values())));
  }
}
