package io.flipstore.server.heartbeat;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.pacing.RateLimiter;
import io.flipstore.server.storage.Inventory;
import io.flipstore.server.transfer.TransferContext;

/** Samples the server's capacity and load for heartbeats and metrics. Thread-safe. */
public final class ResourceMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final TransferContext transfers;
  private final LookupStatistics lookups;
  private LookupStatistics.ReadLatency readLatency;
  private long sampledAtNanos = System.nanoTime();

  public ResourceMonitor(TransferContext transfers, LookupStatistics lookups) {
    this.transfers = transfers;
    this.lookups = lookups;
    readLatency = lookups.sampleReadLatency();
  }

  /**
   * Returns the latency of recent reads. Sampling resets the histogram, so callers share samples.
   */
  public synchronized LookupStatistics.ReadLatency getReadLatency() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampledAtNanos >= SAMPLE_INTERVAL_NANOS) {
      readLatency = lookups.sampleReadLatency();
      sampledAtNanos = nowNanos;
    }
    return readLatency;
  }

  ServerResources getResources(Inventory inventory) {
    long pacedRate = transfers.pacer().getSustainedBytesPerSecond();
    return new ServerResources(
        inventory.usedBytes(),
        transfers.volumes().getFreeBytes(inventory.usedBytes()),
        transfers.downloadCapacity().getBytesPerSecond(),
        transfers.statistics().downloadedBytes.sum(),
        transfers.statistics().getDownloadMillis(),
        lookups.getLookupCount(),
        getReadLatency().p99Micros(),
        transfers.volumes().createReports(inventory),
        pacedRate == RateLimiter.UNLIMITED ? null : pacedRate);
  }
}
