package io.flipstore.server.lookup.cache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.server.lookup.cache.RecordCache.CachedKey;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import java.util.concurrent.locks.LockSupport;

/** Loads keys into the record cache for {@link CacheWarmer}, at a limited rate. Not thread-safe. */
final class KeyLoader {
  private static final double MIN_READS_PER_SECOND = 500;
  private static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(10);

  private final RecordCache cache;
  private final KeyProber prober;
  private final double maxReadsPerSecond;
  private double readsPerSecond;
  private long nextReadNanos = System.nanoTime();
  private long waitNanos;

  KeyLoader(RecordCache cache, KeyProber prober, double maxReadsPerSecond) {
    this.cache = cache;
    this.prober = prober;
    this.maxReadsPerSecond = Math.max(MIN_READS_PER_SECOND, maxReadsPerSecond);
    readsPerSecond = this.maxReadsPerSecond;
  }

  /** Caches the answer of {@code version} for the key of {@code source}, with that frequency. */
  void loadKey(CachedKey source, CatalogEntry version) {
    long hash = version.hasher.hashKey(source.key());
    OpenPartition file = version.findPartition(hash);
    if (file != null
        && !cache.copyFrequency(source, file.getFileId(), hash)
        && cache.canAdmit(source, hash)) {
      long startNanos = System.nanoTime();
      prober.loadRecord(file, hash, source.key());
      cache.copyFrequency(source, file.getFileId(), hash);
      waitForNextRead(startNanos);
      waitNanos += System.nanoTime() - startNanos;
    }
  }

  /** Returns the time spent in reads and between them. */
  long getWaitNanos() {
    return waitNanos;
  }

  /** Halves the rate after a read that shows a saturated disk, and doubles it each second. */
  private void waitForNextRead(long readStartNanos) {
    long nowNanos = System.nanoTime();
    double nextRate =
        nowNanos - readStartNanos > SLOW_READ_NANOS ? readsPerSecond / 2 : readsPerSecond + 0.7;
    readsPerSecond = Math.clamp(nextRate, MIN_READS_PER_SECOND, maxReadsPerSecond);
    nextReadNanos = Math.max(nextReadNanos, readStartNanos) + (long) (1e9 / readsPerSecond);
    if (nextReadNanos - nowNanos > MILLISECONDS.toNanos(1)) {
      LockSupport.parkNanos(nextReadNanos - nowNanos);
    }
  }
}
