package io.flipstore.server.lookup.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The lookups of one version on this server: their rates and a sample of their keys. Thread-safe.
 */
public final class VersionTraffic {
  public final RateMeter cacheHits = new RateMeter();
  final RateMeter cacheMisses = new RateMeter();
  private final AtomicInteger remainingSampleCount = new AtomicInteger();
  private final Queue<byte[]> sampledKeys = new ConcurrentLinkedQueue<>();

  public VersionTraffic() {}

  public long getLookupCount() {
    return cacheHits.getCount() + cacheMisses.getCount();
  }

  public double measureLookupsPerSecond() {
    return cacheHits.measureEventsPerSecond() + cacheMisses.measureEventsPerSecond();
  }

  /** Returns the share of the recent lookups that the record cache answered. */
  public double measureCacheHitShare() {
    return cacheHits.measureEventsPerSecond() / Math.max(1, measureLookupsPerSecond());
  }

  /** Returns the keys sampled since the last call, and samples the next {@code nextKeyCount}. */
  public List<byte[]> takeSample(int nextKeyCount) {
    List<byte[]> keys = new ArrayList<>();
    for (byte[] key; (key = sampledKeys.poll()) != null; ) {
      keys.add(key);
    }
    remainingSampleCount.set(nextKeyCount);
    return keys;
  }

  public void recordLookup(boolean isCached, byte[] key, int keyOffset, int keyLength) {
    (isCached ? cacheHits : cacheMisses).recordEvent();
    if (remainingSampleCount.get() > 0 && remainingSampleCount.getAndDecrement() > 0) {
      sampledKeys.add(Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength));
    }
  }
}
