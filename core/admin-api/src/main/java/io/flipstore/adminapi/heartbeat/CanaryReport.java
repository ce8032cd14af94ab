package io.flipstore.adminapi.heartbeat;

/**
 * The result of looking up a sample of the keys that clients requested from a version, both in that
 * version and in the one that it replaces. Counts run from the version's first lookup.
 *
 * @param baselineVersion the replaced version
 * @param lookupCount the lookups from which the sample was taken
 * @param keyCount the distinct sampled keys with a result in both versions, or with an error
 * @param baselineHitCount the keys that {@code baselineVersion} holds, errors excluded
 * @param hitCount the keys that the new version holds
 * @param errorCount the keys whose read from the new version failed on two replicas
 */
public record CanaryReport(
    long baselineVersion,
    long lookupCount,
    long keyCount,
    long baselineHitCount,
    long hitCount,
    long errorCount) {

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
        errorCount + other.errorCount);
  }
}
