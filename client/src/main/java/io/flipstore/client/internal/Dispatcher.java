package io.flipstore.client.internal;

import io.flipstore.client.AccessDeniedException;
import io.flipstore.client.ClientClosedException;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests from version selection to completion: sends, hedges, retries and times out their
 * lookups. Confined to one event loop.
 *
 * <p>An unanswered lookup is hedged within its zone after the hedge delay. After each further
 * failover delay it is sent to one more replica of any zone. An error or a closed connection moves
 * it to the next replica at once.
 */
final class Dispatcher {

  /** Bounds the retries against servers that accept a connection and then close it. */
  private static final int MAX_ATTEMPTS = 24;

  private static final long MAX_BATCH_BYTES =
      Math.max(Limits.MAX_VALUE_BYTES, Runtime.getRuntime().maxMemory() / 8);

  private final ClientState state;
  private final ConnectionPool pool;
  private final HedgePolicy hedgePolicy;
  private final ReplicaSelector selector;
  private final AtomicInteger pendingKeyCount;
  private final long timeoutNanos;
  private final FailoverDelay failoverDelay;

  private final TimerQueue<Request<?>> timeoutQueue = new TimerQueue<>();
  private final TimerQueue<KeyLookup> hedgeQueue = new TimerQueue<>();
  private final TimerQueue<KeyLookup> batchHedgeQueue = new TimerQueue<>();
  private final TimerQueue<KeyLookup> failoverQueue = new TimerQueue<>();
  private final Set<Request<?>> requestsAwaitingRouting = new LinkedHashSet<>();
  private final Map<String, TableView> tables = new HashMap<>();
  private Routing routing = Routing.EMPTY;

  Dispatcher(ConnectionPool pool, HedgePolicy hedgePolicy, AtomicInteger pendingKeyCount) {
    this.state = pool.state;
    this.pool = pool;
    this.hedgePolicy = hedgePolicy;
    this.pendingKeyCount = pendingKeyCount;
    failoverDelay = new FailoverDelay(state.settings, System.nanoTime());
    selector = new ReplicaSelector(pool, hedgePolicy, failoverDelay);
    timeoutNanos = state.settings.timeout().toNanos();
  }

  /** Adopts the client's newest routing, which any of its event loops may have received. */
  void refreshRouting(long nowNanos) {
    Routing newest = state.routingLog.getRouting();
    if (newest.revision() == routing.revision()) {
      return;
    }
    if (!newest.servers().equals(routing.servers())
        || !newest.transferGroups().equals(routing.transferGroups())) {
      pool.applyRouting(newest, nowNanos);
    }
    routing = newest;
    tables.clear();
    List<Request<?>> resumed = List.copyOf(requestsAwaitingRouting);
    requestsAwaitingRouting.clear();
    for (Request<?> request : resumed) {
      routeRequest(request, nowNanos);
    }
  }

  void startRequest(Request<?> request, long nowNanos) {
    timeoutQueue.startTimer(request, nowNanos);
    hedgePolicy.recordLookups(request.keys.length);
    routeRequest(request, nowNanos);
  }

