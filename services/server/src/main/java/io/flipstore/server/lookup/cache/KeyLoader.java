package io.flipstore.server.lookup.cache;

import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData;
import io.flipstore.server.lookup.system.IoUring;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads keys into the record cache for {@link CacheWarmer}, through io_uring or else with blocking
 * reads on several threads. Thread-safe.
 */
final class KeyLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeyLoader.class);
  private static final double READS_PER_THREAD_SECOND = 5000;

  /** Keys to load from one version, with how many needed a disk read and how many got one. */
  static final class Batch {
    final CatalogEntry version;
    final List<byte[]> keys;
    final AtomicInteger missCount = new AtomicInteger();
    final AtomicInteger readCount = new AtomicInteger();
    private final AtomicInteger nextIndex = new AtomicInteger();

    Batch(CatalogEntry version, List<byte[]> keys) {
      this.version = version;
      this.keys = keys;
    }

    boolean hasOmittedReads() {
      return readCount.get() < missCount.get();
    }
  }

  private record ReadBudget(AtomicInteger remainingCount, long deadlineNanos) {
    boolean tryAcquire() {
      return System.nanoTime() - deadlineNanos < 0 && remainingCount.getAndDecrement() > 0;
    }
  }

  private interface RecordLoader {
    void loadRecord(OpenPartition file, long hash, byte[] key);
  }

  private final RecordCache cache;
  private final Supplier<Catalog> catalog;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("cache-loader").daemon().factory());

  private final KeyProber ringProber;
  private boolean shouldOpenRing;
  private @Nullable RingLoader ringLoader;

  KeyLoader(RecordCache cache, Supplier<Catalog> catalog, boolean usesIoUring) {
    shouldOpenRing = usesIoUring;
    this.cache = cache;
    this.catalog = catalog;
    ringProber = new KeyProber(cache, catalog);
  }

  /**
   * Reads as many uncached keys as {@code readsPerSecond} allows in {@code duration}, and counts
   * the rest.
   */
  synchronized void loadBatches(List<Batch> batches, double readsPerSecond, Duration duration) {
    ReadBudget budget =
        new ReadBudget(
            new AtomicInteger((int) (readsPerSecond * duration.toNanos() / 1e9)),
            System.nanoTime() + duration.toNanos());
    RingLoader ring = findRingLoader();
    if (ring != null) {
      loadKeys(batches, budget, ringProber, ring::startRead);
      ring.completeReads();
      return;
    }
    Runnable task =
        () -> {
          KeyProber prober = new KeyProber(cache, catalog);
          loadKeys(batches, budget, prober, prober::loadRecord);
        };
    Stream.generate(() -> CompletableFuture.runAsync(task, executor))
        .limit((long) Math.ceil(readsPerSecond / READS_PER_THREAD_SECOND))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Interrupts no thread, because that would close the file that it is reading. */
  @Override
  public void close() {
    if (!executor.isShutdown()) {
      // A hung disk may block loadBatches.
      executor.execute(this::closeRing);
      executor.shutdown();
    }
  }

  private @Nullable RingLoader findRingLoader() {
    if (shouldOpenRing) {
      shouldOpenRing = false;
      try {
        ringLoader = new RingLoader(IoUring.open(), ringProber);
      } catch (IOException e) {
        LOG.info("Cache warming uses blocking reads: {}", e.getMessage());
      }
    }
    return ringLoader;
  }

  private synchronized void closeRing() {
    shouldOpenRing = false;
    if (ringLoader != null) {
      ringLoader.close();
      ringLoader = null;
    }
  }

  private void loadKeys(
      List<Batch> batches, ReadBudget budget, KeyProber prober, RecordLoader loader) {
    for (Batch batch : batches) {
      for (int index; (index = batch.nextIndex.getAndIncrement()) < batch.keys.size(); ) {
        byte[] key = batch.keys.get(index);
        long hash = batch.version.hasher.hashKey(key);
        OpenPartition file = batch.version.findPartition(hash);
        if (file == null
            || needsNoDiskRead(file, hash)
            || prober.findCachedValue(file, hash, key) != RecordCache.NOT_CACHED
            || !cache.canAdmit(hash)) {
          continue;
        }
        batch.missCount.incrementAndGet();
        if (budget.tryAcquire()) {
          loader.loadRecord(file, hash, key);
          batch.readCount.incrementAndGet();
        }
      }
    }
  }

  private static boolean needsNoDiskRead(OpenPartition file, long hash) {
    ResidentData data = file.findResidentData();
    return data != null && (data.getKind() == ResidentData.Kind.BLOCKS || data.excludesHash(hash));
  }
}
