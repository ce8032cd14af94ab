package io.flipstore.adminapi.heartbeat;

/** The parameters of transfer turns on which the leader and the servers must agree. */
public final class TransferTurnRules {
  /** The time for clients to learn of a new turn and move their lookups to the other group. */
  public static final long START_DELAY_MILLIS = 500;

  /** Work of at most this size is too short to show in the latency tail, and needs no turn. */
  public static final long SMALL_WORK_BYTES = 4 << 20;

  private TransferTurnRules() {}
}
