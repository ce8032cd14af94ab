package io.flipstore.adminapi.heartbeat;

/**
 * One server's part of the sample for a version's canary check.
 *
 * @param keyCount how many of the requested keys to look up in the new version
 * @param remoteKeyCount how many of those to look up in the replaced version on other servers
 */
public record CanaryShare(int keyCount, int remoteKeyCount) {
  public static final CanaryShare NONE = new CanaryShare(0, 0);

  /** What a leader of release 0.4.0 expects. */
  public static final CanaryShare UNLIMITED = new CanaryShare(Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** Returns the higher of each count. */
  public CanaryShare mergeShare(CanaryShare other) {
    return new CanaryShare(
        Math.max(keyCount, other.keyCount), Math.max(remoteKeyCount, other.remoteKeyCount));
  }
}
