package io.flipstore.server.lookup.catalog;

/**
 * The lookups of one version on this server: their rates and samples of their keys. Thread-safe.
 */
public final class VersionTraffic {
  public final RateMeter cacheHits = new RateMeter();
  public final RateMeter cacheMisses = new RateMeter();
  public final KeySampler requestedKeys = new KeySampler();
  public final KeySampler cacheHitKeys = new KeySampler();

  public VersionTraffic() {}

  public long getLookupCount() {
    return cacheHits.getCount() + cacheMisses.getCount();
  }

  public double measureLookupsPerSecond() {
    return cacheHits.measureEventsPerSecond() + cacheMisses.measureEventsPerSecond();
  }

  public void recordLookup(boolean isCached, byte[] key, int keyOffset, int keyLength) {
    (isCached ? cacheHits : cacheMisses).recordEvent();
    requestedKeys.offerKey(key, keyOffset, keyLength);
    if (isCached) {
      cacheHitKeys.offerKey(key, keyOffset, keyLength);
    }
  }
}
