package io.flipstore.coordinator.gate;

import org.jspecify.annotations.Nullable;

/**
 * What the bucket and the servers know of the coordinators' committed state.
 *
 * @param zxid the highest transaction id that the bucket has recorded
 * @param revision the highest routing revision that an answering server has seen
 * @param waitReason set while most servers have not answered, the bucket may still answer, or the
 *     bucket belongs to another cluster
 * @param bucketFailure why {@code zxid} is unknown; null if the bucket answered
 * @param hasMissingServers whether an available server has not answered. It may know a later epoch
 */
record WitnessReport(
    long zxid,
    long revision,
    @Nullable String waitReason,
    @Nullable String bucketFailure,
    boolean hasMissingServers) {}
