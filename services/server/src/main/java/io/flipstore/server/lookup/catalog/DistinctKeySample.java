package io.flipstore.server.lookup.catalog;

import static java.util.Objects.requireNonNull;

import io.flipstore.protocol.KeyHasher;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives each lookup a random rank, and keeps each key once, at its lowest rank. Each prefix in that
 * order has the keys of a uniform sample of all lookups, in whatever order or bursts they came.
 * Thread-safe.
 */
public final class DistinctKeySample {
  private static final int MAX_BYTES = 2 << 20;

  /** Each key counts as at least this long, which covers its overhead. */
  private static final int MIN_KEY_BYTES = 256;

  private static final KeyHasher HASHER = new KeyHasher(0);

  public static final class SampledKey {
    public final long hash;
    public final byte[] bytes;

    private SampledKey(long hash, byte[] bytes) {
      this.hash = hash;
      this.bytes = bytes;
    }
  }

  private final Map<Long, Long> ranksByHash = new ConcurrentHashMap<>();
  private final ConcurrentSkipListMap<Long, SampledKey> keysByRank = new ConcurrentSkipListMap<>();
  private long byteCount;

  /** The lowest rank that has been evicted. */
  private volatile long rankLimit = Long.MAX_VALUE;

  public void offerKey(byte[] key, int keyOffset, int keyLength) {
    long rank = ThreadLocalRandom.current().nextLong();
    if (rank < rankLimit) {
      long hash = HASHER.hashKey(key, keyOffset, keyLength);
      if (isLowestRank(rank, hash)) {
        addKey(
            rank, new SampledKey(hash, Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength)));
      }
    }
  }

  /** Returns a live view in ascending order of the ranks. An iterator can return a key twice. */
  public Collection<SampledKey> getKeys() {
    return Collections.unmodifiableCollection(keysByRank.values());
  }

  /** Returns whether more keys were offered than fit. */
  public boolean hasEvictedKeys() {
    return rankLimit != Long.MAX_VALUE;
  }

  /** Starts a sample of the later lookups. */
  public synchronized void clear() {
    ranksByHash.clear();
    keysByRank.clear();
    byteCount = 0;
    rankLimit = Long.MAX_VALUE;
  }

  private boolean isLowestRank(long rank, long hash) {
    Long previousRank = ranksByHash.get(hash);
    return previousRank == null || rank < previousRank;
  }

  private synchronized void addKey(long rank, SampledKey key) {
    if (!isLowestRank(rank, key.hash) || keysByRank.putIfAbsent(rank, key) != null) {
      return;
    }
    byteCount += Math.max(MIN_KEY_BYTES, key.bytes.length);
    Long previousRank = ranksByHash.put(key.hash, rank);
    if (previousRank != null) {
      removeKey(previousRank);
    }
    while (byteCount > MAX_BYTES) {
      long lastRank = keysByRank.lastKey();
      ranksByHash.remove(removeKey(lastRank).hash);
      rankLimit = Math.min(rankLimit, lastRank);
    }
  }

  private SampledKey removeKey(long rank) {
    SampledKey key = requireNonNull(keysByRank.remove(rank));
    byteCount -= Math.max(MIN_KEY_BYTES, key.bytes.length);
    return key;
  }
}
