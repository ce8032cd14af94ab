package io.flipstore.client.internal.retry;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.internal.balancing.Backend;
import io.flipstore.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an unanswered attempt deserves a duplicate. The more evidence there is that its
 * own server is the problem, the sooner it does. Confined to one event loop.
 *
 * <p>Evidence is that the server has lost recently or gave the last late answers, that its group
 * has gone down, or that much later lookups were answered. Without any, a hedge waits at least 16
 * ms and spends a token.
 */
final class HedgePolicy {
  enum AttemptStatus {
    ON_TIME,

    /** A duplicate would test the server, and needs a token. */
    LATE,

    /**
     * Other answers have already shown that the problem is not shared, so a duplicate may overdraw
     * the budget.
     */
    LOST
  }

  /** When all of n servers are late, this many in a row suspect one with a probability of 1/n^2. */
  private static final int SUSPICIOUS_LATE_ANSWERS = 2;

  final HedgeDelay delay;

  private final RetryBudget budget;

  /** The latest send time of an attempt that any server has answered. */
  private long lastAnsweredSendNanos;

  /** The time of the last answer that was not {@linkplain #isOvertaken overtaken}. */
  private long lastAnswerNanos;

  // The server that gave the latest late answers, and how many in a row.
  private @Nullable Backend<KeyLookup> lastLateBackend;
  private long lateAnswerCount;

  HedgePolicy(ClientSettings settings, RetryBudget budget, long nowNanos) {
    this.budget = budget;
    delay = new HedgeDelay(settings, nowNanos);
    lastAnsweredSendNanos = nowNanos;
    lastAnswerNanos = nowNanos;
  }

  void recordAnswer(Attempt attempt, long nowNanos) {
    Backend<KeyLookup> backend = attempt.window.backend;
    long latencyNanos = nowNanos - attempt.sentNanos;
    if (!isOvertaken(attempt)) {
      lastAnswerNanos = nowNanos;
    }
    if (attempt.sentNanos - lastAnsweredSendNanos > 0) {
      lastAnsweredSendNanos = attempt.sentNanos;
    }
    if (attempt.hasLost || attempt.lane == Lane.LARGE_VALUE) {
      return;
    }
    if (attempt.previous != null) {
      delay.recordDuplicateAnswer(latencyNanos);
    }
    if (latencyNanos <= delay.getNanos()) {
      backend.recordTimelyAnswer();
    } else if (attempt.isLatencySample && attempt.previous == null) {
      lateAnswerCount = backend == lastLateBackend ? lateAnswerCount + 1 : 1;
      if (lastLateBackend != null) {
        lastLateBackend.hasLastLateAnswers = false;
      }
      lastLateBackend = backend;
      if (lateAnswerCount >= SUSPICIOUS_LATE_ANSWERS) {
        backend.hasLastLateAnswers = true;
        // A suspected server must not define the normal latency.
        return;
      }
    }
    if (attempt.isLatencySample && !backend.isSheddingLoad(nowNanos)) {
      delay.recordAnswer(attempt.sentNanos, nowNanos);
    }
  }

  /** Returns the time until {@code attempt} exceeds the hedge delay of its server. */
  long getNanosUntilLate(Attempt attempt, long nowNanos) {
    return selectDelayNanos(attempt, nowNanos) - attempt.getOverdueNanos(nowNanos);
  }

  /** Returns whether an answer that was not overtaken has arrived after {@code nanos}. */
  boolean hasAnswerSince(long nanos) {
    return lastAnswerNanos - nanos > 0;
  }

  /**
   * Returns whether an attempt that was sent much later has been answered, which rules out a queue
   * that all servers share.
   */
  boolean isOvertaken(Attempt attempt) {
    return lastAnsweredSendNanos - attempt.sentNanos > attempt.lookup.request.timeoutNanos / 4;
  }

  AttemptStatus classifyAttempt(Attempt attempt, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    long waitNanos = nowNanos - lookup.firstSentNanos;
    long elapsedNanos = nowNanos - attempt.sentNanos;
    boolean isAtRisk = attempt.isAtRisk(nowNanos);
    boolean isOvertaken =
        waitNanos > lookup.request.timeoutNanos / 8
            && elapsedNanos > waitNanos / 3
            && lastAnsweredSendNanos - lookup.firstSentNanos > waitNanos / 2;
    if (attempt.isStraggler(nowNanos)
        || attempt.endpoint.group.hasFailedSince(attempt.sentNanos)
        || (isOvertaken
            && (isAtRisk || attempt.getOverdueNanos(nowNanos) > 2 * delay.getUnsuspectedNanos()))) {
      return AttemptStatus.LOST;
    }
    // While other answers arrive as late, the token that time restores would only add to their
    // queue.
    boolean shouldProbe =
        isAtRisk
            && (lastAnswerNanos - attempt.sentNanos <= 0
                || budget.hasToken(lookup.tokenCount - 1, nowNanos));
    return shouldProbe || getNanosUntilLate(attempt, nowNanos) <= 0
        ? AttemptStatus.LATE
        : AttemptStatus.ON_TIME;
  }

  private long selectDelayNanos(Attempt attempt, long nowNanos) {
    Backend<KeyLookup> backend = attempt.window.backend;
    if (!backend.isSuspected(nowNanos) || attempt.lookup.tokenCount > 0) {
      return budget.scaleDelay(delay.getUnsuspectedNanos());
    }
    if (backend.isLosing()) {
      return delay.getLosingNanos();
    }
    return backend.hasBulkLookups() ? delay.getBulkNanos() : delay.getNanos();
  }
}
