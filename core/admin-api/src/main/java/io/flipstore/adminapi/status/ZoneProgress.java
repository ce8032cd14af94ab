package io.flipstore.adminapi.status;

/**
 * The progress of one version in one zone. Bytes are summed over the zone's replica groups.
 *
 * @param coveredPartitionCount the partitions that have at least one serving replica in the zone
 * @param isProgressUnknown whether a new leader still waits for reports from the zone
 */
public record ZoneProgress(
    String zone,
    boolean isActive,
    long downloadedBytes,
    long totalBytes,
    int coveredPartitionCount,
    boolean isProgressUnknown) {}
