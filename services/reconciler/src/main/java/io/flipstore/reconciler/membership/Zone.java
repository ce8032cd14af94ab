package io.flipstore.reconciler.membership;

import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.reconciler.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The servers of one zone. */
public final class Zone {
  public final String name;

  ZoneState state = ZoneState.ACTIVE;

  /** When this leader set or loaded {@link #state}. */
  long stateChangeMillis;

  /** The routing revision from which this leader grants a leaving zone no leases, or 0. */
  long releaseRevision;

  long releaseStartMillis;

  /** When a server of the zone last reported more downloaded bytes. */
  public long lastDownloadMillis = Timing.DISTANT_PAST;

  /** Whether the leader hears from at least half of the servers that it expects. */
  public boolean isReachable;

  /** Whether an event has reported the zone as unreachable, and none has reported its recovery. */
  boolean hasOutage;

  long lastUnreachableMillis;

  /**
   * Whether so many servers were recently unresponsive that overload is the likely cause.
   * Reassigning their partitions would add routing changes and downloads, so only those of lost and
   * draining servers move.
   */
  public boolean isUnstable;

  long lastMassTimeoutMillis = Timing.DISTANT_PAST;

  /** When any server of the zone last asked for leases. */
  public long lastHeartbeatMillis;

  /** The last time at which no server of the zone was live. */
  long lastUnresponsiveMillis;

  /** The group whose turn it is to transfer. */
  public @Nullable ReplicaGroup transferGroup;

  /** When the current turn, or the current gap between turns, began. */
  public long turnChangeMillis;

  public int lastTransferGroupIndex = -1;

  private final NavigableMap<Integer, ReplicaGroup> groups = new TreeMap<>();
  private final List<Server> servers = new ArrayList<>();

  Zone(String name, long nowMillis) {
    this.name = name;
    stateChangeMillis = nowMillis;
    lastUnreachableMillis = nowMillis;
    lastHeartbeatMillis = nowMillis;
    lastUnresponsiveMillis = nowMillis;
    turnChangeMillis = nowMillis;
  }

  public ZoneState getState() {
    return state;
  }

  public boolean isActive() {
    return state == ZoneState.ACTIVE;
  }

  /** Returns whether its servers are giving up their leases and files. */
  public boolean isReleasingServers() {
    return releaseRevision != 0;
  }

  public List<Server> getServers() {
    return servers;
  }

  public Collection<ReplicaGroup> getGroups() {
    return groups.values();
  }

  ReplicaGroup getOrCreateGroup(int index) {
    return groups.computeIfAbsent(index, _ -> new ReplicaGroup(this, index));
  }

  int findSmallestGroupIndex(int groupCount) {
    return IntStream.range(0, groupCount)
        .boxed()
        .min(Comparator.comparingLong(this::countExpectedServers))
        .orElseThrow();
  }

  int findUnusedGroupIndex() {
    return IntStream.rangeClosed(0, groups.size())
        .filter(index -> !groups.containsKey(index))
        .findFirst()
        .orElseThrow();
  }

  void addServer(Server server) {
    servers.add(server);
    server.group.servers.add(server);
  }

  void removeServer(Server server) {
    servers.remove(server);
    server.group.servers.remove(server);
    if (server.group.servers.isEmpty()) {
      groups.remove(server.group.index);
    }
  }

  private long countExpectedServers(int groupIndex) {
    ReplicaGroup group = groups.get(groupIndex);
    return group == null ? 0 : group.servers.stream().filter(Server::isExpected).count();
  }
}
