package io.flipstore.adminapi.status;

/**
 * A decision or observation of the leader.
 *
 * @param sequence counts from 1, across leaders
 */
public record ClusterEvent(
    long sequence, long occurredAtMillis, boolean isWarning, String message) {}
