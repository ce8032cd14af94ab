package io.flipstore.reconciler;

import io.flipstore.adminapi.heartbeat.TransferTurnRules;

/**
 * The durations that follow from {@link SwapSettings}.
 *
 * <pre>
 * publish ... second copies abandoned ... automatic rollback ... forced flip ... expiry ... deadline
 *             expiry - 2 margins          expiry - margin        - margin / 4    98%        100%
 * </pre>
 */
public final class Timing {
  /** A monotonic time before every clock reading, far enough from overflow to subtract from. */
  public static final long DISTANT_PAST = Long.MIN_VALUE / 4;

  public static final long DISTANT_FUTURE = Long.MAX_VALUE / 4;

  private static final long MAX_MARGIN_MILLIS = 60_000;
  private static final double SAFE_BANDWIDTH_FRACTION = 0.9;

  public final long deadlineMillis;
  public final long leaseMillis;
  public final long rollbackMarginMillis;
  public final long downloadMarginMillis;
  public final long flipMarginMillis;
  public final long serverTimeoutMillis;
  public final long stragglerTimeoutMillis;
  public final long turnMillis;
  private final long heartbeatIntervalMillis;

  public Timing(SwapSettings settings) {
    deadlineMillis = settings.deadline().toMillis();
    leaseMillis = deadlineMillis - deadlineMillis / 50;
    rollbackMarginMillis = Math.min(deadlineMillis / 8, MAX_MARGIN_MILLIS);
    downloadMarginMillis = 2 * rollbackMarginMillis;
    flipMarginMillis = rollbackMarginMillis / 4;
    serverTimeoutMillis = settings.serverTimeout().toMillis();
    stragglerTimeoutMillis = settings.stragglerTimeout().toMillis();
    turnMillis = Math.min(settings.turnDuration().toMillis(), deadlineMillis / 4);
    heartbeatIntervalMillis = settings.heartbeatInterval().toMillis();
  }

  /** Returns the time per turn in which nothing is transferred: the gap and the servers' start. */
  public static long getTurnOverheadMillis(long roundTripMillis) {
    return roundTripMillis + TransferTurnRules.START_DELAY_MILLIS;
  }

  /**
   * Returns the time from half of the deadline until downloads must have ended. With turns it has
   * one turn more, because only one group has the last turn.
   */
  public long getDownloadSlackMillis(boolean usesTurns) {
    return leaseMillis - downloadMarginMillis - deadlineMillis / 2 + (usesTurns ? turnMillis : 0);
  }

  /** Returns how much of the time until an expiry may be planned for downloads. */
  public long getTransferBudgetMillis(long remainingMillis) {
    return (long) ((remainingMillis - downloadMarginMillis) * SAFE_BANDWIDTH_FRACTION);
  }

  /**
   * Returns a delay that aims at 1,000 heartbeats a second, or fewer in proportion above 60 builds.
   */
  long getHeartbeatDelayMillis(int serverCount, int buildCount, boolean isBusy) {
    return Math.clamp(
        (long) serverCount * Math.max(1, buildCount / 60),
        heartbeatIntervalMillis / (isBusy ? 10 : 2),
        heartbeatIntervalMillis);
  }
}
