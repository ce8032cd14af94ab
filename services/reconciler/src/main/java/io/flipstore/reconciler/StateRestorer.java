package io.flipstore.reconciler;

import static java.util.Objects.requireNonNull;

import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.TablePolicy;
import io.flipstore.control.status.VersionKind;
import io.flipstore.control.status.VersionStage;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the durable state from the bucket's publish records and the servers' newest routing.
 *
 * <p>Placements are taken from the routing, so that servers keep their files. Each table's newest
 * build is published again, under a number far above any that could have been issued unseen.
 */
public final class StateRestorer {
  /** How many version numbers a restore leaves unused. */
  public static final long SKIPPED_VERSION_COUNT = 1_000;

  private final Routing routing;
  private final long epochMillis;
  private final Map<BuildId, PlacementRecord> placements = new TreeMap<>();

  private StateRestorer(Routing routing, long epochMillis) {
    this.routing = routing;
    this.epochMillis = epochMillis;
  }

  /**
   * Returns the state to start from. The next leader's epoch must exceed every server's.
   *
   * @param newestRouting the routing with the highest revision that any server holds
   */
  public static ClusterState restoreState(
      @Nullable Routing newestRouting, List<TableWitness> witnesses, long epochMillis) {
    Routing routing = newestRouting == null ? Routing.EMPTY : newestRouting;
    Map<String, TableWitness> witnessesByTable = new TreeMap<>();
    routing
        .tables()
        .keySet()
        .forEach(table -> witnessesByTable.put(table, new TableWitness(table, 0, Map.of())));
    witnesses.forEach(witness -> witnessesByTable.put(witness.table(), witness));
    StateRestorer restorer = new StateRestorer(routing, epochMillis);
    List<TableRecord> tables =
        witnessesByTable.values().stream().map(restorer::restoreTable).toList();
    List<ServerRecord> servers =
        routing.servers().values().stream()
            .map(server ->
                new ServerRecord(
                    server.number(),
                    server.id(),
                    server.zone(),
                    server.group(),
                    0,
                    server.lookupAddress(),
                    server.httpAddress(),
                    ServerRecord.Availability.AVAILABLE,
                    ServerRecord.Membership.MEMBER))
            .toList();
    return new ClusterState(servers, tables, List.copyOf(restorer.placements.values()));
  }

  private TableRecord restoreTable(TableWitness witness) {
    String name = witness.table();
    TableRouting table =
        routing.tables().getOrDefault(name, new TableRouting(name, Map.of(), List.of()));
    NavigableMap<Long, BuildDescription> builds = new TreeMap<>(witness.builds());
    List<VersionRecord> versions = new ArrayList<>();
    for (VersionRouting version : table.versions()) {
      BuildDescription build =
          builds.computeIfAbsent(version.version(), _ -> describeFromRouting(version));
      addPlacement(name, build, version.partitions());
      versions.add(restoreVersion(table, version, build));
    }
    long highestVersion =
        skipUnseenVersions(
            Math.max(witness.highestVersion(), builds.isEmpty() ? 0 : builds.lastKey()));
    if (!builds.isEmpty()) {
      BuildDescription newest = builds.lastEntry().getValue();
      addPlacement(name, newest, List.of());
      versions.add(
          new VersionRecord(
              createPublication(name, ++highestVersion, newest, VersionKind.RESTORE),
              VersionStage.STAGING,
              SwapOutcome.PENDING,
              null,
              List.of(),
              epochMillis,
              Map.of(),
              null));
    }
    return new TableRecord(
        name,
        highestVersion,
        false,
        builds.isEmpty(),
        TablePolicy.DEFAULTS,
        table.activeVersions(),
        List.copyOf(versions));
  }

  /** A rollback takes its number before any witness learns of it. */
  private static long skipUnseenVersions(long highestSeenVersion) {
    return highestSeenVersion + SKIPPED_VERSION_COUNT;
  }

  private VersionRecord restoreVersion(
      TableRouting table, VersionRouting version, BuildDescription build) {
    Publication publication =
        createPublication(table.name(), version.version(), build, VersionKind.PUBLISH);
    if (version.phase() == VersionPhase.STAGING) {
      return new VersionRecord(
          publication,
          VersionStage.REMOVED,
          SwapOutcome.SUPERSEDED,
          "the coordinators were restored during its swap",
          List.of(Flag.RECORDED),
          epochMillis,
          Map.of(),
          epochMillis);
    }
    Map<String, Long> activatedAtMillis = new TreeMap<>();
    table.activeVersions().keySet().forEach(zone -> activatedAtMillis.put(zone, epochMillis));
    return new VersionRecord(
        publication,
        version.phase() == VersionPhase.ACTIVATED ? VersionStage.ACTIVE : VersionStage.RETAINED,
        SwapOutcome.LIVE,
        null,
        List.of(Flag.RECORDED),
        epochMillis,
        activatedAtMillis,
        epochMillis);
  }

  private Publication createPublication(
      String table, long version, BuildDescription build, VersionKind kind) {
    return new Publication(table, version, build.toSummary(), kind, "", false, null, epochMillis);
  }

  /**
   * Servers may hold the only copy of a build whose manifest is gone, so it stays, with no sizes.
   */
  private BuildDescription describeFromRouting(VersionRouting version) {
    return new BuildDescription(
        version.buildId(),
        version.hashSeed(),
        0,
        0,
        epochMillis,
        "",
        List.of(),
        Collections.nCopies(version.partitionCount(), 1L));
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
