package io.flipstore.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Ejects a server that answers, but slowly or with errors. An ejection only lowers the server's
 * priority, and expires; the hedged lookups that follow are the probes that readmit or eject it.
 */
final class ServerHealth {
  static final long SLOW_EJECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  static final long MAX_EJECTION_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final long MAX_ROUTING_LAG_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final double SMOOTHING = 1.0 / 16;
  private static final double MAX_LATE_SHARE = 0.3;
  private static final double RECOVERED_LATE_SHARE = 0.05;
  private static final int MAX_CONSECUTIVE_STALLS = 3;

  private double lateShare;
  private long ejectionNanos = SLOW_EJECTION_NANOS;
  private long slowUntilNanos;
  private int consecutiveStallCount;
  private long lastStallNanos;
  private long laggingRevision;
  private long laggingSinceNanos;

  ServerHealth(long nowNanos) {
    slowUntilNanos = nowNanos;
    lastStallNanos = nowNanos;
  }

  /** Returns whether the other replicas of the same zone are preferable. */
  boolean isSlow(long nowNanos) {
    return nowNanos - slowUntilNanos < 0;
  }

  /** Returns whether even the replicas of other zones are preferable. */
  boolean isStalled(long nowNanos) {
    return consecutiveStallCount >= MAX_CONSECUTIVE_STALLS
        && nowNanos - lastStallNanos < MAX_EJECTION_NANOS;
  }

  /** Records a reply within the hedge delay. */
  void recordTimelyReply() {
    // The cutoff also keeps the average out of the slow subnormal range.
    if (lateShare > RECOVERED_LATE_SHARE) {
      lateShare -= lateShare * SMOOTHING;
    } else {
      ejectionNanos = SLOW_EJECTION_NANOS;
    }
  }

  /** Records an error reply, or a request that is unanswered after the hedge delay. */
  void recordLateReply(long nowNanos) {
    if (isSlow(nowNanos)) {
      return;
    }
    lateShare += (1 - lateShare) * SMOOTHING;
    if (lateShare > MAX_LATE_SHARE) {
      lateShare = MAX_LATE_SHARE - SMOOTHING;
      slowUntilNanos = nowNanos + ejectionNanos;
      ejectionNanos = Math.min(MAX_EJECTION_NANOS, 2 * ejectionNanos);
    }
  }

  /** Records a request that is unanswered after the failover delay. */
  void recordStall(long sentNanos, long nowNanos) {
    // One pause delays all requests in flight; they count as one stall.
    if (sentNanos - lastStallNanos >= 0) {
      consecutiveStallCount = Math.min(MAX_CONSECUTIVE_STALLS, consecutiveStallCount + 1);
      lastStallNanos = nowNanos;
    }
  }

  /** Records a reply within the failover delay. */
  void clearStalls() {
    consecutiveStallCount = 0;
  }

  /**
   * Records that the server's routing {@code revision} is below the client's, and returns whether
   * its next heartbeat is worth waiting for. It is not if the server has no routing, or has stopped
   * receiving it.
   */
  boolean recordRoutingLag(long revision, long nowNanos) {
    if (revision != laggingRevision) {
      laggingRevision = revision;
      laggingSinceNanos = nowNanos;
    }
    return revision != 0 && nowNanos - laggingSinceNanos < MAX_ROUTING_LAG_NANOS;
  }
}
