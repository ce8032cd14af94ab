package io.flipstore.reconciler.membership;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.rollout.Coverage;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.ServerRecord.Availability;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes zones.
 *
 * <pre>
 * first server --&gt; FILLING --covers every table--&gt; ACTIVE --zone remove--&gt; LEAVING --&gt; no servers
 * </pre>
 *
 * <p>A leaving zone keeps its files until its clients have moved and the active zones have every
 * partition. Its servers are then released: they get no more leases and delete their files. They
 * are decommissioned together, and only once none can hold a lease, because a starting client
 * trusts a majority of any zone, and swaps no longer wait for a decommissioned one.
 *
 * <p>A filling zone becomes active when it covers the versions that have flipped, and has a
 * placement for those that are downloading. For space, only its own retained files are evicted.
 */
public final class ZoneLifecycle {
  private final Cluster cluster;
  private final ServerOperations servers;

  public ZoneLifecycle(Cluster cluster, ServerOperations servers) {
    this.cluster = cluster;
    this.servers = servers;
  }

  /** Sets the state of a zone whose first server has just registered. */
  void addZone(Zone zone) {
    if (!cluster.placements.isEmpty() && cluster.fleet.getZones().size() > 1) {
      setState(zone, ZoneState.FILLING);
    }
  }

  /**
   * Makes a zone leave. Like a decommission, the command states that the servers which send no
   * heartbeats have stopped, so those are removed at once.
   */
  public void removeZone(String name) {
    Zone zone = cluster.fleet.findZone(name);
    if (zone == null) {
      throw new AdminException(AdminException.Code.NOT_FOUND, "Unknown zone '" + name + "'");
    }
    if (cluster.isAwaitingReports()) {
      throw new AdminException(
          AdminException.Code.UNAVAILABLE, "The leader is still waiting for servers to report");
    }
    List<Server> stoppedServers = zone.getServers().stream().filter(this::isStopped).toList();
    boolean isLost = stoppedServers.size() == zone.getServers().size();
    if (cluster.fleet.getZones().stream()
        .noneMatch(
            other -> !other.equals(zone) && other.isReachable && (other.isActive() || isLost))) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Cannot remove zone '%s': no other zone is active and reachable".formatted(name));
    }
    cluster.featureLevel.enableFeature(
        Feature.ZONE_REMOVAL,
        cluster.fleet.getServers().stream()
            .filter(server -> !server.zone.equals(zone) || !isStopped(server))
            .toList());
    if (zone.state != ZoneState.LEAVING) {
      setState(zone, ZoneState.LEAVING);
    }
    if (isLost) {
      finishRemoval(zone);
    } else {
      stoppedServers.forEach(servers::removeServer);
    }
  }

  /**
   * Makes the transitions that are due. Call it after new zones have received their active
   * versions.
   */
  public void advanceZones() {
    // Operators can decommission every active zone.
    for (ZoneState state : List.of(ZoneState.FILLING, ZoneState.LEAVING)) {
      if (cluster.fleet.getActiveZones().isEmpty()) {
        cluster.fleet.getZones().stream()
            .filter(zone -> zone.state == state)
            .forEach(zone -> setState(zone, ZoneState.ACTIVE));
      }
    }
    for (Zone zone : List.copyOf(cluster.fleet.getZones())) {
      if (zone.isActive() || findWaitReason(zone) != null) {
        continue;
      }
      if (zone.state == ZoneState.FILLING) {
        setState(zone, ZoneState.ACTIVE);
      } else if (zone.isReleasingServers()) {
        finishRemoval(zone);
      } else {
        removeCopies(zone);
        zone.releaseRevision = cluster.requestRevision();
        zone.releaseStartMillis = cluster.nowMillis;
      }
    }
  }

  /** Returns why {@code zone} cannot take its next step; null if it can or is active. */
  public @Nullable String findWaitReason(Zone zone) {
    return switch (zone.state) {
      case FILLING -> findMissingData(zone);
      case ACTIVE -> null;
      case LEAVING -> zone.isReleasingServers() ? findUnreleasedServer(zone) : findDependency(zone);
    };
  }

  /**
   * A version that is still downloading needs only disk space, since some swap may always be
   * running.
   */
  private @Nullable String findMissingData(Zone zone) {
    if (!zone.isReachable) {
      return "most of its servers are unresponsive";
    }
    for (Table table : cluster.tables.values()) {
      Version active = table.findActiveVersion(zone);
      for (Version version : table.getPlacedVersions()) {
        if (!version.isServed() || (active != null && version.number < active.number)) {
          continue;
        }
        Coverage coverage = new Coverage(cluster, version, zone);
        if (!coverage.isPlaced()) {
          return cluster.fleet.isSettled(cluster.nowMillis, cluster.settings.settleTime())
              ? "no replica group has disk space for " + version + " yet"
              : "waiting for servers to finish joining";
        }
        if (version.getState() == VersionState.ACTIVE && !coverage.isComplete()) {
          return "it has %d of %d partitions of %s"
              .formatted(
                  coverage.countCoveredPartitions(),
                  cluster.getPlacement(version).getPartitionCount(),
                  version);
        }
      }
    }
    return null;
  }

  /** Returns what still needs the files of a leaving zone. */
  private @Nullable String findDependency(Zone zone) {
    // Every live server has the routing after one timeout. Clients get another to open connections.
    if (cluster.nowMillis - zone.stateChangeMillis < 2 * cluster.timing.serverTimeoutMillis) {
      return "its clients are moving to other zones";
    }
    List<Zone> activeZones = cluster.fleet.getActiveZones();
    return cluster.tables.values().stream()
        .flatMap(table -> table.getPlacedVersions().stream())
        .filter(version -> version.table.getActiveVersions().containsValue(version.number))
        .filter(version -> !Coverage.hasEveryPartition(cluster.getPlacement(version), activeZones))
        .map(version -> "the active zones lack partitions of " + version)
        .findFirst()
        .orElse(null);
  }

  /** Files that a server has not deleted within a lease count as an unerased disk. */
  private @Nullable String findUnreleasedServer(Zone zone) {
    boolean areLeasesOver =
        cluster.nowMillis - zone.releaseStartMillis > cluster.earlierLeases.getMaxLeaseMillis();
    for (Server server : zone.getServers()) {
      if (server.getAcknowledgedRevision() < zone.releaseRevision
          && (!areLeasesOver || cluster.earlierLeases.hasUnknownLease(server))) {
        return "server %s may still hold leases%s"
            .formatted(
                server.id, isStopped(server) ? "; if it has stopped, repeat the command" : "");
      }
      if (!areLeasesOver && server.heartbeat != null && !server.heartbeat.builds().isEmpty()) {
        return "server " + server.id + " is deleting its files";
      }
    }
    return null;
  }

  private boolean isStopped(Server server) {
    return cluster.nowMillis - server.lastHeartbeatMillis > cluster.timing.serverTimeoutMillis
        || (server.heartbeat == null
            && server.getRecord().availability() != Availability.AVAILABLE);
  }

  private void finishRemoval(Zone zone) {
    removeCopies(zone);
    List.copyOf(zone.getServers()).forEach(servers::removeServer);
    cluster.events.addInfo("Zone %s was removed", zone.name);
  }

  private void removeCopies(Zone zone) {
    for (Placement placement : cluster.placements.values()) {
      zone.getGroups().stream().filter(placement::hasCopy).forEach(placement::removeCopy);
    }
  }

  private void setState(Zone zone, ZoneState state) {
    zone.state = state;
    zone.stateChangeMillis = cluster.nowMillis;
    zone.releaseRevision = 0;
    cluster.events.addInfo("Zone %s is %s", zone.name, state.name().toLowerCase(Locale.ROOT));
  }
}
