package io.flipstore.promisecheck.cluster;

import java.time.Duration;
import java.util.List;

/** The size and settings of a cluster with zones a, b and c. */
public record ClusterShape(
    int groupsPerZone,
    int serversPerGroup,
    int coordinatorCount,
    List<String> gatewayZones,
    Duration swapDeadline,
    boolean hasTls,
    List<String> settings) {
  public static final List<String> ZONES = List.of("a", "b", "c");

  public int getNodeCount() {
    return ZONES.size() * groupsPerZone * serversPerGroup
        + coordinatorCount
        + gatewayZones.size()
        + 1;
  }
}
