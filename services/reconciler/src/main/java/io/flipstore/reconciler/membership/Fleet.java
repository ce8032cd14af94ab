package io.flipstore.reconciler.membership;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.protocol.IntList;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Availability;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The registered servers, by zone and replica group. */
public final class Fleet {
  private final NavigableMap<Integer, ServerRecord> records = new TreeMap<>();
  private final Map<String, ServerRecord> decommissionedRecords = new HashMap<>();
  private final Map<String, Server> servers = new LinkedHashMap<>();
  private final NavigableMap<String, Zone> zones = new TreeMap<>();
  private @Nullable List<ServerRecord> cachedRecords;
  private long lastJoinMillis = Timing.DISTANT_PAST;

  public Fleet(
      List<ServerRecord> storedRecords, Map<String, ZoneState> zoneStates, long nowMillis) {
    for (ServerRecord record : storedRecords) {
      storeRecord(record);
      if (record.membership() != Membership.DECOMMISSIONED) {
        addServer(record, Liveness.UNRESPONSIVE, nowMillis);
      }
    }
    zones.values().forEach(zone -> zone.state = zoneStates.getOrDefault(zone.name, zone.state));
    cachedRecords = storedRecords;
  }

  public Collection<Server> getServers() {
    return servers.values();
  }

  /** Returns the zones that have servers, in name order. */
  public Collection<Zone> getZones() {
    return zones.values();
  }

  /** Returns the zones that gate publishes and answer lookups, in name order. */
  public List<Zone> getActiveZones() {
    return zones.values().stream().filter(Zone::isActive).toList();
  }

  public Map<String, ZoneState> getInactiveZoneStates() {
    Map<String, ZoneState> states = new TreeMap<>();
    zones.values().stream()
        .filter(zone -> !zone.isActive())
        .forEach(zone -> states.put(zone.name, zone.state));
    return states;
  }

  @Nullable Zone findZone(String name) {
    return zones.get(name);
  }

  public Set<String> getZoneNames() {
    return zones.keySet();
  }

  public @Nullable Server findServer(String id) {
    return servers.get(id);
  }

  public Server getServer(String id) {
    Server server = servers.get(id);
    if (server == null) {
      throw new AdminException(AdminException.Code.NOT_FOUND, "Unknown server '" + id + "'");
    }
    return server;
  }

  public List<Server> getServersByNumber(IntList numbers) {
    Server[] known = new Server[records.lastKey() + 1];
    List<Server> result = new ArrayList<>(numbers.size());
    for (int index = 0; index < numbers.size(); index++) {
      int number = numbers.getInt(index);
      if (known[number] == null) {
        known[number] = getServerByNumber(number);
      }
      result.add(known[number]);
    }
    return result;
  }

  public Server getServerByNumber(int number) {
    return getServer(requireNonNull(records.get(number)).id());
  }

  @Nullable ServerRecord findDecommissionedRecord(String id) {
    return decommissionedRecords.get(id);
  }

  /** Returns whether no server has joined for {@code settleTime}. */
  public boolean isSettled(long nowMillis, Duration settleTime) {
    return nowMillis - lastJoinMillis >= settleTime.toMillis();
  }

  /** Adds a new server to the smallest of its zone's first {@code groupCount} groups. */
  Server registerServer(ServerIdentity identity, int groupCount, long nowMillis) {
    ServerRecord previous = decommissionedRecords.remove(identity.id());
    int number =
        previous != null ? previous.number() : records.isEmpty() ? 0 : records.lastKey() + 1;
    int group =
        zones
            .computeIfAbsent(identity.zone(), name -> new Zone(name, nowMillis))
            .findSmallestGroupIndex(groupCount);
    ServerRecord record =
        new ServerRecord(
            number,
            identity.id(),
            identity.zone(),
            group,
            identity.diskId(),
            identity.lookupAddress(),
            identity.httpAddress(),
            Availability.AVAILABLE,
            previous == null ? Membership.MEMBER : previous.selectMembershipOnRejoin());
    if (previous != null) {
      record =
          record
              .withUnerasedDisks(previous.unerasedDiskIds(), previous.unerasedTables())
              .withCopyId(previous.wasOmittedByRestore() ? previous.copyId() : 0);
    }
    storeRecord(record);
    lastJoinMillis = nowMillis;
    return addServer(record, Liveness.JOINING, nowMillis);
  }

  /** Removes a server that has no assignments. Its record stays, to refuse its heartbeats. */
  void removeServer(Server server, List<String> unerasedTables) {
    server.setMembership(Membership.DECOMMISSIONED);
    storeRecord(server.getRecord().withUnerasedDisk(unerasedTables));
    servers.remove(server.id);
    server.zone.removeServer(server);
    if (server.zone.getServers().isEmpty()) {
      zones.remove(server.zone.name);
    }
  }

  /** Refuses the last data directory of {@code record}. A disk id of 0 means that it is unknown. */
  void decommissionOmittedServer(ServerRecord record) {
    List<Long> diskIds = record.unerasedDiskIds();
    storeRecord(record.withDiskId(diskIds.isEmpty() ? 0 : diskIds.getLast()));
  }

  /** Moves a server that has no assignments to another group of its zone. */
  void moveServer(Server server, int groupIndex) {
    server.zone.removeServer(server);
    server.setGroup(server.zone.getOrCreateGroup(groupIndex));
    server.zone.addServer(server);
  }

  /**
   * Returns the servers with an unerased disk that may hold files of {@code table}. Unless that is
   * only a decommissioned server's own disk, a note in parentheses follows the id.
   */
  public Stream<String> getUnerasedServerIds(String table) {
    return records.values().stream()
        .filter(record -> record.unerasedTables().contains(table))
        .map(record -> record.id() + describeUnerasedDisks(record));
  }

  private String describeUnerasedDisks(ServerRecord record) {
    int diskCount = record.unerasedDiskIds().size();
    if (servers.containsKey(record.id())) {
      return diskCount == 1 ? " (previous disk)" : " (" + diskCount + " previous disks)";
    }
    return diskCount == 1 ? "" : " (" + diskCount + " disks)";
  }

  /** Records an operator's statement that the unerased disks of {@code id} hold no more data. */
  public void markDiskErased(String id) {
    ServerRecord record = decommissionedRecords.get(id);
    if (record == null) {
      throw new AdminException(
          AdminException.Code.REJECTED, "Server '" + id + "' is not decommissioned");
    }
    storeRecord(record.withUnerasedDisks(List.of(), List.of()));
  }

  /**
   * Records the same statement for the data directories that a member had before its current one.
   */
  public void markPreviousDisksErased(String id) {
    if (decommissionedRecords.containsKey(id)) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Server '%s' is not in the cluster; erase all of its disks and use --disk-erased"
              .formatted(id));
    }
    getServer(id).setUnerasedDiskIds(List.of());
  }

  public List<ServerRecord> toRecords() {
    if (cachedRecords == null) {
      cachedRecords = List.copyOf(records.values());
    }
    return cachedRecords;
  }

  private Server addServer(ServerRecord record, Liveness liveness, long nowMillis) {
    Zone zone = zones.computeIfAbsent(record.zone(), name -> new Zone(name, nowMillis));
    Server server =
        new Server(
            record, zone.getOrCreateGroup(record.group()), liveness, nowMillis, this::storeRecord);
    zone.addServer(server);
    servers.put(record.id(), server);
    return server;
  }

  private void storeRecord(ServerRecord record) {
    records.put(record.number(), record);
    if (record.membership() == Membership.DECOMMISSIONED) {
      decommissionedRecords.put(record.id(), record);
    }
    cachedRecords = null;
  }
}
