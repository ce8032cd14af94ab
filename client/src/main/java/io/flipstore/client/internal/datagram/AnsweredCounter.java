package io.flipstore.client.internal.datagram;

import io.flipstore.protocol.wire.Frames;

/**
 * The highest counter that had been answered a short while ago. A server that has received an
 * earlier request has had the time since then to answer or acknowledge it.
 */
final class AnsweredCounter {
  /** The counter lags by one to two such delays. */
  private static final long DELAY_NANOS = Frames.PENDING_DELAY_NANOS + 10_000_000;

  private long settledCounter;
  private long candidateCounter;
  private long candidateNanos;
  private long highestCounter;
  private long highestNanos;

  void recordAnswer(long counter, long nowNanos) {
    settleCandidate(nowNanos);
    if (counter > highestCounter) {
      highestCounter = counter;
      highestNanos = nowNanos;
      settleCandidate(nowNanos);
    }
  }

  /** Tests the counter as of the last answer, since a server may have been paused after it. */
  boolean wasAboveAtLastAnswer(long counter) {
    return settledCounter > counter;
  }

  boolean isAbove(long counter, long nowNanos) {
    settleCandidate(nowNanos);
    return settledCounter > counter;
  }

  private void settleCandidate(long nowNanos) {
    while (settledCounter < highestCounter) {
      if (candidateCounter == settledCounter) {
        candidateCounter = highestCounter;
        candidateNanos = highestNanos;
      }
      if (nowNanos - candidateNanos < DELAY_NANOS) {
        return;
      }
      settledCounter = candidateCounter;
    }
  }
}
