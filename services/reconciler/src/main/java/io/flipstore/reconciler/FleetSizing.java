package io.flipstore.reconciler;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The fleet that a {@link SizingInput} needs. An extrapolation from sizes and rates.
 *
 * @param minServerCounts the smallest fleet that each resource allows
 * @param minDiskBytesPerServer space for the live versions and the swap
 * @param recommendedDiskBytesPerServer space for each table's rollback version too, with headroom
 * @param worstLookupsPerSecondPerServer with one zone down and one group of each other transferring
 * @param blobStoreBytesPerSecond the blob store's output while every zone transfers at full rate
 */
public record FleetSizing(
    long serverCount,
    Map<Resource, Long> minServerCounts,
    long liveBytesPerServer,
    long minDiskBytesPerServer,
    long recommendedDiskBytesPerServer,
    long indexMemoryBytesPerServer,
    long lookupsPerSecondPerServer,
    long worstLookupsPerSecondPerServer,
    long swapBytesPerServer,
    long swapSeconds,
    long blobStoreBytesPerSecond,
    int groupsPerZone,
    long downloadBytesPerServer,
    DailyTraffic perDay) {
  /** What can limit a fleet. */
  public enum Resource {
    DISK,
    LOOKUPS,
    SWAP_DEADLINE
  }

  /** The highest ratio in docs/internals/format.md, that of incompressible 9-byte records. */
  private static final double FILE_BYTES_PER_RAW_BYTE = 1.025;

  /**
   * The measured 0.133 bit for a 50-byte record, plus 20%. The index has one entry per block, so it
   * follows the bytes.
   */
  private static final double INDEX_BYTES_PER_RAW_BYTE = 1.2 * 0.133 / 8 / 50;

  private static final double MAX_DISK_UTILIZATION = 0.85;

  /** The load of the fullest server over the mean. */
  private static final double IMBALANCE = 1.10;

  public static FleetSizing computeSizing(SizingInput input) {
    SwapSettings defaults = SwapSettings.DEFAULTS;
    Timing timing =
        new Timing(
            new SwapSettings(
                input.deadline(),
                input.groupsPerZone(),
                true,
                defaults.turnDuration(),
                defaults.heartbeatInterval(),
                defaults.serverTimeout(),
                defaults.repairGracePeriod(),
                defaults.stragglerTimeout(),
                defaults.settleTime(),
                defaults.drainTime()));
    long copyCount = (long) input.zoneCount() * input.groupsPerZone();
    double liveBytes = input.rawBytes() * FILE_BYTES_PER_RAW_BYTE * copyCount * IMBALANCE;
    double swapBytes = input.swapRawBytes() * FILE_BYTES_PER_RAW_BYTE * copyCount * IMBALANCE;
    double diskBytes = (2 * liveBytes + swapBytes) / MAX_DISK_UTILIZATION;
    double servingFraction =
        Math.max(1.0, input.zoneCount() - 1) * Math.max(1, input.groupsPerZone() - 1) / copyCount;
    double worstLookupsPerSecond = input.peakLookupsPerSecond() * IMBALANCE / servingFraction;
    double turnOverhead =
        input.groupsPerZone() == 1
            ? 0
            : (double) Timing.getTurnOverheadMillis(2 * defaults.heartbeatInterval().toMillis())
                / timing.turnMillis;
    double downloadFraction = DailyTraffic.computeDownloadFraction(input.changedFraction());
    double stagingBytesPerSecond =
        Math.min(
            (double) input.stagingBytesPerSecond(),
            input.transferBytesPerSecond() / downloadFraction);
    double swapServerSeconds =
        swapBytes / stagingBytesPerSecond * input.groupsPerZone() * (1 + turnOverhead);

    Map<Resource, Long> minCounts =
        new TreeMap<>(
            Map.of(
                Resource.DISK, roundUpToMultiple(diskBytes / input.serverDiskBytes(), copyCount),
                Resource.LOOKUPS,
                    roundUpToMultiple(
                        worstLookupsPerSecond / input.serverLookupsPerSecond(), copyCount),
                Resource.SWAP_DEADLINE,
                    roundUpToMultiple(
                        swapServerSeconds
                            * 1000
                            / timing.getTransferBudgetMillis(timing.leaseMillis),
                        copyCount)));
    long count =
        input.serverCount() != null
            ? input.serverCount().longValue()
            : Collections.max(minCounts.values());
    // Each group holds a whole copy and takes its share of lookups, so the smallest one decides.
    long effectiveCount = count < copyCount ? count : count - count % copyCount;
    double indexBytes =
        (2 * liveBytes + swapBytes) / FILE_BYTES_PER_RAW_BYTE * INDEX_BYTES_PER_RAW_BYTE;

    return new FleetSizing(
        count,
        minCounts,
        Math.round(liveBytes / effectiveCount),
        Math.round((liveBytes + swapBytes) / effectiveCount),
        Math.round(diskBytes / effectiveCount),
        Math.round(indexBytes / effectiveCount),
        Math.ceilDiv(input.peakLookupsPerSecond(), count),
        Math.round(worstLookupsPerSecond / effectiveCount),
        Math.round(swapBytes / effectiveCount),
        (long) Math.ceil(swapServerSeconds / effectiveCount),
        Math.round(
            (double) count / input.groupsPerZone() * stagingBytesPerSecond * downloadFraction),
        input.groupsPerZone(),
        Math.round(swapBytes * downloadFraction / effectiveCount),
        DailyTraffic.computeTraffic(
            input, input.rawBytes() * FILE_BYTES_PER_RAW_BYTE, liveBytes / effectiveCount));
  }

  private static long roundUpToMultiple(double count, long multiple) {
    return (long) (Math.max(1, Math.ceil(count / multiple)) * multiple);
  }
}
