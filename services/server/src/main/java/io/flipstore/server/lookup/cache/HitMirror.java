package io.flipstore.server.lookup.cache;

import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.catalog.RateMeter;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.lookup.disk.OpenPartition;
import java.util.Map;

/**
 * Samples the cache hits of one version for its successor, and measures the read deficit: the disk
 * reads per second that a flip would add, less those that warming already makes. Only {@link
 * #measureReadDeficit} is thread-safe.
 */
final class HitMirror {
  private static final int MAX_KEYS_PER_SAMPLE = 2000;

  private final VersionTraffic source;
  private final RateMeter omittedReads = new RateMeter();
  private long totalHitCount;
  private long sampleEndNanos;
  private long sampleHitCount;
  private double sampleSeconds;
  private volatile double lastReadDeficit;
  private volatile Map<Integer, OpenPartition> measuredFiles = Map.of();

  HitMirror(VersionTraffic source, long nowNanos) {
    this.source = source;
    source.cacheHitKeys.takeSample(MAX_KEYS_PER_SAMPLE);
    totalHitCount = source.cacheHits.getCount();
    sampleEndNanos = nowNanos;
  }

  KeyLoader.Batch takeSample(CatalogEntry successor, long nowNanos) {
    sampleHitCount = source.cacheHits.getCount() - totalHitCount;
    totalHitCount += sampleHitCount;
    sampleSeconds = (nowNanos - sampleEndNanos) / 1e9;
    sampleEndNanos = nowNanos;
    return new KeyLoader.Batch(successor, source.cacheHitKeys.takeSample(MAX_KEYS_PER_SAMPLE));
  }

  /** Extrapolates from the last sample, once it has been loaded, to all hits of its period. */
  void recordResult(KeyLoader.Batch sample) {
    long missCount = sample.missCount.get() * sampleHitCount / Math.max(1, sample.keys.size());
    long omittedCount = Math.max(0, missCount - sample.readCount.get());
    omittedReads.recordEvents(omittedCount);
    lastReadDeficit = omittedCount / sampleSeconds;
    // A period without hits, such as a pause of the clients, says nothing about new files.
    if (!sample.keys.isEmpty()) {
      measuredFiles = sample.version.served.partitions();
    }
  }

  /**
   * The mean lags, which is the safety margin: the larger the deficit was, the longer the disk must
   * carry all misses before it counts as gone.
   */
  double measureReadDeficit(CatalogEntry successor) {
    return measuredFiles.equals(successor.served.partitions())
        ? Math.max(lastReadDeficit, omittedReads.measureEventsPerSecond())
        : source.cacheHits.measureEventsPerSecond();
  }

  void stopSampling() {
    source.cacheHitKeys.takeSample(0);
  }
}
