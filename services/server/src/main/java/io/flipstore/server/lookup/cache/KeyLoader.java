package io.flipstore.server.lookup.cache;

import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Loads keys into the record cache for {@link CacheWarmer}, with blocking reads. Thread-safe. */
final class KeyLoader implements AutoCloseable {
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

  private final RecordCache cache;
  private final Supplier<Catalog> catalog;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("cache-loader").daemon().factory());

  KeyLoader(RecordCache cache, Supplier<Catalog> catalog) {
    this.cache = cache;
    this.catalog = catalog;
  }

  /**
   * Reads as many uncached keys as {@code readsPerSecond} allows in {@code duration}, and counts
   * the rest.
   */
  void loadBatches(List<Batch> batches, double readsPerSecond, Duration duration) {
    ReadBudget budget =
        new ReadBudget(
            new AtomicInteger((int) (readsPerSecond * duration.toNanos() / 1e9)),
            System.nanoTime() + duration.toNanos());
    Stream.generate(() -> CompletableFuture.runAsync(() -> loadKeys(batches, budget), executor))
        .limit((long) Math.ceil(readsPerSecond / READS_PER_THREAD_SECOND))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Interrupts no thread, because that would close the file that it is reading. */
  @Override
  public void close() {
    executor.shutdown();
  }

  private void loadKeys(List<Batch> batches, ReadBudget budget) {
    KeyProber prober = new KeyProber(cache, catalog);
    for (Batch batch : batches) {
      for (int index; (index = batch.nextIndex.getAndIncrement()) < batch.keys.size(); ) {
        byte[] key = batch.keys.get(index);
        long hash = batch.version.hasher.hashKey(key);
        OpenPartition file = batch.version.findPartition(hash);
        if (file == null
            || prober.findCachedValue(file, hash, key) != RecordCache.NOT_CACHED
            || !cache.canAdmit(hash)) {
          continue;
        }
        batch.missCount.incrementAndGet();
        if (budget.tryAcquire()) {
          prober.loadRecord(file, hash, key);
          batch.readCount.incrementAndGet();
        }
      }
    }
  }
}
