package io.flipstore.reconciler.sizing;

import static io.flipstore.reconciler.sizing.Measurements.FILE_BYTES_PER_RAW_BYTE;
import static io.flipstore.reconciler.sizing.Measurements.IMBALANCE;
import static io.flipstore.reconciler.sizing.Measurements.INDEX_BYTES_PER_RAW_BYTE;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The fleet that a {@link SizingInput} needs. An extrapolation from sizes and rates.
 *
 * @param minServerCounts the smallest fleet that each resource allows
 * @param limit what decides the largest of {@code minServerCounts}
 * @param minDiskBytesPerServer space for the live versions and the swap
 * @param recommendedDiskBytesPerServer space for each table's rollback version too, with headroom
 * @param worstLookupsPerSecondPerServer with one zone down and one group of each other transferring
 * @param writeBytesPerSecond the paced rate at which a server writes files during a swap
 * @param blobStoreBytesPerSecond the blob store's output while every zone transfers
 */
public record FleetSizing(
    long serverCount,
    Map<Resource, Long> minServerCounts,
    Limit limit,
    long liveBytesPerServer,
    long minDiskBytesPerServer,
    long recommendedDiskBytesPerServer,
    long indexMemoryBytesPerServer,
    long lookupsPerSecondPerServer,
    long worstLookupsPerSecondPerServer,
    long swapBytesPerServer,
    long swapSeconds,
    long writeBytesPerSecond,
    long blobStoreBytesPerSecond,
    int groupsPerZone,
    long downloadBytesPerServer,
    DailyTraffic perDay) {
  /** What can limit a fleet. */
  public enum Resource {
    DISK,
    LOOKUPS,
    SWAP_DEADLINE,
    DAILY_REBUILDS
  }

  private static final double MAX_DISK_UTILIZATION = 0.85;

  public static FleetSizing computeSizing(SizingInput input) {
    Workload workload = input.workload();
    TransferModel transfers = new TransferModel(input);
    long copyCount = (long) input.zoneCount() * input.groupsPerZone();
    double liveBytes = workload.rawBytes() * FILE_BYTES_PER_RAW_BYTE * copyCount * IMBALANCE;
    double swapBytes = workload.swapRawBytes() * FILE_BYTES_PER_RAW_BYTE * copyCount * IMBALANCE;
    double diskBytes = (2 * liveBytes + swapBytes) / MAX_DISK_UTILIZATION;
    double servingFraction =
        Math.max(1.0, input.zoneCount() - 1) * Math.max(1, input.groupsPerZone() - 1) / copyCount;
    double worstLookupsPerSecond = workload.peakLookupsPerSecond() * IMBALANCE / servingFraction;
    double downloadFraction = workload.computeDownloadFraction();

    Map<Resource, Double> neededCounts =
        new TreeMap<>(
            Map.of(
                Resource.DISK, diskBytes / input.server().diskBytes(),
                Resource.LOOKUPS, worstLookupsPerSecond / input.server().lookupsPerSecond(),
                Resource.SWAP_DEADLINE, swapBytes / transfers.getMaxBytesPerSwap(),
                Resource.DAILY_REBUILDS,
                    liveBytes * workload.rebuildsPerDay() / transfers.getMaxBytesPerDay()));
    Map<Resource, Long> minCounts = new TreeMap<>();
    neededCounts.forEach(
        (resource, needed) -> minCounts.put(resource, roundUpToMultiple(needed, copyCount)));
    Limit limit =
        switch (Collections.max(neededCounts.entrySet(), Map.Entry.comparingByValue()).getKey()) {
          case DISK -> Limit.DISK_SPACE;
          case LOOKUPS -> Limit.LOOKUP_RATE;
          case SWAP_DEADLINE -> transfers.getRateLimit();
          case DAILY_REBUILDS -> Limit.REBUILD_RATE;
        };
    long count =
        input.serverCount() != null
            ? input.serverCount().longValue()
            : Collections.max(minCounts.values());
    // Each group holds a whole copy and takes its share of lookups, so the smallest one decides.
    long effectiveCount = count < copyCount ? count : count - count % copyCount;
    double indexBytes =
        (2 * liveBytes + swapBytes) / FILE_BYTES_PER_RAW_BYTE * INDEX_BYTES_PER_RAW_BYTE;
    double writeBytesPerSecond = transfers.computeBytesPerSecond(swapBytes / effectiveCount);

    return new FleetSizing(
        count,
        minCounts,
        limit,
        Math.round(liveBytes / effectiveCount),
        Math.round((liveBytes + swapBytes) / effectiveCount),
        Math.round(diskBytes / effectiveCount),
        Math.round(indexBytes / effectiveCount),
        Math.ceilDiv(workload.peakLookupsPerSecond(), count),
        Math.round(worstLookupsPerSecond / effectiveCount),
        Math.round(swapBytes / effectiveCount),
        Math.round(transfers.computeSeconds(swapBytes / effectiveCount)),
        Math.round(writeBytesPerSecond),
        Math.round((double) count / input.groupsPerZone() * writeBytesPerSecond * downloadFraction),
        input.groupsPerZone(),
        Math.round(swapBytes * downloadFraction / effectiveCount),
        DailyTraffic.computeTraffic(
            input, workload.rawBytes() * FILE_BYTES_PER_RAW_BYTE, liveBytes / effectiveCount));
  }

  private static long roundUpToMultiple(double count, long multiple) {
    return (long) (Math.max(1, Math.ceil(count / multiple)) * multiple);
  }
}
