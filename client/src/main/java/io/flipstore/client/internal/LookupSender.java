package io.flipstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.client.FlipstoreException;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Lane;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a lookup is sent to which replica of its partition; docs/client.md lists the rules.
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

  /** The latency that windows aim for at a server that asks for less than half of its load. */
  private static final long MAX_CONGESTED_LATENCY_NANOS = MILLISECONDS.toNanos(50);

  private static final long RECHECK_DELAY_NANOS = MILLISECONDS.toNanos(1);

  private final ClientState state;
  private final ConnectionPool pool;
  private final Router router;
  private final ReplicaSelector selector;
  private final ExtraRequestBudget budget;
  private final long failoverNanos;
  private final long maxHedgeDelayNanos;
  private final TimerQueue<KeyLookup> sentLookups = new TimerQueue<>();
  private final TimerQueue<KeyLookup> unroutableLookups = new TimerQueue<>();
  private final TimerQueue<SendWindow> fullWindows = new TimerQueue<>();

  LookupSender(ConnectionPool pool, Router router) {
    this.state = pool.state;
    this.pool = pool;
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
    for (int index = 0;
        !request.isAdmitted && index < Math.min(lookups.length, ADMISSION_SAMPLE_KEYS);
        index++) {
      Endpoint endpoint = selector.selectReplica(lookups[index], table, nowNanos);
      if (endpoint != null && !endpoint.getWindow(lookups[index].lane).hasRoom()) {
        sendOrQueue(lookups[index], endpoint, nowNanos);
        return;
      }
    }
    admitLookups(request, table, nowNanos);
  }

  /** Updates the estimates with an answer. Follow it with {@link #finishAttempt}. */
  void recordAnswer(Attempt attempt, long nowNanos) {
    long latencyNanos = nowNanos - attempt.sentNanos;
    budget.recordAnswer();
    if (attempt.isLatencySample
        && attempt.endpoint.latency.recordReply(attempt.sentNanos, latencyNanos, nowNanos)) {
      selector.recordLatency(latencyNanos);
    }
    long timeoutNanos = attempt.lookup.request.timeoutNanos;
    long targetNanos =
        attempt.endpoint.load.getShare(nowNanos) > 0.5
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

  void recordFailure(Request<?> request) {
    budget.chargeFailedRetries(request.overloadRetryCount);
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
        sentLookups.getRemainingNanos(getHedgeDelayNanos(), nowNanos),
        Math.min(
            fullWindows.getRemainingNanos(RECHECK_DELAY_NANOS, nowNanos),
            unroutableLookups.getRemainingNanos(RECHECK_DELAY_NANOS, nowNanos)));
  }

  void expireTimers(long nowNanos) {
    for (KeyLookup lookup;
        (lookup = sentLookups.pollExpired(getHedgeDelayNanos(), nowNanos)) != null; ) {
      sentLookups.startTimer(lookup, nowNanos);
      hedgeLookup(lookup, nowNanos);
    }
    for (SendWindow window;
        (window = fullWindows.pollExpired(RECHECK_DELAY_NANOS, nowNanos)) != null; ) {
      while (tryMoveNextLookup(window, nowNanos)) {}
      if (window.peekLookup(nowNanos) != null) {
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

  private void admitLookups(Request<?> request, TableView table, long nowNanos) {
    request.isAdmitted = true;
    for (KeyLookup lookup : request.lookups) {
      // A failed write of the earlier keys may have ended the request, or started it again.
      if (!lookup.isDone && lookup.attemptCount == 0) {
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
      // After a pause of this process, servers look silent until the event loop has read its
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
    KeyLookup lookup = window.peekLookup(nowNanos);
    if (lookup == null) {
      return false;
    }
    Request<?> request = lookup.request;
    if (request.isTooLateToStart(nowNanos)) {
      router.failRequest(request, Failures.createNotAdmitted(request));
      return true;
    }
    TableView table = router.findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return true;
    }
    Endpoint best = selector.selectReplica(lookup, table, nowNanos);
    if (best == null || !window.endpoint.isUsable(nowNanos)) {
      lookup.cancelTimer();
      if (request.isAdmitted) {
        routeLookup(lookup, table, nowNanos);
      } else {
        startLookups(request, table, nowNanos);
      }
      return true;
    }
    boolean isMoved =
        best != window.endpoint
            && (best.getWindow(lookup.lane).hasRoom()
                || isFailoverDue(window.getStallNanos(nowNanos)));
    if (!isMoved && !window.hasRoom()) {
      return false;
    }
    boolean wasAdmitted = request.isAdmitted;
    sendOrQueue(lookup, isMoved ? best : window.endpoint, nowNanos);
    if (!wasAdmitted && request.isAdmitted && !lookup.isDone) {
      admitLookups(request, table, nowNanos);
    }
    return true;
  }

  private void hedgeLookup(KeyLookup lookup, long nowNanos) {
    Attempt attempt = Objects.requireNonNull(lookup.lastAttempt);
    long overdueNanos = attempt.getOverdueNanos(nowNanos);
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
        && canConnect(lookup, attempt.endpoint, next)
        && (isFailoverDue(overdueNanos)
            || (lookup.lane != Lane.LARGE_VALUE && budget.tryAcquireHedge()))) {
      state.hedgeCount.increment();
      sendOrQueue(lookup, next, nowNanos);
    }
  }

  /** The connection limit does not apply to a lookup that has nothing but last resorts. */
  private boolean canConnect(KeyLookup lookup, Endpoint current, Endpoint next) {
    return (current.fallbackRank == FallbackGroups.Rank.LAST_RESORT && lookup.inFlightCount == 1)
        || pool.isWithinConnectionLimit(next);
  }

  /** Compares {@code overdueNanos} with the replica that was selected last. */
  private boolean isFailoverDue(long overdueNanos) {
    return overdueNanos > failoverNanos + FAILOVER_FACTOR * selector.getSelectedLatencyNanos();
  }

  private void sendOrQueue(KeyLookup lookup, Endpoint endpoint, long nowNanos) {
    SendWindow window = endpoint.getWindow(lookup.lane);
    if (!window.hasRoom()) {
      window.queueLookup(lookup, nowNanos);
      if (!window.isQueued()) {
        fullWindows.startTimer(window, nowNanos);
      }
      return;
    }
    Attempt attempt = new Attempt(lookup, window, nowNanos);
    lookup.request.isAdmitted = true;
    lookup.lastAttempt = attempt;
    lookup.attemptCount++;
    lookup.inFlightCount++;
    window.addAttempt(attempt);
    sentLookups.startTimer(lookup, nowNanos);
    endpoint.acquireConnection(lookup.lane, nowNanos).writeLookup(attempt);
  }
}
