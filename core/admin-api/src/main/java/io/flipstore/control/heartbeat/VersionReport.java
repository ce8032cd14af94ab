package io.flipstore.control.heartbeat;

import org.jspecify.annotations.Nullable;

/**
 * A version that a server would answer now, from its ready partitions. Counts run from process
 * start. The two remaining times are as of sending, and are witnesses for a new leader.
 *
 * @param deadlineRemainingMillis what is left of the last {@link Lease#deadlineRemainingMillis()}
 * @param hitCount lookups answered with a value
 * @param missCount lookups answered with "absent"
 * @param errorCount lookups whose read or checksum failed
 */
public record VersionReport(
    String table,
    long version,
    long leaseRemainingMillis,
    @Nullable Long deadlineRemainingMillis,
    long hitCount,
    long missCount,
    long errorCount) {}
