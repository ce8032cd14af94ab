package io.flipstore.client.internal;

import io.flipstore.client.internal.FallbackGroups.Rank;
import io.flipstore.protocol.routing.Replica;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a lookup is sent to which replica of its partition. Confined to one event loop.
 *
 * <p>An unanswered lookup is hedged within its zone after the hedge delay. After each further
 * failover delay it is sent to one more replica of any zone, if a {@link FailoverWindow} admits it.
 * An error or a closed connection moves it to the next replica at once.
 */
final class LookupSender {
  /** The decisions that depend on versions. Each may replace or end the lookup. */
  interface Router {
    /** Returns null, after routing the request again, if the lookup's version is out of date. */
    @Nullable TableView findTableOrReroute(KeyLookup lookup, long nowNanos);

    void routeRequest(Request<?> request, long nowNanos);

    /** Handles a lookup that has no attempt in flight and no replica left. */
    void handleNoReplica(KeyLookup lookup, TableView table, long nowNanos);

    boolean tryStartSuccessor(KeyLookup lookup, TableView table, long nowNanos);
  }

  private final ClientState state;
  private final ConnectionPool pool;
  private final Router router;
  private final HedgePolicy hedgePolicy;
  private final FailoverDelay failoverDelay;
  private final ReplicaSelector selector;
  private final long timeoutNanos;
  private final long congestionNanos;

  // Separate windows, so that congested servers cannot take the slots that a dead one needs.
  private final FailoverWindow silentServerWindow;
  private final FailoverWindow slowServerWindow;
  private final OverloadBudgets overloadBudgets = new OverloadBudgets();

  private final TimerQueue<KeyLookup> hedgeQueue = new TimerQueue<>();
  private final TimerQueue<KeyLookup> batchHedgeQueue = new TimerQueue<>();
  private final TimerQueue<KeyLookup> failoverQueue = new TimerQueue<>();

  LookupSender(ConnectionPool pool, HedgePolicy hedgePolicy, Router router, long nowNanos) {
    this.state = pool.state;
    this.pool = pool;
    this.router = router;
    this.hedgePolicy = hedgePolicy;
    failoverDelay = new FailoverDelay(state.settings, nowNanos);
    selector = new ReplicaSelector(pool, hedgePolicy, failoverDelay, overloadBudgets, nowNanos);
    silentServerWindow = new FailoverWindow(failoverDelay, /* minSize= */ 2, nowNanos);
    slowServerWindow = new FailoverWindow(failoverDelay, /* minSize= */ 1, nowNanos);
    timeoutNanos = state.settings.timeout().toNanos();
    congestionNanos = state.settings.getCongestionNanos();
  }

  /** Adds the keys of a new request to the budgets. */
  void recordLookups(int lookupCount, long nowNanos) {
    hedgePolicy.recordLookups(lookupCount);
    silentServerWindow.recordLookups(lookupCount, nowNanos);
    slowServerWindow.recordLookups(lookupCount, nowNanos);
    overloadBudgets.recordLookups(lookupCount, nowNanos);
  }

  /** Updates the latency statistics. Call it before the lookup is marked as done. */
  void recordAnswer(Attempt attempt, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    long latencyNanos = nowNanos - attempt.sentNanos;
    failoverDelay.recordAnswer(latencyNanos, nowNanos);
    if (latencyNanos < failoverDelay.getNanos()) {
      attempt.endpoint.health.clearStalls();
    }
    selector.recordAnswer(attempt.endpoint, latencyNanos, nowNanos);
    if (latencyNanos > congestionNanos) {
      hedgePolicy.recordCongestion();
    }
    if (lookup.failoverWindow != null) {
      lookup.failoverWindow.recordAnswer(attempt, nowNanos);
    }
    if (lookup.isDone) {
      return;
    }
    if (lookup.isLatencySample) {
      hedgePolicy.keyDelay.recordTimelyReply();
      attempt.endpoint.health.recordTimelyReply();
    }
    if (lookup.request.isLatencySample && lookup.request.unansweredCount == 1) {
      lookup.request.isLatencySample = false;
      hedgePolicy.batchDelay.recordTimelyReply();
    }
  }

