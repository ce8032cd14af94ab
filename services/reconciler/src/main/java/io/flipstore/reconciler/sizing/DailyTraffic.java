package io.flipstore.reconciler.sizing;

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

  static DailyTraffic computeTraffic(
      SizingInput input, double copyBytes, double liveBytesPerServer) {
    Workload workload = input.workload();
    double downloadFraction = workload.computeDownloadFraction();
    double builtBytes = copyBytes * workload.rebuildsPerDay();
    double diskBytes = liveBytesPerServer * workload.rebuildsPerDay();
    double hedgeCount =
        input.zoneCount() == 1
            ? 0
            : Measurements.HEDGE_FRACTION
                * workload.peakLookupsPerSecond()
                * Duration.ofDays(1).toSeconds();
    return new DailyTraffic(
        Math.round(diskBytes),
        diskBytes / input.server().diskBytes(),
        Math.round(builtBytes * (downloadFraction < 1 ? 1 + downloadFraction : 1)),
        Math.round(builtBytes * downloadFraction * input.zoneCount() * input.groupsPerZone()),
        Math.round(
            hedgeCount * ((double) workload.recordBytes() + Measurements.LOOKUP_OVERHEAD_BYTES)));
  }
}
