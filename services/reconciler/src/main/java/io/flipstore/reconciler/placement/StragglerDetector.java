package io.flipstore.reconciler.placement;

import static java.util.Objects.requireNonNull;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.runtime.ByteSize;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Finds the servers whose downloads are so far behind their zone's median that other servers should
 * repeat them. A repeated download wastes bytes and unbalances the group, so the spread between
 * healthy machines is tolerated while the deadline allows.
 */
public final class StragglerDetector {
  private static final int PENALTY_WINDOW_COUNT = 30;
  private static final int FAULTY_RATE_DIVISOR = 8;
  private static final int TOLERATED_DEADLINE_DIVISOR = 4;
  private static final int MAX_SEPARATE_STALLS = 8;
  private static final int SHARED_STALL_DIVISOR = 5;
  private static final int MIN_MOVE_BACKOFF_WINDOW_COUNT = 2;

  private final Cluster cluster;
  private final TurnScheduler turns;
  private long lastRunMillis;

  public StragglerDetector(Cluster cluster, TurnScheduler turns) {
    this.cluster = cluster;
    this.turns = turns;
    lastRunMillis = cluster.termStartMillis;
  }

  public void detectStragglers() {
    // After a pause of the leader the reports are old, so the pause is not counted against servers.
    long elapsedMillis =
        Math.min(
            cluster.nowMillis - lastRunMillis, cluster.settings.heartbeatInterval().toMillis());
    lastRunMillis = cluster.nowMillis;
    for (Zone zone : cluster.fleet.getZones()) {
      List<Server> measuredServers = new ArrayList<>();
      for (Server server : zone.getServers()) {
        if (!server.isLive() || server.allocations.getPendingBytes() == 0) {
          server.progress.markIdle();
        } else if (server.progress.advanceWindow(
            turns.isWaitingForTurn(server) ? 0 : elapsedMillis,
            cluster.timing.stragglerTimeoutMillis)) {
          measuredServers.add(server);
        }
      }
      excludeSharedSlowStart(zone, measuredServers);
      if (!measuredServers.isEmpty()) {
        long medianRate = computeMedianRate(zone);
        // A server that keeps to its base rate is healthy, also beside idle ones at full speed.
        measuredServers.forEach(server ->
            classifyServer(server, Math.min(medianRate, server.getPacedBytesPerSecond())));
      }
    }
  }

  /**
   * Gives the servers without progress in their first window a second one, if they are many. The
   * cause is then shared, such as cold code on busy machines, and moves would add to it.
   */
  private void excludeSharedSlowStart(Zone zone, List<Server> measuredServers) {
    List<Server> unstartedServers =
        measuredServers.stream()
            .filter(server ->
                requireNonNull(server.progress.findBytesPerSecond()) == 0
                    && server.progress.getBusyMillis() < 2 * cluster.timing.stragglerTimeoutMillis)
            .toList();
    if (unstartedServers.size()
        > Math.max(MAX_SEPARATE_STALLS, zone.getServers().size() / SHARED_STALL_DIVISOR)) {
      measuredServers.removeAll(unstartedServers);
    }
  }

  private void classifyServer(Server server, long medianRate) {
    TransferProgress progress = server.progress;
    long rate = requireNonNull(progress.findBytesPerSecond());
    long windowMillis = cluster.timing.stragglerTimeoutMillis;
    long remainingBytes = server.allocations.getPendingBytes() - progress.getPartialBytes();
    long toleratedMillis =
        rate < medianRate / FAULTY_RATE_DIVISOR
            ? windowMillis
            : Math.max(windowMillis, cluster.timing.deadlineMillis / TOLERATED_DEADLINE_DIVISOR);
    boolean isStraggler =
        rate == 0 || (rate < medianRate / 2 && remainingBytes > rate * toleratedMillis / 1000);
    if (isStraggler) {
      if (!progress.isStraggler) {
        cluster.events.addWarning(
            "Server %s is a straggler: it downloads at %s/s", server.id, ByteSize.format(rate));
        progress.moveBackoffMillis = computeMoveBackoffMillis(progress, windowMillis);
      }
      progress.penaltyEndMillis = cluster.nowMillis + PENALTY_WINDOW_COUNT * windowMillis;
      progress.moveBackoffEndMillis = cluster.nowMillis + progress.moveBackoffMillis;
    } else if (progress.isStraggler) {
      cluster.events.addRecovery("Server %s is no longer a straggler", server.id);
    }
    progress.isStraggler = isStraggler;
  }

  /**
   * One stall, such as a cold start during a blob store outage, must not keep a server empty for
   * the whole penalty. The backoff doubles while the server becomes a straggler repeatedly.
   */
  private long computeMoveBackoffMillis(TransferProgress progress, long windowMillis) {
    long maxBackoffMillis = PENALTY_WINDOW_COUNT * windowMillis;
    boolean isRepeated = cluster.nowMillis < progress.moveBackoffEndMillis + maxBackoffMillis;
    return isRepeated
        ? Math.min(2 * progress.moveBackoffMillis, maxBackoffMillis)
        : MIN_MOVE_BACKOFF_WINDOW_COUNT * windowMillis;
  }

  /**
   * Returns the upper median. A server that finished within one window counts at an assumed rate.
   */
  private static long computeMedianRate(Zone zone) {
    List<Long> rates = new ArrayList<>();
    for (Server server : zone.getServers()) {
      Long rate = server.progress.findBytesPerSecond();
      if (server.isLive() && (rate != null || server.progress.isIdle())) {
        rates.add(
            rate != null
                ? rate
                : Math.min(
                    server.getPacedBytesPerSecond(), Server.ASSUMED_TRANSFER_BYTES_PER_SECOND));
      }
    }
    Collections.sort(rates);
    return rates.get(rates.size() / 2);
  }
}
