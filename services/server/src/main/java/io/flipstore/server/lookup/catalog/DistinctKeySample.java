package io.flipstore.server.lookup.catalog;

import io.flipstore.protocol.KeyHasher;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps the offered keys with the lowest hashes. Each prefix in hash order is a uniform sample of
 * all distinct keys, however often, and in whatever order or bursts, they were offered.
 * Thread-safe.
 */
public final class DistinctKeySample {
  private static final int MAX_BYTES = 2 << 20;

  /** Each key counts as at least this long, which covers its overhead. */
  private static final int MIN_KEY_BYTES = 256;

  /** The seed is not that of the build, whose hash order is the order of the partitions. */
  private final KeyHasher hasher = new KeyHasher(ThreadLocalRandom.current().nextLong());

  private final ConcurrentSkipListMap<Long, byte[]> keysByHash = new ConcurrentSkipListMap<>();
  private final AtomicLong byteCount = new AtomicLong();

  /** The lowest hash that has been evicted. */
  private final AtomicLong hashLimit = new AtomicLong(Long.MAX_VALUE);

  public void offerKey(byte[] key, int keyOffset, int keyLength) {
    long hash = hasher.hashKey(key, keyOffset, keyLength);
    if (hash >= hashLimit.get()
        || keysByHash.containsKey(hash)
        || keysByHash.putIfAbsent(hash, Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength))
            != null) {
      return;
    }
    long bytes = byteCount.addAndGet(Math.max(MIN_KEY_BYTES, keyLength));
    for (Map.Entry<Long, byte[]> last;
        bytes > MAX_BYTES && (last = keysByHash.pollLastEntry()) != null; ) {
      hashLimit.accumulateAndGet(last.getKey(), Math::min);
      bytes = byteCount.addAndGet(-Math.max(MIN_KEY_BYTES, last.getValue().length));
    }
  }

  /** Returns a live view in ascending order of the hashes. */
  public Map<Long, byte[]> getKeysByHash() {
    return Collections.unmodifiableMap(keysByHash);
  }
}
