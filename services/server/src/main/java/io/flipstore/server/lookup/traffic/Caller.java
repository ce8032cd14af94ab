package io.flipstore.server.lookup.traffic;

import io.flipstore.runtime.auth.TokenLimits;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The holders of one token name, with their limits and lookups on this server. Thread-safe. */
public final class Caller {
  public final String name;
  final LongAdder keyCount = new LongAdder();
  final LongAdder refusedCount = new LongAdder();

  // The counts at the previous report. Owned by TrafficAccounts.
  long reportedKeyCount;
  long reportedRefusedCount;

  private volatile boolean isBatch;
  private volatile @Nullable RateQuota quota;
  private volatile String rateError = "";

  Caller(String name) {
    this.name = name;
  }

  public boolean isBatch() {
    return isBatch;
  }

  /** Returns false, and counts a refusal, if the caller has used its share of this second. */
  public boolean tryAcquireKey(long nowNanos) {
    RateQuota current = quota;
    if (current == null || current.tryAcquireKey(nowNanos)) {
      return true;
    }
    refusedCount.increment();
    return false;
  }

  /** Returns the quota of a lookup that the client must repeat on a connection. */
  public void releaseKey() {
    RateQuota current = quota;
    if (current != null) {
      current.releaseKey();
    }
  }

  /** Returns the message of a refusal, which names the limit. */
  public String getRateError() {
    return rateError;
  }

  /** Returns 0 if it has no rate. */
  long getMaxKeysPerSecond() {
    RateQuota current = quota;
    return current == null ? 0 : current.maxKeysPerSecond;
  }

  void setShare(@Nullable Double keysPerSecond) {
    RateQuota current = quota;
    if (current != null) {
      current.setShare(keysPerSecond);
    }
  }

  void setLimits(TokenLimits limits) {
    isBatch = limits.isBatch();
    Long rate = limits.maxKeysPerSecond();
    if (rate == null) {
      quota = null;
    } else if (rate != getMaxKeysPerSecond()) {
      rateError =
          "Token '%s' is over its rate limit of %s keys per second (max_keys_per_second)"
              .formatted(name, rate);
      quota = new RateQuota(rate, System::currentTimeMillis);
    }
  }
}
