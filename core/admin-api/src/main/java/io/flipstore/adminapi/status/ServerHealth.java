package io.flipstore.adminapi.status;

/** The state of a server, as shown to operators. */
public enum ServerHealth {
  SERVING,
  /** Its partitions are being copied to other servers. */
  DRAINING,
  /** No zone depends on it any more: it can be stopped or decommissioned. */
  DRAINED,
  /** The process is shutting down. */
  STOPPING,
  /** Its heartbeats have stopped. */
  UNAVAILABLE,
  /** Unavailable for longer than the repair grace period, so its partitions are reassigned. */
  LOST
}
