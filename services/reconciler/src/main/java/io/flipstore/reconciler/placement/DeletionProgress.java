package io.flipstore.reconciler.placement;

import io.flipstore.adminapi.heartbeat.TransferTurnRules;
import io.flipstore.reconciler.Timing;

/**
 * Tracks the unassigned files on one server's disk. Deleting them slows reads, so it takes turns.
 */
public final class DeletionProgress {
  /** Files that cannot be deleted must not keep clients away from a group for longer than this. */
  private static final long PROGRESS_TIMEOUT_MILLIS = 90_000;

  private long surplusBytes;
  private long lastChangeMillis = Timing.DISTANT_PAST;
  private boolean needsTurn;

  public void recordReport(long newSurplusBytes, long nowMillis) {
    if (Math.abs(newSurplusBytes - surplusBytes) > TransferTurnRules.SMALL_WORK_BYTES) {
      surplusBytes = newSurplusBytes;
      lastChangeMillis = nowMillis;
    }
    needsTurn =
        newSurplusBytes > TransferTurnRules.SMALL_WORK_BYTES
            && nowMillis - lastChangeMillis < PROGRESS_TIMEOUT_MILLIS;
  }

  public boolean needsTurn() {
    return needsTurn;
  }
}
