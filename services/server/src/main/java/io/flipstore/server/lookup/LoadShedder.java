package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.protocol.wire.Hello;

/**
 * Decides which queued reads of one connection have waited too long. Confined to its event loop.
 *
 * <p>A long queue alone is no overload: a large batch, a closed-loop caller or a short pause causes
 * one too, and succeeds. So nothing is refused until a lookup has waited for the client's whole
 * timeout. That starts a shedding period, in which the limit is a tenth of the timeout. The
 * alternatives and their numbers are in journal/read-path.md.
 */
final class LoadShedder {
  /** Keeps the latency below a quarter of the timeout, from which on clients send duplicates. */
  private static final int WAIT_LIMIT_DIVISOR = 10;

  /**
   * The longest shedding period, in timeouts. A closed-loop caller replaces each refused lookup, so
   * its refusals would never stop by themselves.
   */
  private static final int MAX_PERIOD_TIMEOUTS = 10;

  private long timeoutNanos;
  private long periodEndNanos = Long.MIN_VALUE;
  private long maxPeriodEndNanos;
  private long lastStartNanos;

  /** Sets the client's timeout. With {@link Hello#UNKNOWN_TIMEOUT} nothing is refused. */
  void setTimeoutMillis(int timeoutMillis) {
    timeoutNanos = MILLISECONDS.toNanos(timeoutMillis);
  }

  /** Returns whether {@code read}, which is next to start, is to be refused, and records that. */
  boolean shouldRefuseRead(DiskRead read, long nowNanos) {
    if (timeoutNanos == Hello.UNKNOWN_TIMEOUT) {
      return false;
    }
    boolean isShedding = nowNanos < periodEndNanos;
    // An out-of-line value queues twice. Its first wait may have taken all of the lower limit.
    long waitLimitNanos =
        isShedding && read.extent == null ? timeoutNanos / WAIT_LIMIT_DIVISOR : timeoutNanos;
    if (nowNanos - read.arrivalNanos < waitLimitNanos) {
      lastStartNanos = nowNanos;
      return false;
    }
    if (!isShedding) {
      if (nowNanos - lastStartNanos >= timeoutNanos / 2) {
        // The server, the disk or the client was paused, which is no evidence of overload.
        return true;
      }
      maxPeriodEndNanos = nowNanos + MAX_PERIOD_TIMEOUTS * timeoutNanos;
    }
    periodEndNanos = Math.min(nowNanos + timeoutNanos, maxPeriodEndNanos);
    return true;
  }
}
