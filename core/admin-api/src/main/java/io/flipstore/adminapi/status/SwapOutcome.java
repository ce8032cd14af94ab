package io.flipstore.adminapi.status;

/** The result of a version's swap. It changes once, from {@link #PENDING}. */
public enum SwapOutcome {
  PENDING,
  /** Every zone flipped and the older versions were retired. */
  LIVE,
  /** The version never went live and no rollback was needed or possible. */
  REJECTED,
  /** The swap failed or was cancelled, and an earlier build was published again. */
  ROLLED_BACK,
  /** A newer publish replaced it before its swap finished. */
  SUPERSEDED,
  /** Only in a {@link Replacement}: it went live, and so did a newer build since. */
  REPLACED,
  /** Only in a {@link Replacement}: it went live, and its table was dropped since. */
  DROPPED
}
