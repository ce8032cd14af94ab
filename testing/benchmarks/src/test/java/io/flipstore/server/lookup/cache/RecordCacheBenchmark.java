package io.flipstore.server.lookup.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import io.flipstore.load.generator.KeyDistribution;
import io.flipstore.load.generator.KeySampler;
import io.flipstore.protocol.KeyHasher;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Compares {@link RecordCache} with Caffeine in equal memory: CPU time per lookup, insertion after
 * a miss and garbage collection included, and the share of hits.
 *
 * <p>Arguments: {@code record-cache|caffeine UNIFORM|ZIPF RECORD_COUNT THREAD_COUNT}.
 */
public final class RecordCacheBenchmark {
  private static final long CAPACITY_BYTES = 64L << 20;
  private static final int KEY_BYTES = 16;
  private static final int VALUE_BYTES = 34;
  private static final int LOOKUP_COUNT = 12_000_000;

  /** Node, map entry, key object and two arrays, under ZGC. The output's heap_mib confirms it. */
  private static final int CAFFEINE_ENTRY_BYTES = 232;

  /** Copies a cached value to {@code value}, or else inserts that and returns false. */
  private interface Candidate {
    boolean findOrInsert(long hash, byte[] key, ByteBuffer value);
  }

  @SuppressWarnings("ArrayRecordComponent") // equals compares the bytes.
  private record HeapKey(long fileId, int hash, byte[] key) {
    @Override
    public boolean equals(Object object) {
      return object instanceof HeapKey other
          && fileId == other.fileId
          && Arrays.equals(key, other.key);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private RecordCacheBenchmark() {}

  public static void main(String[] arguments) {
    GeneratedTable table =
        new GeneratedTable(1, "bench", RecordShape.BINARY, Long.parseLong(arguments[2]));
    KeySampler sampler =
        new KeySampler(
            List.of(table), KeyDistribution.valueOf(arguments[1]), 0.3, new SplittableRandom(1));
    long[] keyIndexes = new long[2 * LOOKUP_COUNT];
    Arrays.setAll(keyIndexes, _ -> sampler.drawKeyIndex(0));
    int threadCount = Integer.parseInt(arguments[3]);
    long initialHeapBytes = measureHeapBytes();
    Candidate candidate = arguments[0].equals("caffeine") ? createCaffeine() : createRecordCache();

    runThreads(candidate, keyIndexes, 0, threadCount);
    long startCpuNanos = readCpuNanos();
    int hitCount = runThreads(candidate, keyIndexes, LOOKUP_COUNT, threadCount);
    long cpuNanos = readCpuNanos() - startCpuNanos;

    try {
      System.out.printf(
          "%s: cpu_nanos %d, hit_share %.3f, heap_mib %d%n",
          String.join(" ", arguments),
          cpuNanos / LOOKUP_COUNT,
          (double) hitCount / LOOKUP_COUNT,
          (measureHeapBytes() - initialHeapBytes) / (1 << 20));
    } finally {
      Reference.reachabilityFence(candidate);
      Reference.reachabilityFence(keyIndexes);
    }
  }

  private static int runThreads(
      Candidate candidate, long[] keyIndexes, int start, int threadCount) {
    int count = LOOKUP_COUNT / threadCount;
    return IntStream.range(0, threadCount)
        .parallel()
        .map(thread -> countHits(candidate, keyIndexes, start + thread * count, count))
        .sum();
  }

  private static int countHits(Candidate candidate, long[] keyIndexes, int start, int count) {
    KeyHasher hasher = new KeyHasher(0);
    byte[] key = new byte[KEY_BYTES];
    ByteBuffer keyView = ByteBuffer.wrap(key);
    ByteBuffer value = ByteBuffer.allocate(RecordCache.BUCKET_BYTES);
    int hitCount = 0;
    for (int index = start; index < start + count; index++) {
      keyView.putLong(0, keyIndexes[index]);
      hitCount += candidate.findOrInsert(hasher.hashKey(key), key, value) ? 1 : 0;
    }
    return hitCount;
  }

  @SuppressWarnings("ByteBufferBackingArray") // value wraps a whole array.
  private static Candidate createRecordCache() {
    RecordCache cache = new RecordCache(CAPACITY_BYTES);
    return (hash, key, value) -> {
      boolean isHit =
          cache.findValue(1, hash, key, 0, KEY_BYTES, value.array(), 0) != RecordCache.NOT_CACHED;
      if (!isHit) {
        cache.putValue(1, hash, key, KEY_BYTES, value, 0, VALUE_BYTES);
      }
      return isHit;
    };
  }

  private static Candidate createCaffeine() {
    // Maintenance on the calling thread costs less CPU than on Caffeine's default pool.
    Cache<HeapKey, byte[]> cache =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(CAPACITY_BYTES / CAFFEINE_ENTRY_BYTES)
            .build();
    return (hash, key, value) -> {
      byte[] cached = cache.getIfPresent(new HeapKey(1, (int) hash, key));
      if (cached == null) {
        cache.put(new HeapKey(1, (int) hash, key.clone()), new byte[VALUE_BYTES]);
      } else {
        value.put(0, cached);
      }
      return cached != null;
    };
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
