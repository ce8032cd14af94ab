package io.flipstore.simulation;

import io.flipstore.adminapi.admin.RollbackRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Injects random faults, each of which ends by a given time. */
final class FaultInjector {
  private final SimulatedCluster cluster;
  private final InvariantChecker checker;
  private final long endMillis;
  private final List<Runnable> faults =
      List.of(
          this::restartServer,
          this::restartServer,
          this::restartAllServers,
          this::replaceServer,
          this::duplicateServer,
          this::pauseServer,
          this::isolateServer,
          this::isolateServer,
          this::isolateZone,
          this::slowDownloads,
          this::stallZone,
          this::fillDisk,
          this::corruptFiles,
          this::stopBlobStore,
          this::crashLeader,
          this::crashLeader,
          this::deposeLeader,
          this::pauseLeader,
          this::loseQuorumState,
          this::shiftWallClock,
          this::delayMessages);
  private final Set<SimulatedServer> removedServers = new HashSet<>();
  private boolean hasLostQuorumState;

  FaultInjector(SimulatedCluster cluster, InvariantChecker checker, long endMillis) {
    this.cluster = cluster;
    this.checker = checker;
    this.endMillis = endMillis;
  }

  /** Each run draws from its own subset of faults, so that rare combinations recur within a run. */
  void startFaults() {
    List<Runnable> subset =
        IntStream.range(0, cluster.random.nextInt(2, faults.size()))
            .mapToObj(_ -> cluster.chooseRandomly(faults))
            .toList();
    long maxGapMillis = cluster.random.nextLong(8_000, 40_000);
    cluster.scheduler.scheduleRepeatedly(
        () -> cluster.random.nextLong(maxGapMillis),
        () -> {
          if (cluster.getNowMillis() < endMillis) {
            cluster.chooseRandomly(subset).run();
          }
        });
  }

  /** Also cuts random subsets of the servers off from the coordinators. */
  void startFleetSplits() {
    cluster.scheduler.scheduleRepeatedly(
        () -> cluster.random.nextLong(60_000),
        () -> {
          if (cluster.getNowMillis() < endMillis) {
            List<SimulatedServer> servers =
                cluster.servers.stream().filter(_ -> cluster.random.nextInt(5) < 3).toList();
            servers.forEach(server -> server.dropsResponses = true);
            scheduleRecovery(() -> servers.forEach(server -> server.dropsResponses = false));
          }
        });
  }

  private void restartServer() {
    SimulatedServer server = chooseServer();
    restartProcess(server, chooseDurationMillis());
    if (!server.isUp && cluster.random.nextInt(3) == 0) {
      server.replaceDisk();
    }
  }

  private void restartAllServers() {
    cluster.servers.forEach(server -> restartProcess(server, cluster.random.nextLong(3_000)));
    if (cluster.random.nextBoolean()) {
      crashLeader();
    }
  }

  private void restartProcess(SimulatedServer server, long downtimeMillis) {
    if (server.isUp) {
      killServer(server);
      cluster.scheduler.scheduleOnce(
          downtimeMillis,
          () -> {
            if (!removedServers.contains(server)) {
              server.startProcess();
            }
          });
    }
  }

  private void replaceServer() {
    SimulatedServer server = chooseServer();
    if (removedServers.add(server)) {
      killServer(server);
      scheduleRecovery(() -> cluster.addServer(server.zone));
    }
  }

  private void duplicateServer() {
    SimulatedServer original = chooseServer();
    SimulatedServer duplicate = cluster.addServer(original.id, original.zone);
    removedServers.add(duplicate);
    // The duplicate takes over, with its empty disk, if the original becomes unresponsive.
    checker.recordUncertainty(original.zone, scheduleRecovery(duplicate::killProcess));
  }

  private void killServer(SimulatedServer server) {
    server.killProcess();
    checker.recordUncertainty(
        server.zone, Math.max(cluster.getNowMillis(), cluster.leader.pauseEndMillis));
  }

  private void pauseServer() {
    SimulatedServer server = chooseServer();
    server.pauseEndMillis =
        Math.max(server.pauseEndMillis, cluster.getNowMillis() + chooseDurationMillis());
  }

  private void isolateServer() {
    SimulatedServer server = chooseServer();
    server.dropsRequests = cluster.random.nextBoolean();
    server.dropsResponses = true;
    scheduleRecovery(() -> {
      server.dropsRequests = false;
      server.dropsResponses = false;
    });
  }

