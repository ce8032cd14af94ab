package io.flipstore.reconciler.membership;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.state.ServerRecord.Availability;

/**
 * Turns missing heartbeats into decisions about servers and zones.
 *
 * <p>When most servers of the cluster or of a zone become unresponsive together, the network or the
 * leader is the likelier cause. Their timeouts then do not run, and start again once a majority is
 * back.
 */
public final class FailureDetector {
  private static final int MAX_SEPARATE_TIMEOUTS = 10;
  private static final int MAX_SEPARATE_TIMEOUT_PERCENT = 5;

  /** A late server is live, but has used up half of its timeout. */
  private record ServerCounts(int liveCount, int lateCount, int unresponsiveCount) {
    ServerCounts addCounts(ServerCounts other) {
      return new ServerCounts(
          liveCount + other.liveCount,
          lateCount + other.lateCount,
          unresponsiveCount + other.unresponsiveCount);
    }

    boolean isMostlyUnresponsive() {
      return unresponsiveCount > liveCount;
    }

    /** Servers that are cut off together time out one by one. This holds before the first does. */
    boolean isMostlyLate() {
      return unresponsiveCount + lateCount > liveCount - lateCount;
    }
  }

  private final Cluster cluster;
  private boolean isRepairSuspended;
  private long lastSelfSuspicionMillis;
  private long firstLiveMillis = Timing.DISTANT_FUTURE;

  public FailureDetector(Cluster cluster) {
    this.cluster = cluster;
    lastSelfSuspicionMillis = cluster.termStartMillis;
  }

  /** Returns whether most servers are unresponsive although they have had time to report. */
  public boolean isRepairSuspended() {
    return isRepairSuspended;
  }

  public void detectFailures() {
    ServerCounts total = new ServerCounts(0, 0, 0);
    for (Zone zone : cluster.fleet.getZones()) {
      ServerCounts counts = updateLiveness(zone);
      updateZone(zone, counts);
      total = total.addCounts(counts);
    }
    updateSelfSuspicion(total);
    boolean isAwaitingServer = false;
    for (Server server : cluster.fleet.getServers()) {
      if (!server.isLive() && server.getLiveness() != Liveness.JOINING) {
        updateUnresponsiveServer(server);
      }
      isAwaitingServer |= server.isAwaited();
    }
    if (total.liveCount() > 0) {
      firstLiveMillis = Math.min(firstLiveMillis, cluster.nowMillis);
      cluster.isSoftStateRebuilt |=
          !isAwaitingServer
              || cluster.nowMillis - firstLiveMillis > 2 * cluster.timing.serverTimeoutMillis;
    }
  }

  /** Notes that a heartbeat of {@code server} acknowledged a response of this leader. */
  void recordAcknowledgement(Server server) {
    server.lastAcknowledgementMillis = cluster.nowMillis;
    server.setLiveness(Liveness.LIVE);
    if (server.getRecord().availability() != Availability.AVAILABLE) {
      server.setAvailability(Availability.AVAILABLE);
      cluster.events.addRecovery("Server %s is available again", server.id);
    }
  }

  private ServerCounts updateLiveness(Zone zone) {
    long timeoutMillis = cluster.timing.serverTimeoutMillis;
    int liveCount = 0;
    int lateCount = 0;
    int unresponsiveCount = 0;
    for (Server server : zone.getServers()) {
      long unresponsiveMillis = getUnresponsiveMillis(server, Timing.DISTANT_PAST);
      if (unresponsiveMillis > timeoutMillis && !server.hasFailed()) {
        server.setLiveness(Liveness.UNRESPONSIVE);
      }
      liveCount += server.isLive() ? 1 : 0;
      lateCount += server.isLive() && unresponsiveMillis > timeoutMillis / 2 ? 1 : 0;
      unresponsiveCount +=
          !server.isLive() && server.getLiveness() != Liveness.JOINING && server.isExpected()
              ? 1
              : 0;
    }
    return new ServerCounts(liveCount, lateCount, unresponsiveCount);
  }

