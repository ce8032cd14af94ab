package io.flipstore.reconciler;

/**
 * When the leases on a version must end because a newer version was published.
 *
 * <p>The leader that commits the newer publish knows this time exactly. A later leader cannot tell
 * how long ago that was, so it starts with no right to grant a lease and learns one from the leases
 * that servers still hold: none of those outlasts the true expiry.
 */
final class Expiry {
  private long safeMillis = Timing.DISTANT_FUTURE;
  private long latestMillis = Timing.DISTANT_FUTURE;
  private long reportedMillis = Timing.DISTANT_PAST;
  private boolean isInherited;

  /** Returns a time that is certainly not after the true expiry. No lease may outlast it. */
  long getSafeMillis() {
    return safeMillis;
  }

  /** Returns the best estimate of the true expiry. */
  long getEstimatedMillis() {
    return reportedMillis == Timing.DISTANT_PAST
        ? latestMillis
        : Math.clamp(reportedMillis, safeMillis, latestMillis);
  }

  /** Records that this leader committed a newer publish. */
  void limitTo(long expiryMillis) {
    safeMillis = Math.min(safeMillis, expiryMillis);
    latestMillis = Math.min(latestMillis, expiryMillis);
  }

  /** Records that an earlier leader committed a newer publish. */
  void markInherited(long latestPossibleMillis) {
    isInherited = true;
    safeMillis = Timing.DISTANT_PAST;
    latestMillis = latestPossibleMillis;
  }

  /** Records that some server holds a lease until at least {@code leaseEndMillis}. */
  void addWitness(long leaseEndMillis) {
    if (isInherited) {
      safeMillis = Math.clamp(leaseEndMillis, safeMillis, latestMillis);
    }
  }

  /** Records the end of a lease that an earlier leader granted knowing of the newer publish. */
  void addEstimate(long leaseEndMillis) {
    if (isInherited) {
      reportedMillis = Math.max(reportedMillis, leaseEndMillis);
    }
  }
}
