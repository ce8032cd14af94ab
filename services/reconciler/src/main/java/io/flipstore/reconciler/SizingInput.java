package io.flipstore.reconciler;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A workload and the hardware that is to carry it.
 *
 * @param rawBytes the total length of all tables' keys and values
 * @param swapRawBytes the part of {@code rawBytes} that must be swapped within one deadline
 * @param serverLookupsPerSecond the most that one server should answer
 * @param serverCount a fleet size to evaluate, or null to find the smallest that suffices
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
    Duration deadline,
    @Nullable Integer serverCount) {}
