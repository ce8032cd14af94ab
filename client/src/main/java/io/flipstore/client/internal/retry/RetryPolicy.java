package io.flipstore.client.internal.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.internal.balancing.Backend;
import io.flipstore.client.internal.routing.TableView;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Decides when a late or refused lookup is sent to another replica, and learns from the end of
 * every attempt. Confined to one event loop.
 *
 * <p>A lookup may overdraw the budget if it would fail an almost complete batch, or if it was
 * refused and no call has failed recently. A large value itself is hedged only if its server is
 * unresponsive, or if the rate of its transfer predicts a missed timeout.
 */
final class RetryPolicy {
  private static final long MIN_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  /** About the time in which an empty {@link RetryBudget} regains a token. */
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(5000);

  private final LookupSender sender;
  private final Router router;
  private final LookupCounters counters;
  private final RetryBudget budget;
  private final HedgePolicy hedgePolicy;
  private final FailureDetector failureDetector;
  private final long failoverNanos;
  private final long maxCheckIntervalNanos;

  /** Late or refused lookups that have no token or no replica to go to. */
  private final CheckSchedule waitingLookups = new CheckSchedule();

  private long lastDuplicateNanos;
  private boolean hasExpiredAnswerSinceDuplicate;

  RetryPolicy(
      ConnectionPool pool,
      LookupSender sender,
      Router router,
      LookupCounters counters,
      long nowNanos) {
    ClientSettings settings = pool.settings;
    failureDetector = new FailureDetector(pool, sender);
    lastDuplicateNanos = nowNanos;
    this.sender = sender;
    this.router = router;
    this.counters = counters;
    budget = new RetryBudget(settings.hedgeBudget(), nowNanos);
    hedgePolicy = new HedgePolicy(settings, budget, nowNanos);
    failoverNanos = settings.failoverDelay().toNanos();
    maxCheckIntervalNanos = Math.max(MIN_CHECK_INTERVAL_NANOS, settings.timeout().toNanos() / 32);
  }

  long getHedgeDelayNanos() {
    return hedgePolicy.delay.getNanos();
  }

  long getUsualLatencyNanos() {
    return hedgePolicy.delay.getUsualLatencyNanos();
  }

  /** Ends {@code attempt}, and replaces it if its lookup has no other. Every attempt ends here. */
  void endAttempt(Attempt attempt, Attempt.Outcome outcome, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    attempt.outcome = outcome;
    lookup.inFlightCount -= attempt.isSuperseded ? 0 : 1;
    if (outcome == Attempt.Outcome.FIRST_ANSWER || outcome == Attempt.Outcome.LATE_ANSWER) {
      sender.recordAnswer(attempt, nowNanos);
      hedgePolicy.recordAnswer(attempt, nowNanos);
      if (attempt.window.backend.isSuspected(nowNanos) && attempt.window.getInFlightCount() > 1) {
        sender.earlyCheckNanos = nowNanos;
      }
      if (outcome == Attempt.Outcome.FIRST_ANSWER) {
        attempt.window.backend.recordFirstAnswer(attempt.sentNanos);
        recordWinner(attempt, nowNanos);
      } else if (lookup.request.hasTimedOut && !hedgePolicy.isOvertaken(attempt)) {
        budget.recordExpiredAnswer(nowNanos);
        hasExpiredAnswerSinceDuplicate = true;
      }
    } else if (!lookup.isDone && !attempt.isSuperseded) {
      retryLookup(lookup, nowNanos);
    }
    sender.releaseSlot(attempt, nowNanos);
  }

  /**
   * Treats the first reply that redirects a lookup as the end of a race. The other attempts can
   * only bring the same reply, so the request for the value does not wait for them.
   */
  void supersedeOtherAttempts(Attempt winner, long nowNanos) {
    KeyLookup lookup = winner.lookup;
    if (lookup.inFlightCount == 1) {
      return;
    }
    lookup.tokenCount -= recordWinner(winner, nowNanos);
    for (Attempt other = lookup.lastAttempt; other != null; other = other.previous) {
      other.isSuperseded = other != winner && other.outcome == null;
    }
    lookup.inFlightCount = 1;
  }

  /** Repeats a lookup on the connection to the same server, which has read its block already. */
  void repeatOnConnection(Attempt attempt, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    if (attempt.isNeeded() && !lookup.needsConnection) {
      lookup.needsConnection = true;
      supersedeOtherAttempts(attempt, nowNanos);
      attempt.isSuperseded = true;
      lookup.inFlightCount = 0;
      endAttempt(attempt, Attempt.Outcome.REPEATABLE, nowNanos);
      if (!lookup.isDone) {
        sender.sendOrQueue(lookup, attempt.window.backend, nowNanos);
      }
    } else {
      endAttempt(attempt, Attempt.Outcome.REPEATABLE, nowNanos);
    }
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    return Math.min(
        sender.sentLookups.getRemainingNanos(getFirstCheckNanos(), nowNanos),
        waitingLookups.getRemainingNanos(nowNanos));
  }

