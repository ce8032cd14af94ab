package io.flipstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupTimeoutException;
import io.flipstore.client.OverloadedException;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Lane;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a lookup is sent to which replica of its partition; see docs/internals/lookups.md.
 * It knows nothing of versions or results. Confined to one event loop.
 */
final class LookupSender {
  /** The decisions that depend on versions. Each may replace or end the lookup. */
  interface Router {
    /** Returns null, after routing the request again, if the lookup's version is out of date. */
    @Nullable TableView findTableOrReroute(KeyLookup lookup, long nowNanos);

    /** Handles a lookup that has no attempt in flight and no replica left. */
    void handleNoReplica(KeyLookup lookup, TableView table, long nowNanos);

    boolean tryStartSuccessor(KeyLookup lookup, TableView table, long nowNanos);

    void failRequest(Request<?> request, FlipstoreException failure);
  }

  /** The keys of a batch whose windows decide whether it starts or waits. */
  private static final int ADMISSION_SAMPLE_KEYS = 16;

  /**
   * A replica has failed once it is this many times slower than the next, plus the failover delay.
   */
  private static final int FAILOVER_FACTOR = 4;

  private static final int MAX_UNANSWERED_FAILOVERS = 4;

  /** The latency that windows aim for at a congested server. */
  private static final long MAX_CONGESTED_LATENCY_NANOS = MILLISECONDS.toNanos(50);

  private static final long MAX_SHEDDING_NANOS = SECONDS.toNanos(1);

  // A large batch is admitted in slices, between which the event loop serves other calls.
  private static final int SLICE_KEYS = 256;
  private static final long SLICE_INTERVAL_NANOS = 50_000;

  private static final long RECHECK_DELAY_NANOS = MILLISECONDS.toNanos(1);

  private final ClientState state;

  private final Router router;
  private final ReplicaSelector selector;
  private final ExtraRequestBudget budget;
  private final long failoverNanos;
  private final long maxHedgeDelayNanos;
  private final HedgeTimers sentLookups = new HedgeTimers();
  private final TimerQueue<KeyLookup> unroutableLookups = new TimerQueue<>();
  private final TimerQueue<KeyLookup> nextSlices = new TimerQueue<>();
  private final TimerQueue<SendWindow> fullWindows = new TimerQueue<>();

  private long lastAnswerNanos;
  private boolean hasFailedCall;
  private long sheddingEndNanos;
  private int hedgesSinceAnswer;

  LookupSender(ConnectionPool pool, Router router) {
    this.state = pool.state;

    this.router = router;
    selector = new ReplicaSelector(pool);
    budget = new ExtraRequestBudget(state.settings.hedgeBudget());
    failoverNanos = state.settings.failoverDelay().toNanos();
    maxHedgeDelayNanos = state.settings.maxHedgeDelay().toNanos();
  }

  long getHedgeDelayNanos() {
    return Math.min(maxHedgeDelayNanos, budget.scaleHedgeDelay(selector.getNormalNanos()));
  }

  /** Sends the lookups of {@code request}, or makes it wait as a whole at a full window. */
  void startLookups(Request<?> request, TableView table, long nowNanos) {
    KeyLookup[] lookups = request.lookups;
    if (lookups.length == 1) {
      routeLookup(lookups[0], table, nowNanos);
      return;
    }
    SendWindow blockingWindow = findBlockingWindow(request, table, nowNanos);
    if (blockingWindow == null) {
      admitLookups(request, table, nowNanos);
    } else {
      queueLookup(lookups[0], blockingWindow, nowNanos);
    }
  }

