package io.flipstore.coordinator.gate;

import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.runtime.CoordinatorAddress;

/**
 * One coordinator's answer to the start gate of another.
 *
 * @param isLeader whether it committed a write after the request arrived and before it read its
 *     disk
 */
public record MemberReport(CoordinatorAddress member, boolean isLeader, DiskSummary disk) {}
