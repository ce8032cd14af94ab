package io.flipstore.reconciler;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A workload and the hardware that is to carry it.
 *
 * @param rawBytes the total length of all tables' keys and values
 * @param swapRawBytes the part of {@code rawBytes} that must be swapped within one deadline
 * @param serverLookupsPerSecond the most that one server should answer
 * @param transferBytesPerSecond the rate at which one server downloads
 * @param stagingBytesPerSecond the rate at which one server writes files, patched or downloaded
 * @param serverCount a fleet size to evaluate, or null to find the smallest that suffices
 * @param changedFraction the rows that a rebuild changes, adds or removes, from 0 to 1
 */
public record SizingInput(
    long rawBytes,
    long swapRawBytes,
    long peakLookupsPerSecond,
    int zoneCount,
    int groupsPerZone,
    long serverDiskBytes,
    long serverLookupsPerSecond,
    long transferBytesPerSecond,
    long stagingBytesPerSecond,
    Duration deadline,
    @Nullable Integer serverCount,
    double changedFraction,
    double rebuildsPerDay,
    long recordBytes) {

  public SizingInput withGroupsPerZone(int count) {
    return new SizingInput(
        rawBytes,
        swapRawBytes,
        peakLookupsPerSecond,
        zoneCount,
        count,
        serverDiskBytes,
        serverLookupsPerSecond,
        transferBytesPerSecond,
        stagingBytesPerSecond,
        deadline,
        serverCount,
        changedFraction,
        rebuildsPerDay,
        recordBytes);
  }
}
