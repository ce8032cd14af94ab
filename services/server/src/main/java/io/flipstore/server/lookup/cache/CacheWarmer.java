package io.flipstore.server.lookup.cache;

import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BackgroundLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Repeats the cache hits of a table's older versions in its newest one, for each file from the time
 * that it arrives. Hot keys recur most often, so they are loaded first.
 *
 * <p>The repeated lookups need the same disk reads as a flip would add, and end with the flip. So
 * once the warmer keeps up with them, the disk is known to carry the flip.
 *
 * <p>Warming starts only if the hits that flips would turn into reads exceed what any disk absorbs.
 *
 * <p>It also marks the entries of files that are no longer served as the first to evict.
 * Thread-safe.
 *
 * <p>It makes at most 40,000 reads per second, and slows down to as few as 1,000 when the share of
 * lookups that wait more than 2 ms for the disk rises.
 */
public final class CacheWarmer implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);
  private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);

  /** While no table has two served versions. */
  private static final Duration NO_SWAP_INTERVAL = Duration.ofMillis(500);

  /** The totals of the server's lookups, and of those that waited long for a disk read. */
  public record LookupCounts(long lookupCount, long slowReadCount) {}

  private final RecordCache cache;
  private final Supplier<Catalog> catalog;
  private final Supplier<LookupCounts> counts;
  private final KeyLoader loader;
  private final BackgroundLoop loop = new BackgroundLoop("cache-warmer", this::runRound);

  /** By the traffic of the older version. */
  private final Map<VersionTraffic, HitMirror> mirrors = new ConcurrentHashMap<>();

  private volatile DoubleSupplier rateFraction = () -> 1;

  // Confined to the loop's thread.
  private final WarmingRate rate = new WarmingRate();
  private Catalog checkedCatalog;
  private Set<Long> servedFileIds = Set.of();
  private LookupCounts lastCounts = new LookupCounts(0, 0);
  private long lastRoundEndNanos = System.nanoTime();

  public CacheWarmer(
      RecordCache cache,
      Supplier<Catalog> catalog,
      Supplier<LookupCounts> counts,
      boolean usesIoUring) {
    this.cache = cache;
    this.catalog = catalog;
    this.counts = counts;
    loader = new KeyLoader(cache, catalog, usesIoUring);
    checkedCatalog = catalog.get();
    loop.start();
  }

  /** Limits warming to the {@code fraction} of its rate that the server's pacer allows. */
  public void setRateFraction(DoubleSupplier fraction) {
    rateFraction = fraction;
  }

  /** Returns whether a flip to {@code version} needs more reads than the disk is known to carry. */
  public boolean isWarming(CatalogEntry version) {
    List<CatalogEntry> versions = catalog.get().getServedVersions(version.served.table());
    if (versions.isEmpty() || versions.getLast().version != version.version) {
      return false; // Only the newest version is warmed, so waiting would gain nothing.
    }
    // Tables may flip together, so they share the allowance. Those below an even share never wait.
    double allowance = WarmingRate.MIN_READS_PER_SECOND;
    return measureReadDeficit(versions) > allowance / Math.max(1, mirrors.size())
        && catalog.get().getServedVersionsByTable().stream()
                .mapToDouble(this::measureReadDeficit)
                .sum()
            > allowance;
  }

  @Override
  public void close() {
    loop.close();
    loader.close();
  }

  private double measureReadDeficit(List<CatalogEntry> versions) {
    double readDeficit = 0;
    for (CatalogEntry older : versions.subList(0, versions.size() - 1)) {
      HitMirror mirror = mirrors.get(older.traffic);
      readDeficit +=
          mirror == null
              ? older.traffic.cacheHits.measureEventsPerSecond()
              : mirror.measureReadDeficit(versions.getLast());
    }
    return readDeficit;
  }

  @SuppressWarnings("ReferenceEquality") // Each change creates a new catalog.
  private Duration runRound() {
    if (catalog.get() != checkedCatalog) {
      checkedCatalog = catalog.get();
      demoteUnservedFiles();
    }
    long startNanos = System.nanoTime();
    Map<VersionTraffic, CatalogEntry> successors = findSuccessors();
    Map<HitMirror, KeyLoader.Batch> samples = new HashMap<>();
    mirrors.forEach((source, mirror) -> {
      CatalogEntry successor = successors.get(source);
      if (successor == null) {
        mirror.stopSampling();
        mirrors.remove(source);
      } else {
        samples.put(mirror, mirror.takeSample(successor, startNanos));
      }
    });
    double hitsPerSecond = 0;
    for (VersionTraffic source : successors.keySet()) {
      hitsPerSecond += source.cacheHits.measureEventsPerSecond();
    }
    if (hitsPerSecond > WarmingRate.MIN_READS_PER_SECOND) {
      for (VersionTraffic source : successors.keySet()) {
        mirrors.computeIfAbsent(source, _ -> new HitMirror(source, startNanos));
      }
    }
    loadSamples(new ArrayList<>(samples.values()));
    samples.forEach(HitMirror::recordResult);
    updateRate(samples.values());
    if (successors.isEmpty()) {
      return NO_SWAP_INTERVAL;
    }
    return mirrors.isEmpty()
        ? IDLE_INTERVAL
        : ROUND_INTERVAL.minusNanos(System.nanoTime() - startNanos);
  }

  private Map<VersionTraffic, CatalogEntry> findSuccessors() {
    Map<VersionTraffic, CatalogEntry> successors = new HashMap<>();
    for (List<CatalogEntry> versions : checkedCatalog.getServedVersionsByTable()) {
      for (CatalogEntry older : versions.subList(0, versions.size() - 1)) {
        successors.put(older.traffic, versions.getLast());
      }
    }
    return successors;
  }

  private void loadSamples(List<KeyLoader.Batch> samples) {
    samples.removeIf(sample -> sample.keys.isEmpty());
    // A busy table must not use up the reads of the others.
    samples.sort(Comparator.comparingInt(sample -> sample.keys.size()));
    if (!samples.isEmpty()) {
      double readsPerSecond = rate.getReadsPerSecond() * rateFraction.getAsDouble();
      loader.loadBatches(
          samples, Math.max(readsPerSecond, WarmingRate.MIN_READS_PER_SECOND), ROUND_INTERVAL);
    }
  }

  private void updateRate(Collection<KeyLoader.Batch> samples) {
    long nowNanos = System.nanoTime();
    LookupCounts current = counts.get();
    double seconds = (nowNanos - lastRoundEndNanos) / 1e9;
    double slowShare =
        (double) (current.slowReadCount - lastCounts.slowReadCount)
            / Math.max(1, current.lookupCount - lastCounts.lookupCount);
    if (samples.isEmpty()) {
      rate.recordIdlePeriod(seconds, slowShare);
    } else {
      rate.recordWarmingPeriod(
          seconds, slowShare, samples.stream().anyMatch(KeyLoader.Batch::hasOmittedReads));
    }
    lastCounts = current;
    lastRoundEndNanos = nowNanos;
  }

  private void demoteUnservedFiles() {
    Set<Long> fileIds =
        checkedCatalog.getServedVersionsByTable().stream()
            .flatMap(List::stream)
            .flatMap(version -> version.served.partitions().values().stream())
            .map(OpenPartition::getFileId)
            .collect(Collectors.toSet());
    long[] unservedIds =
        servedFileIds.stream()
            .filter(fileId -> !fileIds.contains(fileId))
            .mapToLong(Long::longValue)
            .sorted()
            .toArray();
    if (unservedIds.length > 0) {
      cache.demoteEntries(fileId -> Arrays.binarySearch(unservedIds, fileId) >= 0);
    }
    servedFileIds = fileIds;
  }
}