  /**
   * Records an OVERLOADED reply before {@link KeyLookup#recordError} does. Only a retry that is
   * refused too costs retry budget.
   */
  void recordOverload(Attempt attempt, long nowNanos) {
    hedgePolicy.recordCongestion();
    if (attempt.lookup.isRefusedAsOverloaded()) {
      overloadBudgets.recordRefusedRetry(attempt.endpoint.zone, nowNanos);
    }
  }

  boolean trySendToNextReplica(KeyLookup lookup, List<Replica> replicas, long nowNanos) {
    Endpoint endpoint =
        selector.selectReplica(replicas, lookup, ReplicaSelector.EXCLUDE_NONE, nowNanos);
    if (endpoint == null) {
      return false;
    }
    lookup.needsLastResort |=
        lookup.inFlightCount == 0
            && !lookup.isRefusedAsOverloaded()
            && endpoint.fallbackRank == Rank.LAST_RESORT;
    if (!canConnect(lookup, endpoint)) {
      return false;
    }
    startHedgeTimer(lookup, nowNanos);
    sendAttempt(lookup, endpoint, nowNanos);
    return true;
  }

  /** Replaces an attempt that ended with an error or a closed connection. */
  void retryLookup(KeyLookup lookup, long nowNanos) {
    lookup.inFlightCount--;
    lookup.isLatencySample = false;
    TableView table = lookup.isDone ? null : router.findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    if (trySendToNextReplica(lookup, table.getReplicas(lookup), nowNanos)) {
      state.retryCount.increment();
    } else if (lookup.inFlightCount == 0) {
      router.handleNoReplica(lookup, table, nowNanos);
    }
  }

  /** Routes the request of a lookup with no attempt in flight again after the failover delay. */
  void scheduleReroute(KeyLookup lookup, long nowNanos) {
    failoverQueue.startTimer(lookup, nowNanos);
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    long hedgeNanos =
        Math.min(
            hedgeQueue.getRemainingNanos(hedgePolicy.keyDelay.getNanos(), nowNanos),
            batchHedgeQueue.getRemainingNanos(hedgePolicy.batchDelay.getNanos(), nowNanos));
    long windowNanos =
        Math.min(
            silentServerWindow.getRemainingNanos(nowNanos),
            slowServerWindow.getRemainingNanos(nowNanos));
    return Math.min(
        Math.min(hedgeNanos, windowNanos),
        failoverQueue.getRemainingNanos(failoverDelay.getNanos(), nowNanos));
  }

  void expireTimers(long nowNanos) {
    expireHedgeTimers(hedgeQueue, hedgePolicy.keyDelay.getNanos(), nowNanos);
    expireHedgeTimers(batchHedgeQueue, hedgePolicy.batchDelay.getNanos(), nowNanos);
    resumeFailovers(silentServerWindow, nowNanos);
    resumeFailovers(slowServerWindow, nowNanos);
    KeyLookup lookup;
    while ((lookup = failoverQueue.pollExpired(failoverDelay.getNanos(), nowNanos)) != null) {
      failOverLookup(lookup, nowNanos);
    }
  }

  private void startHedgeTimer(KeyLookup lookup, long nowNanos) {
    (lookup.request.isLargeBatch() ? batchHedgeQueue : hedgeQueue).startTimer(lookup, nowNanos);
  }

  private void expireHedgeTimers(TimerQueue<KeyLookup> queue, long delayNanos, long nowNanos) {
    for (KeyLookup lookup; (lookup = queue.pollExpired(delayNanos, nowNanos)) != null; ) {
      failoverQueue.startTimer(lookup, nowNanos);
      hedgeLookup(lookup, delayNanos, nowNanos);
    }
  }

