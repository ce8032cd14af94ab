package io.flipstore.adminapi.status;

/**
 * The serving replicas of one version in one zone.
 *
 * @param coveredPartitionCount the partitions that have at least one serving replica in the zone
 * @param minReplicaCount the lowest number of serving replicas that any partition has in the zone
 */
public record ZoneCoverage(
    String zone,
    long version,
    int partitionCount,
    int coveredPartitionCount,
    int minReplicaCount) {}