  /** Updates the estimates with an answer. Follow it with {@link #finishAttempt}. */
  void recordAnswer(Attempt attempt, long nowNanos) {
    long latencyNanos = nowNanos - attempt.sentNanos;
    budget.recordAnswer();
    if (attempt.previous != null
        && attempt.lookup.inFlightCount > 1
        && !attempt.lookup.isDone
        && latencyNanos < maxHedgeDelayNanos / 2
        && attempt.endpoint.load.getShare(nowNanos) == 0) {
      budget.refundHedge();
    }
    lastAnswerNanos = nowNanos;
    hedgesSinceAnswer = 0;
    if (attempt.isLatencySample
        && attempt.endpoint.latency.recordReply(attempt.sentNanos, latencyNanos, nowNanos)) {
      selector.recordLatency(attempt.endpoint, latencyNanos);
    }
    if (attempt.lane == Lane.BATCH) {
      attempt.window.limitToRoundTrip(latencyNanos);
    }
    long timeoutNanos = attempt.lookup.request.timeoutNanos;
    long targetNanos =
        attempt.endpoint.isCongested(nowNanos)
            ? Math.min(timeoutNanos / 4, MAX_CONGESTED_LATENCY_NANOS)
            : timeoutNanos / 2;
    if (latencyNanos > targetNanos) {
      attempt.window.decreaseSize(attempt, nowNanos);
    } else {
      attempt.window.increaseSize();
    }
  }

  /** Counts an error as a slow reply, so that a server that keeps refusing loses its lookups. */
  void recordError(Attempt attempt, ErrorCode code, long nowNanos) {
    attempt.endpoint.latency.recordReply(attempt.sentNanos, failoverNanos, nowNanos);
    if (code == ErrorCode.OVERLOADED) {
      attempt.window.decreaseSize(attempt, nowNanos);
    }
  }

  void recordFailure(Request<?> request, FlipstoreException failure) {
    budget.chargeFailedRetries(request.overloadRetryCount);
    if (failure instanceof LookupTimeoutException || failure instanceof OverloadedException) {
      hasFailedCall = true;
      sheddingEndNanos =
          request.startNanos
              + request.timeoutNanos
              + Math.min(20 * request.timeoutNanos, MAX_SHEDDING_NANOS);
    }
  }

  /**
   * Until a call fails, a backlog may be a burst that ends in time, so nothing is given up early.
   */
  private boolean isShedding(long nowNanos) {
    return hasFailedCall && nowNanos - sheddingEndNanos < 0;
  }

  /** Gives the slot of {@code attempt} to the lookups that wait for it. */
  void finishAttempt(Attempt attempt, long nowNanos) {
    attempt.window.removeAttempt(attempt, nowNanos);
    while (attempt.window.hasRoom() && tryMoveNextLookup(attempt.window, nowNanos)) {}
  }

  /** Replaces an attempt that ended without an answer. */
  void retryLookup(Attempt attempt, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    lookup.inFlightCount--;
    TableView table = lookup.isDone ? null : router.findTableOrReroute(lookup, nowNanos);
    if (table != null && lookup.inFlightCount == 0) {
      lookup.cancelTimer();
      // A sole replica is asked again, this time to wait for the whole timeout.
      attempt.isRepeatable |=
          lookup.isRefusedAsOverloaded()
              && lookup.attemptCount == 1
              && !isShedding(nowNanos)
              && selector.selectReplica(lookup, table, nowNanos) == null;
      if (lookup.isRefusedAsOverloaded() && !budget.isRetryAllowed()) {
        router.handleNoReplica(lookup, table, nowNanos);
      } else if (routeLookup(lookup, table, nowNanos)) {
        state.retryCount.increment();
        lookup.request.overloadRetryCount += lookup.isRefusedAsOverloaded() ? 1 : 0;
      }
    }
    finishAttempt(attempt, nowNanos);
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    return Math.min(
        Math.min(
            sentLookups.getRemainingNanos(getHedgeDelayNanos(), nowNanos),
            nextSlices.getRemainingNanos(SLICE_INTERVAL_NANOS, nowNanos)),
        Math.min(
            fullWindows.getRemainingNanos(getHedgeDelayNanos(), nowNanos),
            unroutableLookups.getRemainingNanos(RECHECK_DELAY_NANOS, nowNanos)));
  }

