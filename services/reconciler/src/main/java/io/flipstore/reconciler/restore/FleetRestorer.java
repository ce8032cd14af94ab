package io.flipstore.reconciler.restore;

import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.ReconcilerClock;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.ServerCapabilities;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Availability;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import io.flipstore.reconciler.state.TableRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the servers' records. The routing gives the members, and the bucket's list adds drains,
 * decommissions and unerased disks.
 */
final class FleetRestorer {
  private FleetRestorer() {}

  /** Returns {@code state}, which has tables and placements, with the servers added. */
  static ClusterState addServers(
      ClusterState state,
      Routing routing,
      @Nullable Snapshot<FleetRecord> fleet,
      Consumer<String> warnings) {
    List<ServerRecord> storedRecords = fleet == null ? List.of() : fleet.value().servers();
    if (fleet == null) {
      warnings.accept(
          "The bucket has no list of servers, which releases up to 0.3.0 do not write. Apply drains again. No purge waits for the disks of servers that were decommissioned");
    } else if (Routing.getEpoch(fleet.revision()) < Routing.getEpoch(routing.revision())
        && routing.fields().getValue(Routing.UNCHECKED_AFTER_REVISION) == 0) {
      warnings.accept(
          "The last leader wrote no list of servers, as in release 0.3.0 or in a bucket outage. Apply its drains again");
    }
    List<String> tables = state.tables().stream().map(TableRecord::name).toList();
    Map<String, ServerRecord> storedById = new HashMap<>();
    storedRecords.forEach(record -> storedById.put(record.id(), record));
    NavigableMap<Integer, ServerRecord> records = new TreeMap<>();
    List<ServerRecord> laterDecommissions = new ArrayList<>();
    for (ServerInfo server : routing.servers().values()) {
      ServerRecord stored = storedById.remove(server.id());
      ServerRecord record = restoreMember(server, stored, tables);
      if (stored != null
          && stored.membership() == Membership.DECOMMISSIONED
          && !stored.wasOmittedByRestore()
          && fleet != null
          && routing.lacksSnapshot(fleet.revision())) {
        laterDecommissions.add(stored.withNumber(server.number()));
        record = record.withStatus(Availability.LOST, Membership.MEMBER);
      }
      records.put(server.number(), record);
    }
    ClusterState restored =
        decommissionServers(
            new ClusterState(List.copyOf(records.values()), state.tables(), state.placements()),
            laterDecommissions);
    laterDecommissions.forEach(record -> records.put(record.number(), record));

    List<String> omittedIds = new ArrayList<>();
    for (ServerRecord stored : storedRecords) {
      if (storedById.containsKey(stored.id())) {
        ServerRecord record = stored;
        if (stored.membership() != Membership.DECOMMISSIONED) {
          omittedIds.add(stored.id());
          record = stored.toOmittedRecord(tables);
        }
        int number = records.containsKey(record.number()) ? records.lastKey() + 1 : record.number();
        records.put(number, record.withNumber(number));
      }
    }
    if (!omittedIds.isEmpty()) {
      warnings.accept(
          "Servers %s are in no routing that was found. Purges wait until each has rejoined with its data directory, or until 'flipstore decommission ID --disk-erased'"
              .formatted(omittedIds));
    }
    ControlRecord control = fleet == null ? ControlRecord.EMPTY : fleet.value().toControlRecord();
    if (fleet == null || !routing.lacksSnapshot(fleet.revision())) {
      control = control.withZoneStates(getZoneStates(routing));
    }
    return new ClusterState(
        List.copyOf(records.values()),
        state.tables(),
        restored.placements(),
        List.of(),
        control.raiseFeatureLevel(routing.fields().getValue(Routing.FEATURE_LEVEL)));
  }

  private static Map<String, ZoneState> getZoneStates(Routing routing) {
    Map<String, ZoneState> states = new TreeMap<>();
    for (ServerInfo server : routing.servers().values()) {
      String state = server.fields().getValue(ServerInfo.ZONE_STATE);
      if (!state.isEmpty()) {
        states.put(server.zone(), ZoneState.valueOf(state));
      }
    }
    return states;
  }

  private static ServerRecord restoreMember(
      ServerInfo server, @Nullable ServerRecord stored, List<String> tables) {
    ServerRecord record =
        new ServerRecord(
                server.number(),
                server.id(),
                server.zone(),
                server.group(),
                0,
                server.lookupAddress(),
                server.httpAddress(),
                Availability.AVAILABLE,
                stored == null ? Membership.MEMBER : stored.selectMembershipOnRejoin())
            .withQuorumFlags(
                server.fields().getValue(ServerInfo.IS_NEW),
                server.fields().getValue(ServerInfo.HAS_PREDECESSOR))
            .withCapabilities(
                new ServerCapabilities(
                    server.fields().getValue(ServerInfo.ACCEPTS_DATAGRAMS),
                    stored == null ? 0 : stored.capabilities().maxFeatureLevel()));
    if (stored == null) {
      return record;
    }
    boolean isSameProcess =
        stored.membership() != Membership.DECOMMISSIONED
            && stored.lookupAddress().equals(server.lookupAddress());
    // The process at a new address may have a new directory. If not, its first heartbeat shows it.
    ServerRecord disks =
        isSameProcess || stored.membership() == Membership.DECOMMISSIONED || stored.diskId() == 0
            ? stored
            : stored.withUnerasedDisk(tables);
    return record
        .withDiskId(isSameProcess ? stored.diskId() : 0)
        .withCopyId(
            stored.membership() != Membership.DECOMMISSIONED || stored.wasOmittedByRestore()
                ? stored.copyId()
                : 0)
        .withUnerasedDisks(disks.unerasedDiskIds(), disks.unerasedTables());
  }

  /** Moves the assignments of {@code servers} to others, as the original commands did. */
  private static ClusterState decommissionServers(ClusterState state, List<ServerRecord> servers) {
    if (servers.isEmpty()) {
      return state;
    }
    ReconcilerClock stoppedClock =
        new ReconcilerClock() {
          @Override
          public long getMonotonicMillis() {
            return 0;
          }

          @Override
          public long getEpochMillis() {
            return 0;
          }
        };
    Reconciler reconciler =
        new Reconciler("restore", 1, SwapSettings.DEFAULTS, stoppedClock, state);
    servers.forEach(server -> reconciler.decommissionServer(server.id()));
    return reconciler.getState();
  }
}
