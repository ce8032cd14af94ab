package io.flipstore.server.lookup.catalog;

import org.jspecify.annotations.Nullable;

/**
 * The lookups of one version on this server: their rates and samples of their keys. Thread-safe.
 */
public final class VersionTraffic {
  public final RateMeter cacheHits = new RateMeter();
  public final RateMeter cacheMisses = new RateMeter();

  /** The misses whose key is absent. */
  public final RateMeter absentMisses = new RateMeter();

  public final KeySampler cacheHitKeys = new KeySampler();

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