  private void isolateZone() {
    String zone = chooseServer().zone;
    cluster.isolatedZones.add(zone);
    scheduleRecovery(() -> cluster.isolatedZones.remove(zone));
  }

  private void slowDownloads() {
    SimulatedServer server = chooseServer();
    server.downloadRateFactor = cluster.random.nextBoolean() ? 0 : 0.01;
    scheduleRecovery(() -> server.downloadRateFactor = 1);
  }

  private void stallZone() {
    String zone = chooseServer().zone;
    List<SimulatedServer> servers =
        cluster.servers.stream().filter(server -> server.zone.equals(zone)).toList();
    servers.forEach(server -> server.downloadRateFactor = 0);
    scheduleRecovery(() -> servers.forEach(server -> server.downloadRateFactor = 1));
  }

  private void fillDisk() {
    SimulatedDisk disk = chooseServer().disk;
    disk.capacityBytes = disk.getUsedBytes();
    scheduleRecovery(() -> disk.capacityBytes = 1L << 40);
  }

  private void corruptFiles() {
    SimulatedServer server = chooseServer();
    server.disk.corruptFiles();
    server.reconcileFiles();
    // The leader learns of it only from a heartbeat, which another fault may prevent.
    waitForReport(server, cluster.getNowMillis());
  }

  private void waitForReport(SimulatedServer server, long faultMillis) {
    checker.recordUncertainty(server.zone, cluster.getNowMillis());
    if (server.isUp && server.acceptedMillis <= faultMillis && cluster.getNowMillis() < endMillis) {
      cluster.scheduler.scheduleOnce(2_000, () -> waitForReport(server, faultMillis));
    }
  }

  private void stopBlobStore() {
    cluster.blobStore.isDown = true;
    scheduleRecovery(() -> cluster.blobStore.isDown = false);
  }

  private void crashLeader() {
    SimulatedLeader leader = cluster.leader;
    leader.crashesAfterWrite = true;
    leader.isStopped |= cluster.random.nextBoolean();
    scheduleRecovery(() -> {
      if (leader.equals(cluster.leader)) {
        cluster.electLeader();
      }
    });
  }

  private void deposeLeader() {
    cluster.electLeader();
  }

  private void pauseLeader() {
    cluster.leader.pauseEndMillis = cluster.getNowMillis() + chooseDurationMillis();
    if (cluster.leader.pauseEndMillis - cluster.getNowMillis() > 4_000) {
      cluster.scheduler.scheduleOnce(4_000, cluster::electLeader);
    }
  }

  private void loseQuorumState() {
    if (!hasLostQuorumState && !cluster.blobStore.isDown) {
      hasLostQuorumState = true;
      // The last write that the quorum commits is a rollback, of which no witness learns.
      RandomOperator.runIgnoringRefusal(() ->
          cluster
              .getReconciler()
              .rollBack(
                  new RollbackRequest("first", null, cluster.createIdempotencyKey()), Map.of()));
      cluster.leader.crashesAfterWrite = true;
      cluster.scheduler.scheduleOnce(2 * cluster.roundMillis, cluster::restoreFromWitnesses);
    }
  }

  private void shiftWallClock() {
    cluster.wallClockOffsetMillis += cluster.random.nextLong(-86_400_000, 86_400_000);
  }

  private void delayMessages() {
    cluster.delayedMessageFraction = cluster.random.nextDouble(0.5);
    scheduleRecovery(() -> cluster.delayedMessageFraction = 0);
  }

  private SimulatedServer chooseServer() {
    return cluster.chooseRandomly(cluster.servers);
  }

  /** Returns the time at which {@code recovery} will run. */
  private long scheduleRecovery(Runnable recovery) {
    long durationMillis = chooseDurationMillis();
    cluster.scheduler.scheduleOnce(durationMillis, recovery);
    return cluster.getNowMillis() + durationMillis;
  }

  /** Half of the faults are brief. The others last up to twice the deadline. */
  private long chooseDurationMillis() {
    long maxMillis =
        cluster.random.nextBoolean() ? 8_000 : 2 * cluster.settings.deadline().toMillis();
    return Math.min(cluster.random.nextLong(maxMillis), endMillis - cluster.getNowMillis());
  }
}
