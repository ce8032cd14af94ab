package io.flipstore.server.lookup.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.cache.RecordCache.CachedKey;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.system.BackgroundLoop;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Loads the cached keys of a table's older versions from its newest one, so that a flip does not
 * send the cache's share of the load to the disk. It also marks the entries of versions that are no
 * longer served as the first to evict. Thread-safe.
 */
public final class CacheWarmer implements AutoCloseable {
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

  /** The blocking reads that one thread can make. */
  private static final double READS_PER_THREAD_SECOND = 5000;

  private static final int MAX_THREAD_COUNT = 4;

  /** The version into which a file's keys of at least {@code minFrequency} are loaded. */
  private record Target(CatalogEntry version, int minFrequency) {}

  private final RecordCache cache;
  private final Supplier<Catalog> catalog;

  private final BackgroundLoop loop = new BackgroundLoop("cache-warmer", this::runStep);

  /** The served files at the start of the last finished pass, by file id. */
  private volatile LongObjectMap<CatalogEntry> warmedFiles = new LongObjectHashMap<>();

  // Confined to the loop's thread.
  private Catalog checkedCatalog;
  private long nextRefreshNanos = System.nanoTime();

  public CacheWarmer(RecordCache cache, Supplier<Catalog> catalog) {
    this.cache = cache;
    this.catalog = catalog;

    checkedCatalog = catalog.get();
    loop.start();
  }

  /** Returns whether a flip to {@code version} should wait for a pass. */
  public boolean isWarming(CatalogEntry version) {
    double hitsPerSecond =
        catalog.get().getServedVersions(version.served.table()).stream()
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
    if (catalog.get() == checkedCatalog && !isRefreshDue) {
      return POLL_INTERVAL;
    }
    checkedCatalog = catalog.get();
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
    long readNanos = 0;
    boolean needsPass =
        !servedFiles.keySet().equals(warmedFiles.keySet()) || (isRefreshDue && !targets.isEmpty());
    if (needsPass) {
      // Without warming, the flip itself would cause hitsPerSecond extra reads.
      readNanos = runPass(servedFiles, targets, hitsPerSecond / 2);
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

  /** Returns the longest time that one thread spent on reads. */
  private long runPass(
      LongObjectMap<CatalogEntry> servedFiles,
      LongObjectMap<Target> targets,
      double readsPerSecond) {
    if (!servedFiles.keySet().containsAll(warmedFiles.keySet())) {
      cache.demoteEntries(fileId -> !servedFiles.containsKey(fileId));
    }
    if (targets.isEmpty()) {
      return 0;
    }
    int threadCount =
        Math.clamp((long) (readsPerSecond / READS_PER_THREAD_SECOND), 1, MAX_THREAD_COUNT);
    Executor executor = task -> Thread.ofPlatform().name("cache-loader").daemon().start(task);
    List<CompletableFuture<Long>> results =
        IntStream.range(0, threadCount)
            .mapToObj(index ->
                CompletableFuture.supplyAsync(
                    () -> scanBuckets(index, threadCount, targets, readsPerSecond / threadCount),
                    executor))
            .toList();
    return results.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
  }

  private long scanBuckets(
      int firstIndex, int step, LongObjectMap<Target> targets, double readsPerSecond) {
    KeyLoader loader = new KeyLoader(cache, new KeyProber(cache, catalog), readsPerSecond);
    for (int minFrequency : MIN_FREQUENCIES) {
      for (long index = firstIndex;
          index < cache.getBucketCount() && !loop.isClosed();
          index += step) {
        for (CachedKey source : cache.readKeys(index, minFrequency, targets::containsKey)) {
          Target target = Objects.requireNonNull(targets.get(source.fileId()));
          if (source.frequency() >= target.minFrequency) {
            loader.loadKey(source, target.version);
          }
        }
      }
    }
    return loader.getWaitNanos();
  }
}