  void handleAnswer(Attempt attempt, byte @Nullable [] value, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    failoverDelay.recordAnswer(nowNanos - attempt.sentNanos, nowNanos);
    if (nowNanos - attempt.sentNanos < failoverDelay.getNanos()) {
      attempt.endpoint.health.clearStalls();
    }
    if (lookup.isDone) {
      return;
    }
    lookup.markDone();
    if (lookup.isLatencySample) {
      hedgePolicy.keyDelay.recordTimelyReply();
      attempt.endpoint.health.recordTimelyReply();
    }
    if (attempt.endpoint.isCrossZone) {
      state.crossZoneAnswerCount.increment();
    }
    Request<?> request = lookup.request;
    request.valueBytes += value == null ? 0 : value.length;
    if (request.valueBytes > MAX_BATCH_BYTES) {
      failRequest(request, Failures.createBatchTooLarge(MAX_BATCH_BYTES));
      return;
    }
    request.results[lookup.keyIndex] = new LookupResult(lookup.version, value);
    if (--request.unansweredCount > 0) {
      return;
    }
    if (request.isLatencySample) {
      request.isLatencySample = false;
      hedgePolicy.batchDelay.recordTimelyReply();
    }
    if (lookup.version < request.minVersion) {
      // The predecessor of the token's version is still served; see selectVersion. The activation
      // may have arrived while the lookup was in flight.
      if (findTableOrReroute(lookup, nowNanos) != null) {
        requestsAwaitingRouting.add(request);
      }
    } else if (state.floorMode == FloorMode.NONE
        || state.getVersionRule(request.table).tryDeliver(lookup.version)) {
      releaseRequest(request);
      request.completeFuture();
    } else {
      routeRequest(request, nowNanos);
    }
  }

  void handleError(Attempt attempt, ErrorReply error, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    if (error.code() != ErrorCode.PERMISSION_DENIED) {
      attempt.endpoint.health.recordLateReply(nowNanos);
      lookup.recordError(error);
      lookup.isServerBehind |=
          error.routingRevision() < routing.revision()
              && error.code() == ErrorCode.UNKNOWN_VERSION
              && attempt.endpoint.health.recordRoutingLag(error.routingRevision(), nowNanos);
      retryLookup(lookup, nowNanos);
    } else if (!lookup.isDone) {
      String message = "The token has no read right on table '" + lookup.request.table + "'";
      failRequest(lookup.request, new AccessDeniedException(message));
    }
  }

  void handleConnectionLoss(Attempt attempt, long nowNanos) {
    attempt.isRepeatable = attempt.lookup.attemptCount < MAX_ATTEMPTS;
    retryLookup(attempt.lookup, nowNanos);
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    long hedgeNanos =
        Math.min(
            hedgeQueue.getRemainingNanos(hedgePolicy.keyDelay.getNanos(), nowNanos),
            batchHedgeQueue.getRemainingNanos(hedgePolicy.batchDelay.getNanos(), nowNanos));
    return Math.min(
        timeoutQueue.getRemainingNanos(timeoutNanos, nowNanos),
        Math.min(hedgeNanos, failoverQueue.getRemainingNanos(failoverDelay.getNanos(), nowNanos)));
  }

  void expireTimers(long nowNanos) {
    Request<?> request;
    while ((request = timeoutQueue.pollExpired(timeoutNanos, nowNanos)) != null) {
      failRequest(request, createTimeoutFailure(request));
    }
    expireHedgeTimers(hedgeQueue, hedgePolicy.keyDelay.getNanos(), nowNanos);
    expireHedgeTimers(batchHedgeQueue, hedgePolicy.batchDelay.getNanos(), nowNanos);
    KeyLookup lookup;
    while ((lookup = failoverQueue.pollExpired(failoverDelay.getNanos(), nowNanos)) != null) {
      failoverQueue.startTimer(lookup, nowNanos);
      failOverLookup(lookup, nowNanos);
    }
  }

  void failAllRequests() {
    for (Request<?> request; (request = timeoutQueue.pollOldest()) != null; ) {
      failRequest(request, new ClientClosedException("The client is closed"));
    }
  }

  private void failRequest(Request<?> request, FlipstoreException failure) {
    request.cancelLookups();
    requestsAwaitingRouting.remove(request);
    state.errorCount.add(request.keys.length);
    releaseRequest(request);
    request.future.completeExceptionally(failure);
  }

  private void releaseRequest(Request<?> request) {
    request.cancelTimer();
    state.lookupCount.add(request.keys.length);
    pendingKeyCount.addAndGet(-request.keys.length);
  }

