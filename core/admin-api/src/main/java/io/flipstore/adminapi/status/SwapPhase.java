package io.flipstore.adminapi.status;

/**
 * The names of what a swap can be waiting for. They are strings, because a reader fails on an enum
 * value that a later release adds.
 */
public final class SwapPhase {
  /** The leader is checking the build's files in the bucket. */
  public static final String CHECKS = "checks";

  /** The publish waits for space, bandwidth, another swap or its publish record. */
  public static final String ADMISSION = "admission";

  /** A zone lacks files of the version. */
  public static final String DOWNLOAD = "download";

  /** The next zone's disks are not yet known to carry the cache misses of its flip. */
  public static final String WARMING = "warming";

  /** The version's announcement or a zone's flip is on its way to the servers. */
  public static final String FLIP = "flip";

  /** A flipped zone's hit and error rates are being observed. */
  public static final String CANARY = "canary";

  /** Every zone has flipped, and the previous version is still answered. */
  public static final String DRAIN = "drain";

  private SwapPhase() {}
}