  void expireTimers(long nowNanos) {
    for (KeyLookup lookup; (lookup = waitingLookups.pollDue(nowNanos)) != null; ) {
      checkLookup(lookup, nowNanos);
    }
    for (KeyLookup lookup;
        (lookup = sender.sentLookups.pollExpired(getFirstCheckNanos(), nowNanos)) != null; ) {
      checkLookup(lookup, nowNanos);
    }
  }

  long getUnsuspectedCheckNanos() {
    return Math.min(hedgePolicy.delay.getUnsuspectedNanos(), maxCheckIntervalNanos);
  }

  /** Returns the delay of the oldest sent lookup. Most are answered without a timer's wake-up. */
  private long getFirstCheckNanos() {
    return sender.sentLookups.getRemainingNanos(0, sender.earlyCheckNanos) <= 0
        ? Math.min(hedgePolicy.delay.getLosingNanos(), maxCheckIntervalNanos)
        : getUnsuspectedCheckNanos();
  }

  /** Returns the number of refunded tokens. */
  private int recordWinner(Attempt winner, long nowNanos) {
    int loserCount = 0;
    for (Attempt loser = winner.previous; loser != null; loser = loser.previous) {
      if (loser.outcome != Attempt.Outcome.REPEATABLE
          && !loser.isSuperseded
          && !isCompetingForCapacity(
              loser, winner.window.backend, /* isAtRisk= */ true, nowNanos)) {
        loser.hasLost = true;
        loser.window.backend.recordLoss(nowNanos);
        sender.earlyCheckNanos = nowNanos;
        loserCount++;
      }
    }
    int refundCount = Math.min(loserCount, winner.lookup.tokenCount);
    budget.recordAnswer(refundCount, nowNanos);
    KeyLookup waiting = refundCount == 0 ? null : waitingLookups.peekOldest();
    if (waiting != null && waiting != winner.lookup) {
      checkLookup(waiting, nowNanos);
    }
    return refundCount;
  }

  /**
   * Load cannot cause a closed connection or an error other than OVERLOADED, so their retries need
   * no token.
   */
  private void retryLookup(KeyLookup lookup, long nowNanos) {
    TableView table = router.findTableOrReroute(lookup, nowNanos);
    if (table == null || lookup.inFlightCount > 0) {
      return;
    }
    if (lookup.isRefusedAsOverloaded()) {
      checkLookup(lookup, nowNanos);
    } else if (sender.routeLookup(lookup, table, nowNanos)) {
      counters.retryCount.increment();
    }
  }

  private void checkLookup(KeyLookup lookup, long nowNanos) {
    Attempt attempt = Objects.requireNonNull(lookup.lastAttempt);
    long nanosUntilHedge = hedgePolicy.getNanosUntilLate(attempt, nowNanos);
    // The interval grows with the wait, so that a backlog costs little CPU time.
    long intervalNanos =
        Math.min(maxCheckIntervalNanos, MIN_CHECK_INTERVAL_NANOS + nowNanos - attempt.sentNanos);
    // A key behind others of its own client stays just short of its hedge delay while they arrive.
    long queuedNanos = nowNanos - attempt.sentNanos - attempt.getOverdueNanos(nowNanos);
    waitingLookups.scheduleCheck(
        lookup,
        nowNanos
            + (nanosUntilHedge > 0
                ? Math.min(Math.max(nanosUntilHedge, queuedNanos / 2), intervalNanos)
                : intervalNanos));
    if (lookup.inFlightCount == 0) {
      retryRefusedLookup(lookup, nowNanos);
    } else {
      hedgeLookup(attempt, nowNanos);
      if (!lookup.isDone && lookup.inFlightCount > 0) {
        checkSilence(lookup, nowNanos);
      }
    }
  }

  private void checkSilence(KeyLookup lookup, long nowNanos) {
    failureDetector.probePorts(lookup, hedgePolicy.delay, nowNanos);
    failureDetector.pingHedgedServers(lookup, nowNanos);
    TableView table =
        failureDetector.isUnanswered(lookup, nowNanos)
            ? router.findTableOrReroute(lookup, nowNanos)
            : null;
    if (table == null || !failureDetector.probeReplicas(lookup, table, nowNanos)) {
      lookup.noReplicaSinceNanos = null;
    } else if (lookup.noReplicaSinceNanos == null) {
      // After a pause of this process, servers look silent until the loop has read its sockets.
      lookup.noReplicaSinceNanos = nowNanos;
      waitingLookups.scheduleCheck(lookup, nowNanos + MIN_CHECK_INTERVAL_NANOS);
    } else if (nowNanos - lookup.noReplicaSinceNanos >= MIN_CHECK_INTERVAL_NANOS) {
      router.handleNoReplica(lookup, table, nowNanos);
    }
  }

