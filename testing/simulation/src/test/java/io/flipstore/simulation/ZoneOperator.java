package io.flipstore.simulation;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.reconciler.state.ServerRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Adds, removes, destroys and replaces zones, and downgrades servers. */
final class ZoneOperator {
  /** Zones flip in name order, so one new zone precedes the initial ones. */
  static final List<String> ZONES = List.of("0", "a", "b", "c", "d");

  private static final long TINY_DISK_BYTES = 100;
  private static final long LARGE_DISK_BYTES = 1L << 40;

  private final SimulatedCluster cluster;
  private final InvariantChecker checker;
  private final long endMillis;

  ZoneOperator(SimulatedCluster cluster, InvariantChecker checker, long endMillis) {
    this.cluster = cluster;
    this.checker = checker;
    this.endMillis = endMillis;
  }

  List<Runnable> createOperations(boolean hasFaults) {
    cluster.scheduler.scheduleRepeatedly(() -> 500, this::enlargeActiveZones);
    Runnable removal = () -> removeZone(cluster.chooseRandomly(cluster.servers).zone);
    return hasFaults
        ? List.of(
            this::addZone,
            this::addZone,
            removal,
            removal,
            this::destroyZone,
            this::downgradeServer)
        : List.of(this::addZone, this::addZone, removal, removal);
  }

  /** Only filling zones stay without disk space, so that the last publishes must ignore them. */
  private void enlargeActiveZones() {
    Map<String, ZoneState> states =
        MembershipInvariantChecker.getZoneStates(cluster.committedRouting);
    for (SimulatedServer server : cluster.servers) {
      if (server.disk.capacityBytes == TINY_DISK_BYTES
          && states.get(server.zone) == ZoneState.ACTIVE) {
        server.disk.capacityBytes = LARGE_DISK_BYTES;
      }
    }
  }

  /**
   * The last disk reports of a lost zone can refuse a publish for as long as the zone is active.
   */
  void removeLostActiveZones() {
    getZones(zone -> zone.state() == ZoneState.ACTIVE && !zone.isReachable())
        .forEach(zone -> removeZone(zone.name()));
  }

  /**
   * A zone without disk space becomes active once no table is served. The leader rightly refuses
   * publishes until {@link #enlargeActiveZones} has run and the servers have reported that.
   */
  void waitForEnlargedDisks() {
    cluster.scheduler.runUntil(
        () -> {
          List<String> activeZones =
              getZones(zone -> zone.state() == ZoneState.ACTIVE).stream()
                  .map(ZoneStatus::name)
                  .toList();
          return cluster.getReconciler().getStatus().servers().stream()
              .filter(server -> activeZones.contains(server.zone()) && server.resources() != null)
              .noneMatch(server -> server.resources().diskFreeBytes() <= TINY_DISK_BYTES);
        },
        3_000,
        500);
  }

  /** Gives every server disk space, and removes the zones that have no running server. */
  void waitUntilAllZonesAreActive() {
    cluster.servers.forEach(server -> server.disk.capacityBytes = LARGE_DISK_BYTES);
    for (long waitedMillis = 0;
        !getZones(zone -> zone.state() != ZoneState.ACTIVE || !zone.isReachable()).isEmpty();
        waitedMillis += 2_000) {
      if (waitedMillis > 3 * cluster.settings.deadline().toMillis()) {
        throw Invariant.LIVENESS.createViolation("the zones stay at " + getZones(_ -> true));
      }
      if (waitedMillis == cluster.settings.deadline().toMillis()) {
        decommissionLostDowngradedServers();
      }
      getZones(zone -> !zone.isReachable()).forEach(zone -> removeZone(zone.name()));
      cluster.scheduler.runFor(2_000);
    }
  }

  /** A removal needs feature level 1, and its refusal tells the operator to do this. */
  private void decommissionLostDowngradedServers() {
    cluster.committedState.servers().stream()
        .filter(record -> record.capabilities().maxFeatureLevel() == 0)
        .map(ServerRecord::id)
        .filter(getServerIds()::contains)
        .filter(
            id -> cluster.servers.stream().noneMatch(server -> server.id.equals(id) && server.isUp))
        .forEach(cluster.getReconciler()::decommissionServer);
  }

  private List<ZoneStatus> getZones(Predicate<ZoneStatus> filter) {
    return cluster.getReconciler().getStatus().zones().stream().filter(filter).toList();
  }

  private void addZone() {
    String name = cluster.chooseRandomly(ZONES);
    if (getZones(zone -> zone.name().equals(name)).isEmpty()) {
      boolean isMistyped = cluster.random.nextInt(3) == 0;
      for (int count = cluster.random.nextInt(1, 4); count > 0; count--) {
        cluster.addServer(name).disk.capacityBytes =
            isMistyped ? TINY_DISK_BYTES : LARGE_DISK_BYTES;
      }
    }
  }

  private void removeZone(String zone) {
    List<String> previousIds = getServerIds();
    try {
      cluster.getReconciler().removeZone(zone);
    } catch (AdminException refusal) {
      return;
    }
    // The command states that the servers which it removes at once have stopped.
    List<String> ids = getServerIds();
    cluster.servers.stream()
        .filter(
            server -> server.isUp && previousIds.contains(server.id) && !ids.contains(server.id))
        .forEach(this::killServer);
  }

  private List<String> getServerIds() {
    return cluster.getReconciler().getStatus().servers().stream().map(ServerStatus::id).toList();
  }

  /** Kills a zone for good, removes it, and may start it again with empty servers. */
  private void destroyZone() {
    String zone = cluster.chooseRandomly(cluster.servers).zone;
    cluster.servers.stream()
        .filter(server -> server.zone.equals(zone) && server.isUp)
        .forEach(this::killServer);
    scheduleOperation(() -> removeZone(zone));
    scheduleOperation(() -> cluster.addServer(zone));
  }

  private void downgradeServer() {
    SimulatedServer server = cluster.chooseRandomly(cluster.servers);
    if (server.isUp) {
      killServer(server);
      server.maxFeatureLevel = 0;
      server.acceptedMillis = 0;
      server.startProcess();
      scheduleOperation(() -> server.maxFeatureLevel = FeatureLevels.MAX_LEVEL);
    }
  }

  private void killServer(SimulatedServer server) {
    server.killProcess();
    checker.recordUncertainty(
        server.zone, Math.max(cluster.getNowMillis(), cluster.leader.pauseEndMillis));
  }

  private void scheduleOperation(Runnable operation) {
    cluster.scheduler.scheduleOnce(
        Math.min(cluster.random.nextLong(40_000), endMillis - cluster.getNowMillis()), operation);
  }
}
