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
  /** A command takes effect at most once, and not after it has returned. */
  NO_LATE_EFFECT,
  /** An idempotency key names one version for publishes, and another for rollbacks. */
  KEY_IDENTITY,
  /** An automatic rollback skips only rolled-back versions, and no zone flips to one of those. */
  ROLLBACK_TARGET,
  /** A rollback without a target serves only builds that were live, checked or named before. */
  DEFAULT_TARGET_WAS_LIVE,
  /** A pending version whose failing canary results have reached the leader is rolled back. */
  CANARY_EVALUATED,
  /** A saved version is rolled back only if it is bad or out of time, or else is retried. */
  SAVED_VERSION_KEPT,
  /** A zone becomes active only with its files, never fills again, and leaves without leases. */
  ZONE_LIFE_CYCLE,
  /** Only a restore can lose a raise of the feature level, and no older server gets a lease. */
  FEATURE_LEVEL,
  /**
   * An acknowledged key stays on its table's list. Once the wait has succeeded, no server would
   * answer with it.
   */
  SUPPRESSED_KEY_ABSENT,

  /** At most one process holds a server identity. */
  UNIQUE_IDENTITY,
  /** Once faults stop, pending swaps finish, replicas are restored and new publishes go live. */
  LIVENESS;

  AssertionError createViolation(String detail) {
    return new AssertionError(name() + ": " + detail);
  }
}