  private void retryRefusedLookup(KeyLookup lookup, long nowNanos) {
    boolean isShedding = sender.isShedding(lookup.request, nowNanos);
    if (budget.hasToken(lookup.tokenCount, nowNanos)
        || (!isShedding && lookup.request.hasWaitedLong(nowNanos))) {
      TableView table = router.findTableOrReroute(lookup, nowNanos);
      if (table != null && sender.routeLookup(lookup, table, nowNanos)) {
        chargeDuplicate(lookup, counters.retryCount, nowNanos);
      }
    } else if (isShedding) {
      router.shedRequest(lookup.request);
    }
  }

  private void hedgeLookup(Attempt attempt, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    boolean isProbeDue = isProbeDue(attempt, nowNanos);
    if (isProbeDue || isSilenceUntested(attempt, nowNanos)) {
      budget.restoreToken(nowNanos);
    }
    HedgePolicy.AttemptStatus status = hedgePolicy.classifyAttempt(attempt, nowNanos);
    boolean isLost = status == HedgePolicy.AttemptStatus.LOST;
    boolean isDue =
        isLost
            || isProbeDue
            || (status == HedgePolicy.AttemptStatus.LATE
                && budget.hasToken(lookup.tokenCount, nowNanos));
    // Behind a network partition, the replicas that have not refused the version never reply.
    boolean isSuccessorDue =
        lookup.successorVersion != 0 && nowNanos - attempt.sentNanos > failoverNanos;
    TableView table = isDue || isSuccessorDue ? router.findTableOrReroute(lookup, nowNanos) : null;
    if (table == null) {
      return;
    }
    Backend<KeyLookup> next = sender.selectReplica(lookup, table, nowNanos);
    if (next == null) {
      sender.isolation.recordExhaustedLookup(lookup);
      if (lookup.inFlightCount == 1) {
        attempt.endpoint.pingBeforeUnresponsive(nowNanos);
      }
      if (isSuccessorDue) {
        router.tryStartSuccessor(lookup, table, nowNanos);
      }
    } else if (isDue
        // A TLS handshake costs as much as 30 lookups, which the keys of a batch share.
        && (next.endpoint.hasTransport(lookup.needsConnection)
            || attempt.isAtRisk(nowNanos)
            || lookup.isDelayedBulkLookup(nowNanos))
        && (isLost || next.getWindow(lookup).hasRoom())
        && !isCompetingForCapacity(attempt, next, attempt.isAtRisk(nowNanos), nowNanos)) {
      chargeDuplicate(lookup, counters.hedgeCount, nowNanos);
      sender.sendOrQueue(lookup, next, nowNanos);
    }
  }

  /**
   * Returns whether answers after their timeout have emptied the budget, and no recent duplicate
   * has tested whether the other replicas are as slow. One slow server would otherwise keep the
   * budget empty, and the client would never leave it.
   */
  private boolean isProbeDue(Attempt attempt, long nowNanos) {
    return hasExpiredAnswerSinceDuplicate
        && nowNanos - lastDuplicateNanos > PROBE_INTERVAL_NANOS
        && attempt.isAtRisk(nowNanos);
  }

  /**
   * Returns whether the answers to a busy client have stopped, and no duplicate has been sent
   * since. The queue that emptied its budget does not explain that.
   */
  private boolean isSilenceUntested(Attempt attempt, long nowNanos) {
    return !hedgePolicy.hasAnswerSince(attempt.lookup.firstSentNanos)
        && hedgePolicy.hasAnswerSince(lastDuplicateNanos)
        && attempt.isAtRisk(nowNanos)
        && sender.hasManyLookupsSinceAnswer();
  }

  /**
   * Returns whether {@code attempt} is merely queued, and a duplicate would delay other lookups.
   */
  private boolean isCompetingForCapacity(
      Attempt attempt, Backend<KeyLookup> next, boolean isAtRisk, long nowNanos) {
    double minShare = isAtRisk ? Endpoint.CONGESTED_SHARE : 0;
    return !attempt.endpoint.isUnresponsive(nowNanos)
        && attempt.endpoint.load.getShare(nowNanos) > minShare
        && (next.endpoint.load.getShare(nowNanos) > minShare
            || sender.isShedding(attempt.lookup.request, nowNanos));
  }

  private void chargeDuplicate(KeyLookup lookup, LongAdder counter, long nowNanos) {
    lastDuplicateNanos = nowNanos;
    hasExpiredAnswerSinceDuplicate = false;
    budget.chargeDuplicate();
    lookup.tokenCount++;
    counter.increment();
  }
}
