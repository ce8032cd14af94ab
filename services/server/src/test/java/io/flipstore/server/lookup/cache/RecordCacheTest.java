package io.flipstore.server.lookup.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.KeyHasher;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RecordCacheTest {
  private static final KeyHasher HASHER = new KeyHasher(0);
  private final byte[] destination = new byte[RecordCache.BUCKET_BYTES];

  @Test
  void distinguishesEmptyAbsentAndUncachedUnderOneHash() {
    try (RecordCache cache = new RecordCache(4096)) {
      cache.putValue(1, 0, createKey(1), 4, ByteBuffer.allocate(0), 0, 0);
      cache.putValue(1, 0, createKey(2), 4, ByteBuffer.allocate(0), 0, RecordCache.ABSENT);
      assertThat(cache.findValue(1, 0, createKey(1), 0, 4, destination, 0)).isZero();
      assertThat(cache.findValue(1, 0, createKey(2), 0, 4, destination, 0))
          .isEqualTo(RecordCache.ABSENT);
      assertThat(cache.findValue(1, 0, createKey(3), 0, 4, destination, 0))
          .isEqualTo(RecordCache.NOT_CACHED);
      assertThat(cache.findValue(2, 0, createKey(1), 0, 4, destination, 0))
          .isEqualTo(RecordCache.NOT_CACHED);
    }
  }

  @Test
  void comparesEveryByteOfAKeyAtAnOffset() {
    byte[] key = new byte[19];
    try (RecordCache cache = new RecordCache(4096)) {
      cache.putValue(1, 0, key, key.length, ByteBuffer.allocate(5), 0, 5);
      for (int index = 0; index < key.length + 2; index++) {
        byte[] padded = new byte[key.length + 2];
        padded[index] = 1;
        boolean isPaddingChanged = index == 0 || index == padded.length - 1;
        assertThat(cache.findValue(1, 0, padded, 1, key.length, destination, 0))
            .isEqualTo(isPaddingChanged ? 5 : RecordCache.NOT_CACHED);
      }
    }
  }

  @Test
  void keepsAHotKeyAmongKeysThatAreReadOnce() {
    try (RecordCache cache = new RecordCache(RecordCache.BUCKET_BYTES)) {
      for (int i = 0; i < 10_000; i++) {
        cache.putValue(
            1, HASHER.hashKey(createKey(i)), createKey(i), 4, ByteBuffer.allocate(40), 0, 40);
        if (i % 30 == 0 || i < 3) {
          assertThat(
                  cache.findValue(
                      1, HASHER.hashKey(createKey(0)), createKey(0), 0, 4, destination, 0))
              .isEqualTo(40);
        }
      }
    }
  }

  @Test
  void warmingDisplacesOnlyUnusedOrDemotedEntries() {
    try (RecordCache cache = new RecordCache(RecordCache.BUCKET_BYTES)) {
      for (int number = 0; number < 2; number++) {
        cache.putValue(1, number, createKey(number), 4, ByteBuffer.allocate(400), 0, 400);
        cache.findValue(1, number, createKey(number), 0, 4, destination, 0);
      }
      assertThat(cache.canAdmit(0)).isFalse();

      cache.demoteEntries(fileId -> fileId == 1);

      assertThat(cache.canAdmit(0)).isTrue();
      assertThat(cache.findValue(1, 0, createKey(0), 0, 4, destination, 0)).isEqualTo(400);
    }
  }

  @Test
  void erasingLeavesNoByteOfTheFileAndKeepsOtherEntries() throws ReflectiveOperationException {
    try (RecordCache cache = new RecordCache(RecordCache.BUCKET_BYTES)) {
      ByteBuffer erasedValue = ByteBuffer.wrap("erased".getBytes(UTF_8));
      cache.putValue(2, 0, createKey(0), 4, ByteBuffer.allocate(900), 0, 900);
      cache.putValue(1, 1, createKey(1), 4, erasedValue, 0, erasedValue.limit());
      // Evicts the first entry, which moves the second to the start of the bucket.
      cache.putValue(2, 2, createKey(2), 4, ByteBuffer.allocate(100), 0, 100);

      cache.eraseEntries(fileId -> fileId == 1);

      Field memory = RecordCache.class.getDeclaredField("memory");
      memory.setAccessible(true);
      assertThat(((MemorySegment) memory.get(cache)).toArray(ValueLayout.JAVA_BYTE))
          .asString(UTF_8)
          .doesNotContain("erased");
      assertThat(cache.findValue(2, 2, createKey(2), 0, 4, destination, 0)).isEqualTo(100);
    }
  }

  @Test
  void concurrentReadersSeeOnlyWholeValues() {
    try (RecordCache cache = new RecordCache(2 * RecordCache.BUCKET_BYTES)) {
      int hitCount =
          IntStream.range(0, 8).parallel().map(seed -> countVerifiedHits(cache, seed)).sum();
      assertThat(hitCount).isGreaterThan(10_000);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void doublingKeepsEveryEntryAndErasingFindsItsCopies() {
    try (RecordCache cache = new RecordCache(64 << 10, /* canGrow= */ true)) {
      for (int i = 0; i < 100; i++) {
        cache.putValue(
            1, HASHER.hashKey(createKey(i)), createKey(i), 4, ByteBuffer.allocate(40), 0, 40);
      }
      assertThat(cache.tryDoubleSize()).isTrue();
      assertThat(cache.tryDoubleSize()).isTrue();
      assertThat(countCachedKeys(cache)).isEqualTo(100);

      cache.eraseEntries(fileId -> fileId == 1);
      assertThat(countCachedKeys(cache)).isZero();
      cache.halveSize();
      assertThat(countCachedKeys(cache)).isZero();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readersSeeOnlyWholeValuesWhileTheSizeChanges() {
    try (RecordCache cache = new RecordCache(64 << 10, /* canGrow= */ true)) {
      CompletableFuture<Integer> hitCount =
          CompletableFuture.supplyAsync(() ->
              IntStream.range(0, 2).parallel().map(seed -> countVerifiedHits(cache, seed)).sum());
      while (!hitCount.isDone()) {
        assertThat(cache.tryDoubleSize()).isTrue();
        cache.halveSize();
        LockSupport.parkNanos(100_000);
      }
      assertThat(hitCount.join()).isGreaterThan(10_000);
    }
  }

  private long countCachedKeys(RecordCache cache) {
    return IntStream.range(0, 100)
        .mapToObj(RecordCacheTest::createKey)
        .filter(key -> cache.findValue(1, HASHER.hashKey(key), key, 0, 4, destination, 0) == 40)
        .count();
  }

  private static int countVerifiedHits(RecordCache cache, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] found = new byte[4 + RecordCache.BUCKET_BYTES];
    int hitCount = 0;
    for (int i = 0; i < 500_000; i++) {
      int number = random.nextInt(40);
      long buildId = random.nextInt(2);
      byte[] key = createKey(number);
      byte[] expected = new byte[number < 37 ? number * 3 : 906 + number];
      Arrays.fill(expected, (byte) (number * 2L + buildId));
      long hash = HASHER.hashKey(createKey(number / 2));
      if (i % 1_000 == 0) {
        cache.eraseEntries(fileId -> fileId == buildId);
      }
      int length = cache.findValue(buildId, hash, key, 0, 4, found, 4);
      if (length == RecordCache.NOT_CACHED) {
        cache.putValue(buildId, hash, key, 4, ByteBuffer.wrap(expected), 0, expected.length);
      } else {
        assertThat(Arrays.copyOfRange(found, 4, 4 + length)).isEqualTo(expected);
        hitCount++;
      }
    }
    return hitCount;
  }

  private static byte[] createKey(int number) {
    return ByteBuffer.allocate(4).putInt(number).array();
  }
}
