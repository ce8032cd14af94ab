package io.flipstore.client.internal.cache;

import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.protocol.wire.AnswerDetails;
import io.netty.util.collection.LongObjectHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The hot keys of one event loop, and their answers. Confined to that loop.
 *
 * <p>A key is hot if it recurs before another key has overwritten its fingerprint, so within about
 * 2,000 lookups. That is a share of the client's traffic and not a rate, so a fleet of many slow
 * clients finds the same keys as one of a few fast ones. Any other key costs one array store.
 *
 * <p>A full cache evicts its oldest entry. A key that is still hot returns at once, and so costs
 * the servers two lookups for each turnover of the whole cache. See journal/client-cache.md.
 *
 * @param <L> the type of lookups
 */
public final class AnswerCache<L> {
  /** An entry counts once toward the capacity for each started unit of its key and value. */
  private static final int WEIGHT_UNIT_BYTES = 1024;

  private static final int FINGERPRINT_INDEX_BITS = 11;

  // An answer lasts for a random share of the permitted time. Clients that met a key at the same
  // moment therefore do not refresh it together. The rest of the time covers clock drift.
  private static final double MIN_LIFETIME_SHARE = 0.75;
  private static final double MAX_LIFETIME_SHARE = 0.99;

  private final int capacity;
  private final int[] fingerprints = new int[1 << FINGERPRINT_INDEX_BITS];
  private final LongObjectHashMap<CacheEntry<L>> entries = new LongObjectHashMap<>();
  private final TimerQueue<CacheEntry<L>> entriesByAge = new TimerQueue<>();

  /** Random, so that keys collide neither in all clients nor by a caller's choice. */
  private final long hashMultiplier = ThreadLocalRandom.current().nextLong() | 1;

  private long totalWeight;

  /** Creates a cache for {@code capacity} entries of up to 1 KiB, or for fewer larger ones. */
  public AnswerCache(int capacity) {
    this.capacity = capacity;
  }

  /**
   * Records a lookup, and returns the entry of its key, or null if the key is not hot.
   *
   * @param callerId that of a proxy's caller. Callers share no entry, so none learns another's keys
   * @param key is retained, and must not be modified
   */
  public @Nullable CacheEntry<L> recordLookup(
      long callerId, String table, long version, byte[] key, long keyHash, long nowNanos) {
    long hash =
        (keyHash + callerId + ((long) table.hashCode() << Integer.SIZE) + version) * hashMultiplier;
    CacheEntry<L> entry = entries.isEmpty() ? null : entries.get(hash);
    if (entry != null) {
      return entry.matchesKey(callerId, table, version, key) ? entry : null;
    }
    int index = (int) (hash >>> (Long.SIZE - FINGERPRINT_INDEX_BITS));
    int fingerprint = (int) (hash >>> (Integer.SIZE - FINGERPRINT_INDEX_BITS));
    if (fingerprints[index] != fingerprint) {
      fingerprints[index] = fingerprint;
      return null;
    }
    entry = new CacheEntry<>(hash, callerId, table, version, key);
    entries.put(hash, entry);
    updateEntry(entry, computeWeight(key.length), nowNanos);
    return entry;
  }

  /**
   * Keeps a copy of a server's answer, unless {@code entry} was evicted meanwhile.
   *
   * @param value null if the key is absent
   * @param sentNanos a time no later than the lookup's first transmission to that server
   * @param leaseNanos the remaining lease in the reply, or 0 if it had none
   */
  public void storeAnswer(
      CacheEntry<L> entry, byte @Nullable [] value, long sentNanos, long leaseNanos) {
    if (!entry.isQueued()) {
      return;
    }
    int weight = computeWeight(entry.key.length + (value == null ? 0 : value.length));
    if (leaseNanos == 0 || weight > capacity) {
      entry.discardAnswer();
      weight = computeWeight(entry.key.length);
    } else {
      double share = ThreadLocalRandom.current().nextDouble(MIN_LIFETIME_SHARE, MAX_LIFETIME_SHARE);
      long permittedNanos = Math.min(leaseNanos, AnswerDetails.MAX_REUSE_NANOS);
      entry.setAnswer(value, sentNanos + (long) (share * (double) permittedNanos));
    }
    updateEntry(entry, weight, sentNanos);
  }

  /** Frees the keys and values that no lookup has renewed for a second. */
  public void removeExpiredEntries(long nowNanos) {
    for (CacheEntry<L> entry;
        (entry = entriesByAge.pollExpired(AnswerDetails.MAX_REUSE_NANOS, nowNanos)) != null; ) {
      removeEntry(entry);
    }
  }

  public void removeAllEntries() {
    evictEntries(0);
  }

  private void updateEntry(CacheEntry<L> entry, int weight, long startNanos) {
    totalWeight += weight - entry.weight;
    entry.weight = weight;
    entriesByAge.startTimer(entry, startNanos);
    evictEntries(capacity);
  }

  private void evictEntries(int maxWeight) {
    for (CacheEntry<L> entry;
        totalWeight > maxWeight && (entry = entriesByAge.peekOldest()) != null; ) {
      removeEntry(entry);
    }
  }

  private void removeEntry(CacheEntry<L> entry) {
    entry.cancelTimer();
    entry.discardAnswer();
    entries.remove(entry.hash);
    totalWeight -= entry.weight;
  }

  private static int computeWeight(int byteCount) {
    return 1 + Math.max(0, byteCount - 1) / WEIGHT_UNIT_BYTES;
  }
}
