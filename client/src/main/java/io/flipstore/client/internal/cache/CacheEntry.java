package io.flipstore.client.internal.cache;

import io.flipstore.client.internal.support.TimerQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hot key in one version of a table, with its last answer. Confined to one event loop.
 *
 * @param <L> the type of lookups
 */
public final class CacheEntry<L> extends TimerQueue.Entry {
  /** The lookup that was sent for this key, and that others may join. */
  public @Nullable L sentLookup;

  public long sentNanos;

  /** The joined lookups that were sent since the last answer, because it was late. */
  public int repeatCount;

  public final List<L> joinedLookups = new ArrayList<>(0);

  /** The lookups that this entry has answered since one was last sent. */
  public int hitCount;

  final long hash;
  final byte[] key;
  int weight;

  private final long callerId;
  private final String table;
  private final long version;
  private boolean isCacheable = true;
  private byte @Nullable [] value;
  private boolean hasAnswer;
  private long expiryNanos;

  CacheEntry(long hash, long callerId, String table, long version, byte[] key) {
    this.hash = hash;
    this.callerId = callerId;
    this.table = table;
    this.version = version;
    this.key = key;
  }

  public boolean hasAnswer(long nowNanos) {
    return hasAnswer && nowNanos - expiryNanos < 0;
  }

  /** Returns false if its last answer could not be kept. */
  public boolean isCacheable() {
    return isCacheable;
  }

  /** Returns an array that the caller owns, or null if the key is absent. */
  public byte @Nullable [] copyValue() {
    return value == null ? null : value.clone();
  }

  boolean matchesKey(long otherCallerId, String otherTable, long otherVersion, byte[] otherKey) {
    return version == otherVersion
        && Arrays.equals(key, otherKey)
        && table.equals(otherTable)
        && callerId == otherCallerId;
  }

  void setAnswer(byte @Nullable [] newValue, long newExpiryNanos) {
    value = newValue == null ? null : newValue.clone();
    expiryNanos = newExpiryNanos;
    hasAnswer = true;
    isCacheable = true;
  }

  void discardAnswer() {
    value = null;
    hasAnswer = false;
    isCacheable = false;
  }
}
