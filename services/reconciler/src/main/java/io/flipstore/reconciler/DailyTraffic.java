package io.flipstore.reconciler;

import java.time.Duration;

/**
 * The bytes that a fleet writes and transfers in a day, without faults. An extrapolation.
 *
 * @param driveWrites {@code diskBytesPerServer} over the disk's capacity, to compare with its rated
 *     DWPD
 * @param maxCrossZoneBytes the hedges that leave their zone, if the peak rate lasts all day and
 *     uses the whole hedge budget
 */
public record DailyTraffic(
    long diskBytesPerServer,
    double driveWrites,
    long bucketUploadBytes,
    long bucketDownloadBytes,
    long maxCrossZoneBytes) {
  // A line just above the measured patch sizes of 50-byte records, from 0 to 40% changed.
  private static final double MIN_PATCH_FRACTION = 0.01;
  private static final double PATCH_BYTES_PER_CHANGED_BYTE = 0.66;

  /** The builder discards larger patches. */
  private static final double MAX_PATCH_FRACTION = 0.5;

  private static final double HEDGE_FRACTION = 0.04;

  /** The IP, TCP, TLS and frame headers of a request, its reply and one acknowledgement. */
  private static final int LOOKUP_OVERHEAD_BYTES = 250;

  static DailyTraffic computeTraffic(
      SizingInput input, double copyBytes, double liveBytesPerServer) {
    double downloadFraction = computeDownloadFraction(input.changedFraction());
    double builtBytes = copyBytes * input.rebuildsPerDay();
    double diskBytes = liveBytesPerServer * input.rebuildsPerDay();
    double hedgeCount =
        input.zoneCount() == 1
            ? 0
            : HEDGE_FRACTION * input.peakLookupsPerSecond() * Duration.ofDays(1).toSeconds();
    return new DailyTraffic(
        Math.round(diskBytes),
        diskBytes / input.serverDiskBytes(),
        Math.round(builtBytes * (downloadFraction < 1 ? 1 + downloadFraction : 1)),
        Math.round(builtBytes * downloadFraction * input.zoneCount() * input.groupsPerZone()),
        Math.round(hedgeCount * ((double) input.recordBytes() + LOOKUP_OVERHEAD_BYTES)));
  }

  /** Returns the bytes that a server downloads over the bytes that it stages. */
  static double computeDownloadFraction(double changedFraction) {
    double patchFraction = MIN_PATCH_FRACTION + PATCH_BYTES_PER_CHANGED_BYTE * changedFraction;
    return patchFraction < MAX_PATCH_FRACTION ? patchFraction : 1;
  }
}
