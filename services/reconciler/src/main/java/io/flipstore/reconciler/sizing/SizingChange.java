package io.flipstore.reconciler.sizing;

/** A change to the workload or to the hardware that may make a fleet smaller. */
public enum SizingChange {
  /** A rebuild changes {@link #PATCHED_PERCENT} of the rows, so that servers download patches. */
  PATCHES,
  STAGE,
  HALF_SWAP_BYTES,
  DOUBLE_WRITE_RATE,
  DOUBLE_DOWNLOAD_RATE,
  DOUBLE_DISK_SPACE,
  DOUBLE_LOOKUP_RATE;

  public static final int PATCHED_PERCENT = 8;

  /** Returns false if {@code workload} already has this change. */
  public boolean isApplicable(Workload workload) {
    return switch (this) {
      case PATCHES -> workload.changedFraction() > PATCHED_PERCENT / 100.0;
      case STAGE -> !workload.isStaged();
      default -> true;
    };
  }

  /** Returns the input for the smallest fleet with this change. */
  public SizingInput applyTo(SizingInput input) {
    Workload workload = input.workload();
    ServerCapacity server = input.server();
    return new SizingInput(
        workload.withSwap(
            Math.ceilDiv(workload.swapRawBytes(), this == HALF_SWAP_BYTES ? 2 : 1),
            this == PATCHES ? PATCHED_PERCENT / 100.0 : workload.changedFraction(),
            this == STAGE || workload.isStaged()),
        new ServerCapacity(
            doubleValueFor(DOUBLE_DISK_SPACE, server.diskBytes()),
            doubleValueFor(DOUBLE_LOOKUP_RATE, server.lookupsPerSecond()),
            doubleValueFor(DOUBLE_DOWNLOAD_RATE, server.downloadBytesPerSecond()),
            doubleValueFor(DOUBLE_WRITE_RATE, server.writeBytesPerSecond()),
            server.baseDownloadBytesPerSecond(),
            server.baseWriteBytesPerSecond()),
        input.zoneCount(),
        input.groupsPerZone(),
        input.deadline(),
        null);
  }

  private long doubleValueFor(SizingChange change, long value) {
    return this == change ? Math.round(2.0 * value) : value;
  }
}
