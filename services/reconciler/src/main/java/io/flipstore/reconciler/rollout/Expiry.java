package io.flipstore.reconciler.rollout;

import io.flipstore.reconciler.Timing;

/**
 * When the leases on a version must end because a newer version was published.
 *
 * <p>The leader that commits the newer publish knows this time exactly. A later leader cannot tell
 * how long ago that was, so it starts with no right to grant a lease and learns one from the leases
 * that servers still hold: none of those outlasts the true expiry.
 */
public final class Expiry {
  private long safeMillis = Timing.DISTANT_FUTURE;
  private long latestMillis = Timing.DISTANT_FUTURE;
  private long reportedMillis = Timing.DISTANT_PAST;
  private boolean isInherited;
  private boolean hasLeaderEstimate;

  boolean isInherited() {
    return isInherited;
  }

  /** Returns a time that is certainly not after the true expiry. No lease may outlast it. */
  long getSafeMillis() {
    return safeMillis;
  }

  /** Returns the best estimate of the true expiry. */
  long getEstimatedMillis() {
    return hasLeaderEstimate ? Math.clamp(reportedMillis, safeMillis, latestMillis) : latestMillis;
  }

  /** Records that this leader committed a newer publish. */
  void limitTo(long expiryMillis) {
    safeMillis = Math.min(safeMillis, expiryMillis);
    latestMillis = Math.min(latestMillis, expiryMillis);
  }

  /** Undoes {@link #limitTo} for a version that turned out to have no successor. */
  void removeLimit() {
    safeMillis = Timing.DISTANT_FUTURE;
    latestMillis = Timing.DISTANT_FUTURE;
  }

  /** Records that an earlier leader committed a newer publish. */
  void markInherited(long latestPossibleMillis) {
    isInherited = true;
    safeMillis = Timing.DISTANT_PAST;
    latestMillis = latestPossibleMillis;
  }

  /** Records that some server holds a lease until at least {@code leaseEndMillis}. */
  public void addWitness(long leaseEndMillis) {
    if (isInherited) {
      safeMillis = Math.clamp(leaseEndMillis, safeMillis, latestMillis);
    }
  }

  /**
   * Records a server's report that the expiry is at about {@code endMillis} or later.
   *
   * @param isFromLeader whether it is an earlier leader's estimate, and not only the end of a lease
   */
  public void addEstimate(long endMillis, boolean isFromLeader) {
    if (isInherited) {
      hasLeaderEstimate |= isFromLeader;
      reportedMillis = Math.max(reportedMillis, endMillis);
    }
  }
}
