package io.flipstore.coordinator.gate;

import org.jspecify.annotations.Nullable;

/**
 * What the bucket and the servers know of the coordinators' committed state.
 *
 * @param zxid the highest transaction id that the bucket has recorded
 * @param revision the highest routing revision that an answering server has seen
 * @param gap why the report may miss something; null if the bucket and most servers answered
 */
record WitnessReport(long zxid, long revision, @Nullable String gap) {}