  private void hedgeLookup(KeyLookup lookup, long delayNanos, long nowNanos) {
    Attempt attempt = Objects.requireNonNull(lookup.lastAttempt);
    Endpoint current = attempt.endpoint;
    if (lookup.isLatencySample) {
      lookup.isLatencySample = false;
      hedgePolicy.keyDelay.recordLateReply();
      current.health.recordLateReply(nowNanos);
    } else if (!isSilent(current, delayNanos, nowNanos)) {
      return;
    } else if (lookup.request.isLatencySample) {
      lookup.request.isLatencySample = false;
      hedgePolicy.batchDelay.recordLateReply();
    }
    if (hedgePolicy.isBudgetLow() && nowNanos - attempt.sentNanos < 2 * delayNanos) {
      startHedgeTimer(lookup, nowNanos);
      return;
    }
    TableView table = router.findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    int exclusions =
        ReplicaSelector.EXCLUDE_UNHEALTHY
            | (current.isCrossZone ? 0 : ReplicaSelector.EXCLUDE_OTHER_ZONES);
    Endpoint next = selector.selectReplica(table.getReplicas(lookup), lookup, exclusions, nowNanos);
    if (next != null && hedgePolicy.tryAcquireHedge()) {
      state.hedgeCount.increment();
      sendAttempt(lookup, next, nowNanos);
    }
  }

  private void resumeFailovers(FailoverWindow window, long nowNanos) {
    KeyLookup lookup;
    while ((lookup = window.pollWaitingLookup(nowNanos)) != null) {
      failOverLookup(lookup, nowNanos);
    }
  }

  private void failOverLookup(KeyLookup lookup, long nowNanos) {
    if (lookup.inFlightCount == 0) {
      // The servers that did not know the version have had time to receive the routing.
      router.routeRequest(lookup.request, nowNanos);
      return;
    }
    failoverQueue.startTimer(lookup, nowNanos);
    Attempt current = Objects.requireNonNull(lookup.lastAttempt);
    current.endpoint.health.recordStall(current.sentNanos, nowNanos);
    TableView table = router.findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    // A request to a silent replica mostly lengthens its backlog, so it is the last thing to try.
    int exclusions =
        isOverdue(current, nowNanos)
            ? ReplicaSelector.EXCLUDE_NONE
            : ReplicaSelector.EXCLUDE_SILENT;
    Endpoint next = selector.selectReplica(table.getReplicas(lookup), lookup, exclusions, nowNanos);
    if (next == null) {
      // Behind a network partition, the replicas that have not refused the version never reply.
      if (lookup.successorVersion != 0) {
        router.tryStartSuccessor(lookup, table, nowNanos);
      }
    } else if (canConnect(lookup, next) && tryAdmitFailover(lookup, current, nowNanos)) {
      state.hedgeCount.increment();
      sendAttempt(lookup, next, nowNanos).isFailover = true;
    }
  }

  private boolean tryAdmitFailover(KeyLookup lookup, Attempt current, long nowNanos) {
    boolean isServerSilent = isSilent(current.endpoint, failoverDelay.getNanos(), nowNanos);
    if (!isServerSilent && !isOverdue(current, nowNanos)) {
      return hedgePolicy.tryAcquireHedge();
    }
    return lookup.failoverWindow != null
        || (isServerSilent ? silentServerWindow : slowServerWindow).tryAdmit(lookup, nowNanos);
  }

  private boolean isOverdue(Attempt attempt, long nowNanos) {
    return nowNanos - attempt.sentNanos > timeoutNanos / 4;
  }

  private boolean canConnect(KeyLookup lookup, Endpoint endpoint) {
    return lookup.needsLastResort || pool.isWithinConnectionLimit(endpoint);
  }

  private static Attempt sendAttempt(KeyLookup lookup, Endpoint endpoint, long nowNanos) {
    Attempt attempt = new Attempt(lookup, endpoint, nowNanos);
    lookup.lastAttempt = attempt;
    lookup.attemptCount++;
    lookup.inFlightCount++;
    endpoint.acquireConnection(nowNanos).writeLookup(attempt);
    return attempt;
  }

  private static boolean isSilent(Endpoint endpoint, long durationNanos, long nowNanos) {
    Connection connection = endpoint.getConnection();
    return connection == null || connection.getNanosSinceInput(nowNanos) >= durationNanos;
  }
}
