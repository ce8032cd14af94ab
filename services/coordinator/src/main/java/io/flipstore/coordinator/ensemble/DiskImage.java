package io.flipstore.coordinator.ensemble;

/** A member's whole database, as a ZooKeeper snapshot. */
@SuppressWarnings("ArrayRecordComponent") // A message that is never compared or modified.
public record DiskImage(DiskSummary summary, byte[] snapshot) {}
