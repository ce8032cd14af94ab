package io.flipstore.reconciler.sizing;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A workload and the fleet that is to carry it.
 *
 * @param serverCount a fleet size to evaluate, or null to find the smallest that suffices
 */
public record SizingInput(
    Workload workload,
    ServerCapacity server,
    int zoneCount,
    int groupsPerZone,
    Duration deadline,
    @Nullable Integer serverCount) {

  public SizingInput withGroupsPerZone(int count) {
    return new SizingInput(workload, server, zoneCount, count, deadline, serverCount);
  }
}