  void expireTimers(long nowNanos) {
    for (KeyLookup first;
        (first = nextSlices.pollExpired(SLICE_INTERVAL_NANOS, nowNanos)) != null; ) {
      TableView table = router.findTableOrReroute(first, nowNanos);
      if (table != null) {
        routeSlice(first.request.lookups, first.keyIndex, table, nowNanos);
      }
    }
    for (KeyLookup lookup;
        (lookup = sentLookups.pollExpired(getHedgeDelayNanos(), nowNanos)) != null; ) {
      hedgeLookup(lookup, nowNanos);
    }
    for (SendWindow window;
        (window = fullWindows.pollExpired(getHedgeDelayNanos(), nowNanos)) != null; ) {
      while (tryMoveNextLookup(window, nowNanos)) {}
      if (window.peekLookup(isShedding(nowNanos), nowNanos) != null) {
        fullWindows.startTimer(window, nowNanos);
      }
    }
    for (KeyLookup lookup;
        (lookup = unroutableLookups.pollExpired(RECHECK_DELAY_NANOS, nowNanos)) != null; ) {
      TableView table = router.findTableOrReroute(lookup, nowNanos);
      if (table != null && !routeLookup(lookup, table, nowNanos)) {
        lookup.cancelTimer();
        router.handleNoReplica(lookup, table, nowNanos);
      }
    }
  }

  /**
   * Returns a window that the batch {@code request} needs and in which the keys of other calls
   * wait.
   */
  private @Nullable SendWindow findBlockingWindow(
      Request<?> request, TableView table, long nowNanos) {
    for (int index = 0;
        !request.isAdmitted && index < Math.min(request.lookups.length, ADMISSION_SAMPLE_KEYS);
        index++) {
      Endpoint endpoint = selector.selectReplica(request.lookups[index], table, nowNanos);
      if (endpoint != null && endpoint.getWindow(request.getLane()).hasAdmittedLookups()) {
        return endpoint.getWindow(request.getLane());
      }
    }
    return null;
  }

  private void admitLookups(Request<?> request, TableView table, long nowNanos) {
    request.isAdmitted = true;
    routeSlice(request.lookups, 0, table, nowNanos);
  }

  private void routeSlice(KeyLookup[] lookups, int startIndex, TableView table, long nowNanos) {
    int endIndex = Math.min(lookups.length, startIndex + SLICE_KEYS);
    if (endIndex < lookups.length) {
      nextSlices.startTimer(lookups[endIndex], nowNanos);
    }
    for (int index = startIndex; index < endIndex; index++) {
      KeyLookup lookup = lookups[index];
      // A failed write of the earlier keys may have ended the request, or started it again.
      if (!lookup.isDone) {
        routeLookup(lookup, table, nowNanos);
      }
    }
  }

  /**
   * Passes a lookup with no attempt in flight to its cheapest replica, and returns whether it has
   * one.
   */
  private boolean routeLookup(KeyLookup lookup, TableView table, long nowNanos) {
    Endpoint endpoint = selector.selectReplica(lookup, table, nowNanos);
    if (endpoint == null) {
      // After a pause of this process, servers look unresponsive until the event loop has read its
      // sockets.
      unroutableLookups.startTimer(lookup, nowNanos);
      return false;
    }
    sendOrQueue(lookup, endpoint, nowNanos);
    return true;
  }

  /**
   * Chooses the replica of the window's next lookup again, and returns false if it stays queued.
   */
  private boolean tryMoveNextLookup(SendWindow window, long nowNanos) {
    KeyLookup lookup = window.peekLookup(isShedding(nowNanos), nowNanos);
    if (lookup == null) {
      return false;
    }
    Request<?> request = lookup.request;
    if (isShedding(nowNanos) && request.isTooLateToStart(nowNanos)) {
      router.failRequest(request, Failures.createNotAdmitted(request));
      return true;
    }
    TableView table = router.findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return true;
    }
    if (!request.isAdmitted && request.lookups.length > 1) {
      if (findBlockingWindow(request, table, nowNanos) != null) {
        return false;
      }
      admitLookups(request, table, nowNanos);
      return true;
    }
    Endpoint best = selector.selectReplica(lookup, table, nowNanos);
    if (best == null || !window.endpoint.isUsable(nowNanos)) {
      routeLookup(lookup, table, nowNanos);
      return true;
    }
    boolean isMoved =
        best != window.endpoint
            && (best.getWindow(lookup.lane).hasRoom() || hasFailed(window, nowNanos));
    if (!isMoved && !window.hasRoom()) {
      return false;
    }

