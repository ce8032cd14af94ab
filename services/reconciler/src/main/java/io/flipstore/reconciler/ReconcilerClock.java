package io.flipstore.reconciler;

/** The reconciler's only source of time. */
public interface ReconcilerClock {
  /** Returns monotonic time from any origin. Every timeout, deadline and lease uses it. */
  long getMonotonicMillis();

  /** Returns wall-clock time, which is used only for display and for retention by age. */
  public long getEpochMillis();
}
