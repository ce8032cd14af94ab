package io.flipstore.simulation;

/** The properties that every simulated run must have. */
enum Invariant {
  /** Each answer comes from the one complete build that its version number names. */
  P1_ONE_PUBLISHED_BUILD,
  /** No client is given a lower version after a higher one. */
  P2_MONOTONIC_VERSIONS,
  /** No server would answer from a version once the deadline of a newer one has passed. */
  P3_DEADLINE,
  /** No decision of the coordinator takes a zone's last serving replica of a partition. */
  P4_ZONE_COVERAGE,
  /** The tables of a dataset flip together, and equal version numbers name matching builds. */
  DATASET_CONSISTENCY,
  /** At most one process holds a server identity. */
  UNIQUE_IDENTITY,
  /** Once faults stop, pending swaps finish, replicas are restored and new publishes go live. */
  LIVENESS;

  AssertionError createViolation(String detail) {
    return new AssertionError(name() + ": " + detail);
  }
}
