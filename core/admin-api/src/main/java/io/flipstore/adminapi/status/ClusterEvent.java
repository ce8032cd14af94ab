package io.flipstore.adminapi.status;

/**
 * A decision or observation of the leader.
 *
 * @param sequence counts from 1, across leaders
 * @param isRecovery whether it ends a fault, as the election of a leader does
 */
public record ClusterEvent(
    long sequence, long occurredAtMillis, boolean isWarning, boolean isRecovery, String message) {}
