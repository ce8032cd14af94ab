package io.flipstore.adminapi.heartbeat;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * The result of looking up a sample of the keys that clients requested from a version, both in that
 * version and in the one that it replaces. Counts run from the version's first lookup.
 *
 * @param baselineVersion the replaced version
 * @param lookupCount the lookups from which the sample was taken
 * @param keyCount the distinct sampled keys with a result in both versions, or with an error
 * @param baselineHitCount those of {@code keyCount} that {@code baselineVersion} holds, errors
 *     excluded
 * @param hitCount those of {@code keyCount} that the new version holds
 * @param errorCount the keys whose read from the new version failed on two replicas
 * @param deferredKeyCount the further keys with a result in the new version only, because they
 *     exceed {@link CanaryShare#remoteKeyCount()}
 * @param deferredHitCount those of {@code deferredKeyCount} that the new version holds
 * @param hasMoreKeys whether a higher {@link CanaryShare#keyCount()} would add keys, or the server
 *     is searching later lookups for rare hits
 */
public record CanaryReport(
    long baselineVersion,
    long lookupCount,
    long keyCount,
    long baselineHitCount,
    long hitCount,
    long errorCount,
    @JsonInclude(NON_DEFAULT) long deferredKeyCount,
    @JsonInclude(NON_DEFAULT) long deferredHitCount,
    @JsonInclude(NON_DEFAULT) boolean hasMoreKeys) {

  /** Creates a report that no {@link CanaryShare} has limited. */
  public CanaryReport(
      long baselineVersion,
      long lookupCount,
      long keyCount,
      long baselineHitCount,
      long hitCount,
      long errorCount) {
    this(
        baselineVersion,
        lookupCount,
        keyCount,
        baselineHitCount,
        hitCount,
        errorCount,
        0,
        0,
        false);
  }

  public static CanaryReport createEmpty(long baselineVersion) {
    return new CanaryReport(baselineVersion, 0, 0, 0, 0, 0);
  }

  public CanaryReport addCounts(CanaryReport other) {
    return new CanaryReport(
        baselineVersion,
        lookupCount + other.lookupCount,
        keyCount + other.keyCount,
        baselineHitCount + other.baselineHitCount,
        hitCount + other.hitCount,
        errorCount + other.errorCount,
        deferredKeyCount + other.deferredKeyCount,
        deferredHitCount + other.deferredHitCount,
        hasMoreKeys || other.hasMoreKeys);
  }

  public CanaryReport withLookupCount(long newLookupCount) {
    return addCounts(new CanaryReport(baselineVersion, newLookupCount - lookupCount, 0, 0, 0, 0));
  }

  /** Returns the keys with a result in the new version. */
  public long countSampledKeys() {
    return keyCount + deferredKeyCount;
  }
}
