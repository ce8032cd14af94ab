package io.flipstore.reconciler.membership;

/** How far a server has given up its partitions. Only {@link ServerOperations} changes it. */
enum DrainState {
  NOT_DRAINING,
  DRAINING,

  /** Its partitions have all been moved or are served by another group. */
  DRAINED
}
