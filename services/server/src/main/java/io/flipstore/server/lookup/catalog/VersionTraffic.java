package io.flipstore.server.lookup.catalog;

import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The lookups of one version on this server: their rates and samples of their keys. Thread-safe.
 */
public final class VersionTraffic {
  /** A shortfall below this many expected hits is often chance. */
  private static final int MIN_EXPECTED_HIT_COUNT = 4;

  public final RateMeter cacheHits = new RateMeter();
  public final RateMeter cacheMisses = new RateMeter();

  /** The misses whose key is absent. */
  public final RateMeter absentMisses = new RateMeter();

  public final KeySampler cacheHitKeys = new KeySampler();

  private final LongAdder foundCount = new LongAdder();
  private volatile @Nullable DistinctKeySample requestedKeys = new DistinctKeySample();

  public VersionTraffic() {}

  /**
   * Returns the sample, which starts with the first lookup or, after it was discarded, now. One
   * consumer only.
   */
  public DistinctKeySample getRequestedKeys() {
    DistinctKeySample sample = requestedKeys;
    if (sample == null) {
      sample = new DistinctKeySample();
      requestedKeys = sample;
    }
    return sample;
  }

  public void discardRequestedKeys() {
    requestedKeys = null;
  }

  public long getLookupCount() {
    return cacheHits.getCount() + cacheMisses.getCount();
  }

  /** Counts traffic that has just started in full, because the canary check must wait for it. */
  public double measureLookupsPerSecond() {
    return cacheHits.measurePeakEventsPerSecond() + cacheMisses.measurePeakEventsPerSecond();
  }

  /** Returns whether lookups find their key less than half as often as in {@code baseline}. */
  public boolean hasHitRateFallen(VersionTraffic baseline) {
    double expectedCount =
        (double) baseline.foundCount.sum()
            / Math.max(1, baseline.getLookupCount())
            * getLookupCount();
    return expectedCount >= MIN_EXPECTED_HIT_COUNT && foundCount.sum() < expectedCount / 2;
  }

  public void recordAnswer(boolean isFound) {
    foundCount.add(isFound ? 1 : 0);
  }

  public void recordLookup(boolean isCached, byte[] key, int keyOffset, int keyLength) {
    (isCached ? cacheHits : cacheMisses).recordEvent();
    DistinctKeySample sample = requestedKeys;
    if (sample != null) {
      sample.offerKey(key, keyOffset, keyLength);
    }
    if (isCached) {
      cacheHitKeys.offerKey(key, keyOffset, keyLength);
    }
  }
}
