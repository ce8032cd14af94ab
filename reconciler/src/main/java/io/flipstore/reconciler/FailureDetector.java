package io.flipstore.reconciler;

import io.flipstore.reconciler.state.ServerRecord.Availability;

/**
 * Turns missing heartbeats into decisions about servers and zones.
 *
 * <p>When most servers of the cluster or of a zone fall silent together, the network or the leader
 * is the likelier cause. Their timeouts then do not run, and start again once a majority is back.
 */
final class FailureDetector {
  private final Cluster cluster;
  private boolean isSelfSuspecting = true;
  private long lastSelfSuspicionMillis;
  private long firstLiveMillis = Timing.DISTANT_FUTURE;

  FailureDetector(Cluster cluster) {
    this.cluster = cluster;
    lastSelfSuspicionMillis = cluster.termStartMillis;
  }

  boolean isSelfSuspecting() {
    return isSelfSuspecting;
  }

  void detectFailures() {
    int liveCount = 0;
    int silentCount = 0;
    for (Zone zone : cluster.fleet.getZones()) {
      int zoneLiveCount = 0;
      int zoneSilentCount = 0;
      for (Server server : zone.getServers()) {
        server.isLive &=
            getSilenceMillis(server, Timing.DISTANT_PAST) <= cluster.timing.serverTimeoutMillis;
        zoneLiveCount += server.isLive ? 1 : 0;
        zoneSilentCount += !server.isLive && server.isExpected() ? 1 : 0;
      }
      updateZone(zone, zoneLiveCount, zoneSilentCount);
      liveCount += zoneLiveCount;
      silentCount += zoneSilentCount;
    }
    updateSelfSuspicion(liveCount, silentCount);
    boolean isAwaitingServer = false;
    for (Server server : cluster.fleet.getServers()) {
      if (!server.isLive) {
        updateSilentServer(server);
        isAwaitingServer |= server.getRecord().availability() == Availability.AVAILABLE;
      }
    }
    if (liveCount > 0) {
      firstLiveMillis = Math.min(firstLiveMillis, cluster.nowMillis);
      cluster.isSoftStateRebuilt |=
          !isAwaitingServer
              || cluster.nowMillis - firstLiveMillis > 2 * cluster.timing.serverTimeoutMillis;
    }
  }

  private void updateZone(Zone zone, int liveCount, int silentCount) {
    boolean isReachable = liveCount > 0 && liveCount >= silentCount;
    if (zone.isReachable && !isReachable) {
      cluster.events.addWarning(
          "Zone %s is unreachable: %d of %d servers are silent",
          zone.name, silentCount, liveCount + silentCount);
    }
    zone.isReachable = isReachable;
    if (!isReachable) {
      zone.lastUnreachableMillis = cluster.nowMillis;
    }
    if (liveCount > 0) {
      zone.lastLiveMillis = cluster.nowMillis;
    } else {
      zone.lastSilentMillis = cluster.nowMillis;
    }
  }

  private void updateSelfSuspicion(int liveCount, int silentCount) {
    if (silentCount > liveCount) {
      if (!isSelfSuspecting) {
        cluster.events.addWarning(
            "The leader hears from only %d of %d servers and suspends repair",
            liveCount, liveCount + silentCount);
      }
      lastSelfSuspicionMillis = cluster.nowMillis;
    }
    isSelfSuspecting = silentCount > liveCount;
  }

  private void updateSilentServer(Server server) {
    long timeoutMillis = cluster.timing.serverTimeoutMillis;
    Zone zone = server.zone;
    // Servers reconnect at different times after an outage, so they get one more timeout.
    server.hasFailed =
        server.isLost()
            || getSilenceMillis(server, zone.lastUnreachableMillis + timeoutMillis) > timeoutMillis;
    boolean isUnavailable =
        getSilenceMillis(server, lastSelfSuspicionMillis + timeoutMillis) > timeoutMillis;
    long trustedSinceMillis = Math.max(lastSelfSuspicionMillis, zone.lastUnreachableMillis);
    boolean isGraceOver =
        isUnavailable
            && server.hasFailed
            && getSilenceMillis(server, trustedSinceMillis)
                > cluster.settings.repairGracePeriod().toMillis();
    // A server whose leases ran out while a neighbor kept reporting serves nothing, whatever the
    // cause.
    boolean areLeasesOver =
        getSilenceMillis(server, zone.lastSilentMillis)
            > Math.max(cluster.timing.leaseMillis, cluster.settings.repairGracePeriod().toMillis());
    if (!server.isLost() && (isGraceOver || areLeasesOver)) {
      server.setAvailability(Availability.LOST);
      cluster.events.addWarning("Server %s is lost; its partitions are reassigned", server.id);
    } else if (isUnavailable && server.getRecord().availability() == Availability.AVAILABLE) {
      server.setAvailability(Availability.UNAVAILABLE);
      cluster.events.addWarning("Server %s is unavailable", server.id);
    }
  }

  private long getSilenceMillis(Server server, long earliestStartMillis) {
    return cluster.nowMillis - Math.max(server.lastAcknowledgementMillis, earliestStartMillis);
  }
}
