package io.flipstore.client.internal.cache;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.KeyHasher;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnswerCacheTest {
  private static final long LONG_LEASE_NANOS = SECONDS.toNanos(60);
  private static final KeyHasher HASHER = new KeyHasher(1);
  private static final byte[] VALUE = {1, 2, 3};

  private final AnswerCache<Object> cache = new AnswerCache<>(8);

  @Test
  void admitsOnlyKeysThatRecur() {
    for (int index = 0; index < 10_000; index++) {
      assertThat(recordLookup("key-" + index, 0)).isNull();
    }
    assertThat(recordLookup("key-9999", 0)).isNotNull();
  }

  @Test
  void answerEndsOneSecondAfterItsTransmission() {
    CacheEntry<Object> entry = storeAnswer("key", VALUE, LONG_LEASE_NANOS);
    assertThat(entry.hasAnswer(MILLISECONDS.toNanos(700))).isTrue();
    assertThat(entry.hasAnswer(MILLISECONDS.toNanos(995))).isFalse();
  }

  @Test
  void answerEndsWithAShorterLease() {
    CacheEntry<Object> entry = storeAnswer("key", VALUE, MILLISECONDS.toNanos(100));
    assertThat(entry.hasAnswer(MILLISECONDS.toNanos(70))).isTrue();
    assertThat(entry.hasAnswer(MILLISECONDS.toNanos(100))).isFalse();
    assertThat(storeAnswer("other", VALUE, 0).hasAnswer(0)).isFalse();
  }

  @Test
  void equalHashesShareNoEntry() {
    byte[] key = {1};
    assertThat(cache.recordLookup(0, "table", 1, key, 7, 0)).isNull();
    assertThat(cache.recordLookup(0, "table", 1, key, 7, 0)).isNotNull();
    assertThat(cache.recordLookup(0, "table", 1, new byte[] {2}, 7, 0)).isNull();
    // Each key hash compensates for the changed argument.
    assertThat(cache.recordLookup(1, "table", 1, key, 6, 0)).isNull();
    assertThat(cache.recordLookup(0, "table", 2, key, 6, 0)).isNull();
    assertThat(cache.recordLookup(0, "tablf", 1, key, 7 - (1L << 32), 0)).isNull();
  }

  @Test
  void largeValuesCountByTheirSize() {
    CacheEntry<Object> first = storeAnswer("first", new byte[4500], LONG_LEASE_NANOS);
    CacheEntry<Object> second = storeAnswer("second", new byte[4500], LONG_LEASE_NANOS);
    CacheEntry<Object> oversized = storeAnswer("oversized", new byte[8192], LONG_LEASE_NANOS);
    assertThat(first.hasAnswer(0)).isFalse();
    assertThat(second.hasAnswer(0)).isTrue();
    assertThat(oversized.hasAnswer(0)).isFalse();
  }

  @Test
  void removedEntryKeepsNoValueAndAcceptsNoLateAnswer() {
    CacheEntry<Object> entry = storeAnswer("key", VALUE, LONG_LEASE_NANOS);
    cache.removeExpiredEntries(SECONDS.toNanos(1));
    cache.storeAnswer(entry, VALUE, 0, LONG_LEASE_NANOS);
    assertThat(entry.copyValue()).isNull();
    assertThat(entry.hasAnswer(0)).isFalse();
  }

  /** A client of a fleet: 250 lookups a second, of which half are for a key that lasts 3 s. */
  @Test
  void movingHotKeyRarelyReachesAServer() {
    SplittableRandom random = new SplittableRandom(1);
    int missCount = 0;
    for (long millis = 0; millis < 300_000; millis += 4) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      boolean isHot = random.nextBoolean();
      CacheEntry<Object> entry =
          recordLookup(isHot ? "hot-" + millis / 3000 : "key-" + millis, nowNanos);
      if (entry == null || !entry.hasAnswer(nowNanos)) {
        missCount += isHot ? 1 : 0;
        if (entry != null) {
          cache.storeAnswer(entry, VALUE, nowNanos, LONG_LEASE_NANOS);
        }
      }
    }
    assertThat(missCount).as("misses of 100 hot keys with 375 lookups each").isBetween(400, 520);
  }

  private CacheEntry<Object> storeAnswer(String key, byte[] value, long leaseNanos) {
    assertThat(recordLookup(key, 0)).isNull();
    CacheEntry<Object> entry = Objects.requireNonNull(recordLookup(key, 0));
    cache.storeAnswer(entry, value, 0, leaseNanos);
    return entry;
  }

  private @Nullable CacheEntry<Object> recordLookup(String key, long nowNanos) {
    byte[] bytes = key.getBytes(UTF_8);
    return cache.recordLookup(0, "table", 1, bytes, HASHER.hashKey(bytes), nowNanos);
  }
}