  private void routeRequest(Request<?> request, long nowNanos) {
    request.cancelLookups();
    TableView table = findTable(request.table);
    if (table == null) {
      failRequest(request, Failures.createUnknownTable(request.table));
      return;
    }
    VersionRouting version = selectVersion(table, request);
    if (version == null) {
      // The activation may have happened already and be on its way to this client.
      requestsAwaitingRouting.add(request);
    } else {
      startLookups(request, table, version, nowNanos);
    }
  }

  private void startLookups(
      Request<?> request, TableView table, VersionRouting version, long nowNanos) {
    // A reply to a lookup of the previous version must not reach the results of this one.
    request.cancelLookups();
    if (request.lookups.length > 0) {
      state.retryCount.add(request.keys.length);
    }
    KeyLookup[] lookups = new KeyLookup[request.keys.length];
    for (int index = 0; index < lookups.length; index++) {
      int partition = table.computePartition(version, request.keys[index]);
      lookups[index] =
          new KeyLookup(request, index, version.version(), version.buildId().value(), partition);
    }
    request.lookups = lookups;
    request.unansweredCount = lookups.length;
    request.valueBytes = 0;
    for (KeyLookup lookup : lookups) {
      lookup.isLatencySample = !request.isLargeBatch() && lookup.version != WarmUp.VERSION;
      if (!trySendToNextReplica(lookup, version.partitions().get(lookup.partition), nowNanos)) {
        handleNoReplica(lookup, table, nowNanos);
        return;
      }
    }
  }

