package io.flipstore.reconciler.membership;

/**
 * What the current leader has concluded from one server's heartbeats. Only {@link FailureDetector}
 * changes it.
 */
enum Liveness {
  /** It has just registered, and has not yet had time to acknowledge a response. */
  JOINING,

  /** Messages have passed in both directions within the server timeout. */
  LIVE,

  /** It is not live, and the cause may be the network or the leader. Every term starts here. */
  UNRESPONSIVE,

  /** It has timed out while its zone was reachable, so the cause is the server itself. */
  FAILED,

  /**
   * It has failed without announcing a shutdown, while most servers of its zone and of the cluster
   * kept reporting. Neither a rolling restart nor a mass outage leads here.
   */
  CRASHED;

  boolean canBecome(Liveness next) {
    return switch (this) {
      case JOINING, LIVE -> next == this || next == LIVE || next == UNRESPONSIVE;
      case UNRESPONSIVE, FAILED, CRASHED -> next != JOINING;
    };
  }
}