    sendOrQueue(lookup, isMoved ? best : window.endpoint, nowNanos);

    return true;
  }

  private void hedgeLookup(KeyLookup lookup, long nowNanos) {
    Attempt attempt = Objects.requireNonNull(lookup.lastAttempt);
    sentLookups.startTimer(
        lookup,
        Math.min(nowNanos - attempt.sentNanos, 2 * failoverNanos),
        getHedgeDelayNanos(),
        nowNanos);
    boolean isLost = attempt.isLost(nowNanos);
    boolean isAtRisk = attempt.isAtRisk(nowNanos);
    long overdueNanos = isLost || isAtRisk ? Long.MAX_VALUE : attempt.getOverdueNanos(nowNanos);
    if (nowNanos - attempt.sentNanos > failoverNanos) {
      attempt.endpoint.sendProbeIfDue(nowNanos);
    }
    TableView table =
        overdueNanos < getHedgeDelayNanos() ? null : router.findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    Endpoint next = selector.selectReplica(lookup, table, nowNanos);
    if (next == null) {
      // Behind a network partition, the replicas that have not refused the version never reply.
      if (lookup.successorVersion != 0 && overdueNanos > failoverNanos) {
        router.tryStartSuccessor(lookup, table, nowNanos);
      }
    } else if (overdueNanos > selector.getSelectedLatencyNanos() - selector.getNormalNanos()
        && next.getWindow(lookup.lane).hasRoom()
        && (isLost
            || (isAtRisk
                && nowNanos - attempt.sentNanos
                    > FAILOVER_FACTOR * selector.getSelectedLatencyNanos())
            || (lookup.lane != Lane.LARGE_VALUE
                && (hasFailed(attempt.window, nowNanos)
                    || (!next.isCongested(nowNanos) && budget.tryAcquireHedge()))))) {
      state.hedgeCount.increment();
      hedgesSinceAnswer++;
      sendOrQueue(lookup, next, nowNanos);
    }
  }

  /**
   * Returns whether replies have stopped, without congestion to explain it, for much longer than
   * the replica that was selected last needs.
   */
  private boolean hasFailed(SendWindow window, long nowNanos) {
    long stallNanos =
        window.hasRoom()
            ? window.endpoint.getReplyWaitNanos(nowNanos)
            : window.getStallNanos(nowNanos);
    // While no server answers at all, a few requests are enough to find one that does.
    boolean isWorthTrying =
        hedgesSinceAnswer < MAX_UNANSWERED_FAILOVERS || nowNanos - lastAnswerNanos < stallNanos / 2;
    return stallNanos > failoverNanos + FAILOVER_FACTOR * selector.getSelectedLatencyNanos()
        && !window.endpoint.isCongested(nowNanos)
        && isWorthTrying;
  }

  private void queueLookup(KeyLookup lookup, SendWindow window, long nowNanos) {
    window.queueLookup(lookup, nowNanos);
    if (!window.isQueued()) {
      fullWindows.startTimer(window, nowNanos);
    }
  }

  private void sendOrQueue(KeyLookup lookup, Endpoint endpoint, long nowNanos) {
    SendWindow window = endpoint.getWindow(lookup.lane);
    lookup.lastEndpoint = endpoint;
    if (!window.hasRoom()) {
      queueLookup(lookup, window, nowNanos);
      return;
    }
    Attempt attempt = new Attempt(lookup, window, nowNanos);
    lookup.request.isAdmitted = true;
    attempt.maxWaitNanos =
        lookup.isRefusedAsOverloaded() && !isShedding(nowNanos)
            ? lookup.request.getRemainingNanos(nowNanos)
            : lookup.request.getMaxWaitNanos(nowNanos);
    lookup.lastAttempt = attempt;
    lookup.attemptCount++;
    lookup.inFlightCount++;
    window.addAttempt(attempt);
    sentLookups.startTimer(lookup, 0, getHedgeDelayNanos(), nowNanos);
    endpoint.acquireConnection(lookup.lane, nowNanos).writeLookup(attempt);
  }
}