  private void retryLookup(KeyLookup lookup, long nowNanos) {
    lookup.inFlightCount--;
    lookup.isLatencySample = false;
    if (lookup.isDone) {
      return;
    }
    TableView table = findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    if (trySendToNextReplica(lookup, table.getReplicas(lookup), nowNanos)) {
      state.retryCount.increment();
    } else if (lookup.inFlightCount == 0) {
      handleNoReplica(lookup, table, nowNanos);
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
    TableView table = findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    int maxPenalty =
        current.isCrossZone ? ReplicaSelector.HEALTHY_IN_ANY_ZONE : ReplicaSelector.HEALTHY_IN_ZONE;
    Endpoint next = selector.selectReplica(table.getReplicas(lookup), lookup, maxPenalty, nowNanos);
    if (next != null && hedgePolicy.tryAcquireHedge()) {
      state.hedgeCount.increment();
      sendAttempt(lookup, next, nowNanos);
    }
  }

  private void failOverLookup(KeyLookup lookup, long nowNanos) {
    if (lookup.inFlightCount == 0) {
      // The servers that did not know the version have had time to receive the routing.
      routeRequest(lookup.request, nowNanos);
      return;
    }
    Attempt current = Objects.requireNonNull(lookup.lastAttempt);
    current.endpoint.health.recordStall(current.sentNanos, nowNanos);
    TableView table = findTableOrReroute(lookup, nowNanos);
    if (table == null) {
      return;
    }
    Endpoint next =
        selector.selectReplica(
            table.getReplicas(lookup), lookup, ReplicaSelector.ANY_REPLICA, nowNanos);
    if (next == null) {
      // Behind a network partition, the replicas that have not refused the version never reply.
      if (lookup.successorVersion != 0) {
        tryStartSuccessor(lookup, table, nowNanos);
      }
    } else if (isSilent(current.endpoint, failoverDelay.getNanos(), nowNanos)
        || hedgePolicy.tryAcquireHedge()
        || nowNanos - current.sentNanos > timeoutNanos / 4) {
      state.hedgeCount.increment();
      sendAttempt(lookup, next, nowNanos);
    }
  }

  private void handleNoReplica(KeyLookup lookup, TableView table, long nowNanos) {
    boolean isOverloaded = lookup.lastErrorCode == ErrorCode.OVERLOADED;
    if (!isOverloaded && lookup.highestServerRevision > routing.revision()) {
      lookup.request.cancelLookups();
      requestsAwaitingRouting.add(lookup.request);
    } else if (lookup.isServerBehind) {
      if (lookup.successorVersion == 0 || !tryStartSuccessor(lookup, table, nowNanos)) {
        failoverQueue.startTimer(lookup, nowNanos);
      }
    } else if (isOverloaded || !tryStartSuccessor(lookup, table, nowNanos)) {
      List<Endpoint> endpoints =
          table.getReplicas(lookup).stream()
              .map(replica -> pool.findEndpoint(replica.serverNumber()))
              .filter(Objects::nonNull)
              .toList();
      failRequest(lookup.request, Failures.createNoReplica(lookup, endpoints));
    }
  }

  private boolean tryStartSuccessor(KeyLookup lookup, TableView table, long nowNanos) {
    VersionRouting successor =
        table.versionRule.selectSuccessor(table.routing, lookup.version, lookup.successorVersion);
    if (successor != null) {
      startLookups(lookup.request, table, successor, nowNanos);
    }
    return successor != null;
  }

  private boolean trySendToNextReplica(KeyLookup lookup, List<Replica> replicas, long nowNanos) {
    Endpoint endpoint =
        selector.selectReplica(replicas, lookup, ReplicaSelector.ANY_REPLICA, nowNanos);
    if (endpoint != null) {
      startHedgeTimer(lookup, nowNanos);
      sendAttempt(lookup, endpoint, nowNanos);
    }
    return endpoint != null;
  }

  private static void sendAttempt(KeyLookup lookup, Endpoint endpoint, long nowNanos) {
    Attempt attempt = new Attempt(lookup, endpoint, nowNanos);
    lookup.lastAttempt = attempt;
    lookup.attemptCount++;
    lookup.inFlightCount++;
    endpoint.acquireConnection(nowNanos).writeLookup(attempt);
  }

  /**
   * Returns null, after routing the request again, if its table or version is no longer current.
   */
  private @Nullable TableView findTableOrReroute(KeyLookup lookup, long nowNanos) {
    TableView table = findTable(lookup.request.table);
    VersionRouting current = table == null ? null : selectVersion(table, lookup.request);
    if (current != null && current.version() <= lookup.version) {
      return table;
    }
    routeRequest(lookup.request, nowNanos);
    return null;
  }

  /**
   * Returns the version to request. A token that names a staging version is valid only once the
   * leases on the activated version have expired, so that one is requested, for the error that
   * names its successor. Its answers are never delivered.
   */
  private @Nullable VersionRouting selectVersion(TableView table, Request<?> request) {
    VersionRouting version = selectDeliverableVersion(table, request.minVersion);
    return version == null && table.isStaging(request.minVersion)
        ? selectDeliverableVersion(table, FlipstoreClient.ANY_VERSION)
        : version;
  }

  private @Nullable VersionRouting selectDeliverableVersion(TableView table, long minVersion) {
    return table.versionRule.selectVersion(table.routing, state.settings.zone(), minVersion);
  }

  private @Nullable TableView findTable(String name) {
    TableView table = tables.get(name);
    if (table == null) {
      TableRouting tableRouting =
          name.equals(WarmUp.TABLE)
              ? WarmUp.createTableRouting(routing, pool)
              : routing.tables().get(name);
      if (tableRouting != null && !tableRouting.versions().isEmpty()) {
        table = new TableView(tableRouting, state.getVersionRule(name));
        tables.put(name, table);
      }
    }
    return table;
  }

  private FlipstoreException createTimeoutFailure(Request<?> request) {
    TableView table = findTable(request.table);
    return table != null && selectDeliverableVersion(table, request.minVersion) == null
        ? Failures.createNoVersion(request, table.versionRule.getFloor())
        : Failures.createTimeout(request.table, state.settings.timeout());
  }

  private static boolean isSilent(Endpoint endpoint, long durationNanos, long nowNanos) {
    Connection connection = endpoint.getConnection();
    return connection == null || connection.getNanosSinceInput(nowNanos) >= durationNanos;
  }
}