  private void updateZone(Zone zone, ServerCounts counts) {
    boolean isReachable = counts.liveCount() > 0 && !counts.isMostlyUnresponsive();
    if (isReachable && zone.hasOutage) {
      zone.hasOutage = false;
      cluster.events.addRecovery("Zone %s is reachable again", zone.name);
    } else if (!zone.hasOutage && counts.isMostlyUnresponsive() && !cluster.isAwaitingReports()) {
      zone.hasOutage = true;
      cluster.events.addWarning(
          "Zone %s is unreachable: %d servers are unresponsive and %d live",
          zone.name, counts.unresponsiveCount(), counts.liveCount());
    }
    zone.isReachable = isReachable;
    int maxTimeoutCount =
        Math.max(
            MAX_SEPARATE_TIMEOUTS, zone.getServers().size() * MAX_SEPARATE_TIMEOUT_PERCENT / 100);
    // Servers that stall together time out one by one, so the late ones count too.
    int timeoutCount = counts.unresponsiveCount() + counts.lateCount();
    if (cluster.isSoftStateRebuilt && timeoutCount > maxTimeoutCount) {
      if (!zone.isUnstable) {
        cluster.events.addWarning(
            "Zone %s has %d unresponsive servers; partitions stay on them until they are lost",
            zone.name, timeoutCount);
      }
      zone.lastMassTimeoutMillis = cluster.nowMillis;
    }
    boolean isUnstable =
        cluster.nowMillis - zone.lastMassTimeoutMillis < 3 * cluster.timing.serverTimeoutMillis;
    if (zone.isUnstable && !isUnstable) {
      cluster.events.addRecovery("Zone %s is stable again", zone.name);
    }
    zone.isUnstable = isUnstable;
    if (!isReachable || counts.isMostlyLate()) {
      zone.lastUnreachableMillis = cluster.nowMillis;
    }
    if (counts.liveCount() == 0) {
      zone.lastUnresponsiveMillis = cluster.nowMillis;
    }
  }

  private void updateSelfSuspicion(ServerCounts counts) {
    boolean isSuspended = counts.isMostlyUnresponsive() && !cluster.isAwaitingReports();
    if (isSuspended && !isRepairSuspended) {
      cluster.events.addWarning(
          "The leader suspends repair: %d servers are unresponsive and %d live",
          counts.unresponsiveCount(), counts.liveCount());
    } else if (!isSuspended && isRepairSuspended) {
      cluster.events.addRecovery(
          "The leader resumes repair: %d servers are live", counts.liveCount());
    }
    isRepairSuspended = isSuspended;
    if (counts.isMostlyLate()) {
      lastSelfSuspicionMillis = cluster.nowMillis;
    }
  }

  private void updateUnresponsiveServer(Server server) {
    long timeoutMillis = cluster.timing.serverTimeoutMillis;
    Zone zone = server.zone;
    // Servers reconnect at different times after an outage, so they get one more timeout.
    boolean hasFailed =
        server.isLost()
            || getUnresponsiveMillis(server, zone.lastUnreachableMillis + timeoutMillis)
                > timeoutMillis;
    boolean isUnavailable =
        getUnresponsiveMillis(server, lastSelfSuspicionMillis + timeoutMillis) > timeoutMillis;
    long trustedSinceMillis = Math.max(lastSelfSuspicionMillis, zone.lastUnreachableMillis);
    // Every term starts with all servers unresponsive. That is no outage if most report within a
    // timeout.
    boolean isSeparateFailure =
        trustedSinceMillis
            < Math.max(server.lastAcknowledgementMillis, cluster.termStartMillis + timeoutMillis);
    if (!hasFailed) {
      server.setLiveness(Liveness.UNRESPONSIVE);
    } else if (isSeparateFailure && (server.heartbeat == null || !server.heartbeat.isStopping())) {
      server.setLiveness(Liveness.CRASHED);
    } else {
      server.setLiveness(Liveness.FAILED);
    }
    boolean isGraceOver =
        isUnavailable
            && hasFailed
            && getUnresponsiveMillis(server, trustedSinceMillis)
                > cluster.settings.repairGracePeriod().toMillis();
    // A server whose leases ran out while its zone kept reporting certainly serves nothing.
    boolean areLeasesOver =
        getUnresponsiveMillis(server, zone.lastUnresponsiveMillis)
            > Math.max(
                cluster.earlierLeases.getMaxLeaseMillis(),
                cluster.settings.repairGracePeriod().toMillis());
    if (!server.isLost() && (isGraceOver || areLeasesOver)) {
      server.setAvailability(Availability.LOST);
      cluster.events.addWarning("Server %s is lost; its partitions are reassigned", server.id);
    } else if (isUnavailable && server.getRecord().availability() == Availability.AVAILABLE) {
      server.setAvailability(Availability.UNAVAILABLE);
      cluster.events.addWarning("Server %s is unavailable", server.id);
    }
  }

  private long getUnresponsiveMillis(Server server, long earliestStartMillis) {
    return cluster.nowMillis - Math.max(server.lastAcknowledgementMillis, earliestStartMillis);
  }
}
