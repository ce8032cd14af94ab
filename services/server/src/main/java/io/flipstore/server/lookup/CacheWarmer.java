package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.RecordCache.CachedKey;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * Loads the cached keys of a table's older versions from its newest one, so that a flip does not
 * send the cache's share of the load to the disk. It also marks the entries of versions that are no
 * longer served as the first to evict. Thread-safe.
 */
final class CacheWarmer implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long MIN_REFRESH_INTERVAL_NANOS = SECONDS.toNanos(2);

  /** With a lower share of hits, a cold cache adds too few reads to matter. */
  private static final double MIN_HIT_SHARE = 0.1;

  /** From this share of hits on, a key that was requested only once is worth a read too. */
  private static final double MIN_HIT_SHARE_FOR_UNUSED_KEYS = 0.5;

  /** Any disk absorbs fewer extra reads than this, so a flip does not wait for them. */
  private static final double MIN_AWAITED_HITS_PER_SECOND = 1000;

  /** The lowest frequency that each scan of a pass loads: the hottest keys go first. */
  private static final int[] MIN_FREQUENCIES = {RecordCache.MAX_FREQUENCY, 0};

  private static final double MIN_READS_PER_SECOND = 500;
  private static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(10);

  /** The version into which a file's keys of at least {@code minFrequency} are loaded. */
  private record Target(CatalogEntry version, int minFrequency) {}

  private final SharedState shared;
  private final KeyProber prober;
  private final BackgroundLoop loop = new BackgroundLoop("cache-warmer", this::runStep);

  /** The served files at the start of the last finished pass, by file id. */
  private volatile LongObjectMap<CatalogEntry> warmedFiles = new LongObjectHashMap<>();

  // Confined to the loop's thread.
  private Catalog checkedCatalog;
  private long nextRefreshNanos = System.nanoTime();
  private long nextReadNanos;
  private long readNanos;
  private double readsPerSecond;
  private double maxReadsPerSecond;

  CacheWarmer(SharedState shared) {
    this.shared = shared;
    prober = new KeyProber(shared);
    checkedCatalog = shared.catalog;
    loop.start();
  }

  /** Returns whether a flip to {@code version} should wait for a pass. */
  boolean isWarming(CatalogEntry version) {
    double hitsPerSecond =
        shared.catalog.getServedVersions(version.served.table()).stream()
            .filter(older -> older.version < version.version && isWorthWarming(older))
            .mapToDouble(older -> older.traffic.cacheHits.measureEventsPerSecond())
            .sum();
    return hitsPerSecond >= MIN_AWAITED_HITS_PER_SECOND
        && !version.served.partitions().values().stream()
            .allMatch(file -> warmedFiles.containsKey(file.getFileId()));
  }

  @Override
  public void close() {
    loop.close();
  }

  @SuppressWarnings("ReferenceEquality") // Each change creates a new catalog.
  private Duration runStep() {
    long startNanos = System.nanoTime();
    boolean isRefreshDue = startNanos >= nextRefreshNanos;
    if (shared.catalog == checkedCatalog && !isRefreshDue) {
      return POLL_INTERVAL;
    }
    checkedCatalog = shared.catalog;
    LongObjectMap<CatalogEntry> servedFiles = new LongObjectHashMap<>();
    LongObjectMap<Target> targets = new LongObjectHashMap<>();
    double hitsPerSecond = 0;
    for (List<CatalogEntry> versions : checkedCatalog.getServedVersionsByTable()) {
      for (CatalogEntry version : versions) {
        version
            .served
            .partitions()
            .values()
            .forEach(file -> servedFiles.put(file.getFileId(), version));
        if (version != versions.getLast() && isWorthWarming(version)) {
          Target target =
              new Target(
                  versions.getLast(),
                  version.traffic.measureCacheHitShare() >= MIN_HIT_SHARE_FOR_UNUSED_KEYS ? 0 : 1);
          version
              .served
              .partitions()
              .values()
              .forEach(file -> targets.put(file.getFileId(), target));
          hitsPerSecond += version.traffic.cacheHits.measureEventsPerSecond();
        }
      }
    }
    readNanos = 0;
    boolean needsPass =
        !servedFiles.keySet().equals(warmedFiles.keySet()) || (isRefreshDue && !targets.isEmpty());
    if (needsPass) {
      // Without warming, the flip itself would cause hitsPerSecond extra reads.
      maxReadsPerSecond = Math.max(MIN_READS_PER_SECOND, hitsPerSecond / 2);
      runPass(servedFiles, targets);
      warmedFiles = servedFiles;
    }
    long endNanos = System.nanoTime();
    long scanNanos = endNanos - startNanos - readNanos;
    if (needsPass || isRefreshDue) {
      nextRefreshNanos = endNanos + Math.max(MIN_REFRESH_INTERVAL_NANOS, 50 * scanNanos);
    }
    return POLL_INTERVAL.plusNanos(10 * scanNanos);
  }

  private static boolean isWorthWarming(CatalogEntry source) {
    return source.traffic.measureCacheHitShare() >= MIN_HIT_SHARE;
  }

  private void runPass(LongObjectMap<CatalogEntry> servedFiles, LongObjectMap<Target> targets) {
    RecordCache cache = shared.cache;
    if (!servedFiles.keySet().containsAll(warmedFiles.keySet())) {
      cache.demoteEntries(fileId -> !servedFiles.containsKey(fileId));
    }
    if (targets.isEmpty()) {
      return;
    }
    readsPerSecond = maxReadsPerSecond;
    for (int minFrequency : MIN_FREQUENCIES) {
      for (long index = 0; index < cache.getBucketCount() && !loop.isClosed(); index++) {
        for (CachedKey source : cache.readKeys(index, minFrequency, targets::containsKey)) {
          warmKey(source, Objects.requireNonNull(targets.get(source.fileId())));
        }
      }
    }
  }

  private void warmKey(CachedKey source, Target target) {
    long hash = target.version.hasher.hashKey(source.key());
    OpenPartition file = target.version.findPartition(hash);
    if (file != null
        && source.frequency() >= target.minFrequency
        && !shared.cache.copyFrequency(source, file.getFileId(), hash)
        && shared.cache.canAdmit(source, hash)) {
      long startNanos = System.nanoTime();
      prober.loadRecord(file, hash, source.key());
      shared.cache.copyFrequency(source, file.getFileId(), hash);
      waitForNextRead(startNanos);
      readNanos += System.nanoTime() - startNanos;
    }
  }

  /** Halves the rate after a read that shows a saturated disk, and adds a tenth each second. */
  private void waitForNextRead(long readStartNanos) {
    long nowNanos = System.nanoTime();
    double nextRate =
        nowNanos - readStartNanos > SLOW_READ_NANOS ? readsPerSecond / 2 : readsPerSecond + 0.1;
    readsPerSecond = Math.clamp(nextRate, MIN_READS_PER_SECOND, maxReadsPerSecond);
    nextReadNanos = Math.max(nextReadNanos, readStartNanos) + (long) (1e9 / readsPerSecond);
    if (nextReadNanos - nowNanos > MILLISECONDS.toNanos(1)) {
      LockSupport.parkNanos(nextReadNanos - nowNanos);
    }
  }
}
