package io.flipstore.reconciler.status;

import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.placement.TurnScheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The rates at which servers download while they run, for the estimate of a swap's remaining time.
 * A sample spans two consecutive heartbeats, so a pause or an outage neither lowers a server's rate
 * nor discards it.
 */
final class DownloadRates {
  private static final double AVERAGING_MILLIS = 10_000;
  private static final double MIN_MEASURED_MILLIS = 1_000;

  /** The sums weight older samples exponentially less. */
  private static final class Measurement {
    long heartbeatMillis;
    long downloadedBytes;
    boolean wasDownloading;
    double byteSum;
    double millisSum;

    long getBytesPerSecond() {
      return millisSum < MIN_MEASURED_MILLIS ? 0 : (long) (byteSum * 1000 / millisSum);
    }
  }

  private final Cluster cluster;
  private final TurnScheduler turns;
  private final Map<Server, Measurement> measurements = new HashMap<>();

  DownloadRates(Cluster cluster, TurnScheduler turns) {
    this.cluster = cluster;
    this.turns = turns;
  }

  void sampleHeartbeats() {
    // The rates of one swap do not predict those of the next, which may use patches.
    if (cluster.fleet.getServers().stream()
        .noneMatch(server -> server.isExpected() && server.allocations.getPendingBytes() > 0)) {
      measurements.clear();
    } else {
      cluster.fleet.getServers().forEach(this::sampleHeartbeat);
    }
  }

  /**
   * Returns each server's expected bytes per second: its measured rate, else the median of the
   * measured rates, else the rate that it aims at.
   */
  ToLongFunction<Server> estimateRates() {
    long[] rates =
        measurements.values().stream()
            .mapToLong(Measurement::getBytesPerSecond)
            .filter(rate -> rate > 0)
            .sorted()
            .toArray();
    return server -> {
      Measurement measurement = measurements.get(server);
      if (measurement != null && measurement.getBytesPerSecond() > 0) {
        return measurement.getBytesPerSecond();
      }
      return Math.min(
          rates.length == 0 ? Long.MAX_VALUE : rates[rates.length / 2],
          server.getPacedBytesPerSecond());
    };
  }

  private void sampleHeartbeat(Server server) {
    Measurement measurement = measurements.computeIfAbsent(server, _ -> new Measurement());
    long elapsedMillis = server.lastHeartbeatMillis - measurement.heartbeatMillis;
    if (elapsedMillis == 0) {
      return;
    }
    long downloadedBytes = server.progress.getDownloadedBytes();
    boolean isDownloading =
        server.isLive()
            && server.allocations.getPendingBytes() > 0
            && !turns.isWaitingForTurn(server);
    if (isDownloading
        && measurement.wasDownloading
        && elapsedMillis <= 2 * cluster.settings.heartbeatInterval().toMillis()) {
      double weight = Math.exp(-elapsedMillis / AVERAGING_MILLIS);
      measurement.byteSum =
          measurement.byteSum * weight + Math.max(0, downloadedBytes - measurement.downloadedBytes);
      // The time before the first byte is the start of the transfer, which does not recur.
      measurement.millisSum =
          measurement.byteSum == 0 ? 0 : measurement.millisSum * weight + elapsedMillis;
    }
    measurement.heartbeatMillis = server.lastHeartbeatMillis;
    measurement.downloadedBytes = downloadedBytes;
    measurement.wasDownloading = isDownloading;
  }
}
