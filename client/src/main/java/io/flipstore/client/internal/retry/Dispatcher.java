package io.flipstore.client.internal.retry;

import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.client.RateLimitedException;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.client.internal.routing.FloorMode;
import io.flipstore.client.internal.routing.RoutingState;
import io.flipstore.client.internal.routing.RoutingView;
import io.flipstore.client.internal.routing.TableView;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Lane;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests from version selection to completion or timeout, and leaves the choice of replicas
 * to a {@link LookupSender} and a {@link RetryPolicy}. Confined to one event loop.
 */
public final class Dispatcher implements Router {
  /** Receives the end of each request, before its future completes. */
  public interface Listener {
    void recordSuccess(Request<?> request, long nowNanos);

    void recordFailure(Request<?> request, FlipstoreException failure);
  }

  /** Bounds the retries against servers that accept a connection and then close it. */
  private static final int MAX_ATTEMPTS = 24;

  private static final long MAX_BATCH_BYTES =
      Math.max(Limits.MAX_VALUE_BYTES, Runtime.getRuntime().maxMemory() / 8);

  private final Listener listener;
  private final RoutingState state;
  private final LookupCounters counters;
  private final ConnectionPool pool;
  private final RoutingView routing;
  private final LookupSender sender;
  private final RetryPolicy retries;
  private final CacheStage cache;
  private final AtomicInteger pendingKeyCount;
  private final long rerouteDelayNanos;
  private final DeadlineQueue deadlines;

  /** Lookups whose remaining replicas have not received the version yet. */
  private final TimerQueue<KeyLookup> lookupsAwaitingServers = new TimerQueue<>();

  private final Map<String, ValueLengths> valueLengthsByTable = new HashMap<>();
  private final Set<Request<?>> requestsAwaitingRouting = new LinkedHashSet<>();

  /** Whether one of {@link #requestsAwaitingRouting} may have a token of another cluster. */
  private boolean hasForeignToken;

  public Dispatcher(
      ConnectionPool pool,
      RoutingState state,
      LookupCounters counters,
      Listener listener,
      AtomicInteger pendingKeyCount,
      long nowNanos) {
    this.pool = pool;
    this.state = state;
    this.counters = counters;
    this.listener = listener;
    this.pendingKeyCount = pendingKeyCount;
    routing = new RoutingView(pool, state);
    sender = new LookupSender(pool, this, nowNanos);
    retries = new RetryPolicy(pool, sender, this, counters, nowNanos);
    cache = new CacheStage(pool.settings.cacheSize(), this, sender, counters);
    rerouteDelayNanos = pool.settings.failoverDelay().toNanos();
    deadlines = new DeadlineQueue(pool.settings.timeout().toNanos());
  }

  public long getUsualLatencyNanos() {
    return retries.getUsualLatencyNanos();
  }

  public long getHedgeDelayNanos() {
    return retries.getHedgeDelayNanos();
  }

  /** Adopts the client's newest routing, and resumes the requests that waited for it. */
  public void refreshRouting(long nowNanos) {
    if (!routing.tryRefresh(nowNanos)) {
      return;
    }
    List<Request<?>> resumed = List.copyOf(requestsAwaitingRouting);
    requestsAwaitingRouting.clear();
    for (Request<?> request : resumed) {
      routeRequest(request, nowNanos);
    }
  }

  /** Returns whether a request needs newer routing than the client has. */
  public boolean isAwaitingRouting() {
    return !requestsAwaitingRouting.isEmpty();
  }

  public boolean hasForeignToken() {
    return hasForeignToken;
  }

  /**
   * Fails the requests with a token of another cluster. The routing must be known to be current.
   */
  public void failForeignTokens() {
    hasForeignToken = false;
    for (Request<?> request : List.copyOf(requestsAwaitingRouting)) {
      TableView table = routing.findTable(request.table);
      if (table != null && table.isForeignToken(request.minVersion)) {
        failRequest(request, Failures.createForeignToken(request, table.getHighestVersion()));
      }
    }
  }

  public void startRequest(Request<?> request, long nowNanos) {
    deadlines.addRequest(request);
    request.sheddingRank = pool.random.nextDouble();
    routeRequest(request, nowNanos);
  }

  /**
   * Starts {@code request} on a thread that holds the loop's lock, and returns false, with no
   * change, if the loop must start it. It completes no future and uses no connection.
   */
  public boolean tryStartOnCallerThread(Request<?> request, long nowNanos) {
    TableView table = routing.isCurrent() ? routing.findTable(request.table) : null;
    if (table == null
        || request.keys.length != 1
        || request.observer != null
        || table.selectVersion(request.minVersion) == null
        || !pool.isReadyForDatagram()) {
      return false;
    }
    sender.isCallerThread = true;
    try {
      startRequest(request, nowNanos);
    } finally {
      sender.isCallerThread = false;
    }
    pool.flushDatagrams(nowNanos);
    return true;
  }

  /** Returns the time after which a lookup at a server that is not suspected needs a timer. */
  public long getFirstTimerNanos() {
    return retries.getUnsuspectedCheckNanos();
  }

  public void handleAnswer(LookupFrame frame, byte @Nullable [] value, long nowNanos) {
    Attempt attempt = (Attempt) frame;
    boolean isFirst = !attempt.lookup.isDone;
    if (isFirst) {
      if (attempt.endpoint.isCrossZone) {
        counters.crossZoneAnswerCount.increment();
      }
      attempt.lookup.request.lastAnswer = attempt;
      FieldSelection fields = attempt.lookup.request.fields;
      if (fields != null && value != null) {
        value = fields.projectValue(value); // The server may have sent the whole value.
      }
      cache.storeAnswer(attempt, value);
      completeLookup(attempt.lookup, value, nowNanos);
      cache.resumeJoinedLookups(attempt.lookup, nowNanos);
    }
    retries.endAttempt(
        attempt, isFirst ? Attempt.Outcome.FIRST_ANSWER : Attempt.Outcome.LATE_ANSWER, nowNanos);
  }

  public void handleLargeValue(LookupFrame frame, long nowNanos) {
    Attempt attempt = (Attempt) frame;
    if (!attempt.lookup.isDone && attempt.lookup.lane != Lane.LARGE_VALUE) {
      attempt.lookup.lane = Lane.LARGE_VALUE;
      retries.supersedeOtherAttempts(attempt, nowNanos);
    }
    repeatLookup(frame, nowNanos);
  }

  public void handleLongValue(LookupFrame frame, long nowNanos) {
    retries.repeatOnConnection((Attempt) frame, nowNanos);
  }

  /** Ends the request of a value that the transfer budget had no room for. */
  public void handleDroppedValue(LookupFrame frame, int valueBytes, long nowNanos) {
    Attempt attempt = (Attempt) frame;
    if (!attempt.lookup.isDone) {
      Request<?> request = attempt.lookup.request;
      if (request.observer == null) {
        shedRequest(request);
      } else {
        request.observer.recordDroppedValue(valueBytes);
        cancelRequest(request);
      }
    }
    retries.endAttempt(attempt, Attempt.Outcome.LATE_ANSWER, nowNanos);
  }

  /** Ends the requests that wait for routing and that their observers have abandoned. */
  public void cancelAbandonedRequests() {
    requestsAwaitingRouting.stream()
        .filter(request -> request.observer != null && request.observer.isAbandoned())
        .toList()
        .forEach(this::cancelRequest);
  }

  public void removeExpiredAnswers(long nowNanos) {
    cache.removeExpiredAnswers(nowNanos);
  }

  /** Empties the cache, whose answers a revoked token must not outlast. */
  public void removeCachedAnswers() {
    cache.removeAllAnswers();
  }

  private void awaitRouting(Request<?> request) {
    requestsAwaitingRouting.add(request);
    if (request.observer != null) {
      releasePendingKeys(request);
      request.observer.recordRoutingWait();
    }
  }

  private void cancelRequest(Request<?> request) {
    request.cancelLookups();
    requestsAwaitingRouting.remove(request);
    releaseRequest(request);
    request.future.completeExceptionally(new CancellationException("The observer ended the call"));
    forgetRequest(request);
  }

  private void releasePendingKeys(Request<?> request) {
    pendingKeyCount.addAndGet(-request.pendingKeyCount);
    request.pendingKeyCount = 0;
  }

  void completeLookup(KeyLookup lookup, byte @Nullable [] value, long nowNanos) {
    lookup.markDone();
    Request<?> request = lookup.request;
    request.valueBytes += value == null ? 0 : value.length;
    Objects.requireNonNull(request.valueLengths).recordLength(value == null ? 0 : value.length);
    if (request.valueBytes > MAX_BATCH_BYTES) {
      failRequest(request, Failures.createBatchTooLarge(MAX_BATCH_BYTES));
      return;
    }
    if (request.observer != null
        && !request.observer.tryKeepAnswer(value == null ? 0 : value.length)) {
      cancelRequest(request);
      return;
    }
    request.results[lookup.keyIndex] = new LookupResult(lookup.version, request.buildId, value);
    if (--request.unansweredCount > 0) {
      return;
    }
    VersionRule rule = Objects.requireNonNull(request.versionRule);
    if (lookup.version < request.minVersion) {
      // The predecessor of the token's version is still served; see TableView.selectVersion.
      // The activation may have arrived while the lookup was in flight.
      if (findTableOrReroute(lookup, nowNanos) != null) {
        awaitRouting(request);
      }
    } else if (lookup.version < rule.getUncertainVersion()) {
      failRequest(request, Failures.createUncertainVersion(request.table, lookup.version));
    } else if (state.floorMode == FloorMode.NONE || rule.tryDeliver(lookup.version)) {
      releaseRequest(request);
      listener.recordSuccess(request, nowNanos);
      request.completeFuture();
      forgetRequest(request);
    } else {
      routeRequest(request, nowNanos);
    }
  }

  public void handleError(LookupFrame frame, ErrorReply error, long nowNanos) {
    Attempt attempt = (Attempt) frame;
    KeyLookup lookup = attempt.lookup;
    attempt.errorCode = error.code();
    lookup.recordError(error);
    lookup.isServerBehind |=
        error.routingRevision() < routing.getRevision()
            && error.code() == ErrorCode.UNKNOWN_VERSION
            && attempt.endpoint.recordRoutingLag(error.routingRevision(), nowNanos);
    if (error.code() == ErrorCode.PERMISSION_DENIED && !lookup.isDone) {
      cache.removeAllAnswers();
      failRequest(lookup.request, Failures.createAccessDenied(lookup.request.table));
    } else if (error.code() == ErrorCode.RATE_LIMITED && !lookup.isDone) {
      failRequest(lookup.request, new RateLimitedException(error.message()));
    }
    retries.endAttempt(attempt, Attempt.Outcome.ERROR, nowNanos);
  }

  /** Retries a lookup, on the same server if that is still the best. */
  public void repeatLookup(LookupFrame frame, long nowNanos) {
    Attempt attempt = (Attempt) frame;
    retries.endAttempt(
        attempt,
        attempt.lookup.attemptCount < MAX_ATTEMPTS
            ? Attempt.Outcome.REPEATABLE
            : Attempt.Outcome.ERROR,
        nowNanos);
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  public long getNanosToNextTimer(long nowNanos) {
    Request<?> earliest = deadlines.peekEarliest();
    long transportNanos = pool.getNanosToNextTimer(nowNanos);
    return earliest == null
        ? transportNanos
        : Math.min(
            Math.min(
                Math.min(transportNanos, cache.getNanosToNextTimer(nowNanos)),
                earliest.getRemainingNanos(nowNanos)),
            Math.min(
                lookupsAwaitingServers.getRemainingNanos(rerouteDelayNanos, nowNanos),
                Math.min(
                    sender.getNanosToNextTimer(nowNanos), retries.getNanosToNextTimer(nowNanos))));
  }

  public void expireTimers(long nowNanos) {
    cache.expireTimers(nowNanos);
    Request<?> request;
    while ((request = deadlines.peekEarliest()) != null
        && request.getRemainingNanos(nowNanos) <= 0) {
      if (!requestsAwaitingRouting.contains(request)) {
        sender.recordTimeout(request, nowNanos);
      }
      request.hasTimedOut = true;
      failRequest(request, createTimeoutFailure(request));
    }
    for (KeyLookup lookup;
        (lookup = lookupsAwaitingServers.pollExpired(rerouteDelayNanos, nowNanos)) != null; ) {
      routeRequest(lookup.request, nowNanos);
    }
    sender.expireTimers(nowNanos);
    retries.expireTimers(nowNanos);
    pool.expireTimers(nowNanos);
  }

  public void failAllRequests(Supplier<FlipstoreException> failureFactory) {
    for (Request<?> request; (request = deadlines.peekEarliest()) != null; ) {
      failRequest(request, failureFactory.get());
    }
  }

  @Override
  public void shedRequest(Request<?> request) {
    failRequest(request, Failures.createNoCapacity(request));
  }

  private void failRequest(Request<?> request, FlipstoreException failure) {
    request.cancelLookups();
    requestsAwaitingRouting.remove(request);
    counters.errorCount.add(request.keys.length);
    releaseRequest(request);
    listener.recordFailure(request, failure);
    request.future.completeExceptionally(failure);
    forgetRequest(request);
  }

  /** Runs after the future has completed, so that an error before that leaves it tracked. */
  private void forgetRequest(Request<?> request) {
    deadlines.removeRequest(request);
    request.discardData();
  }

  private void releaseRequest(Request<?> request) {
    counters.lookupCount.add(request.keys.length);
    releasePendingKeys(request);
  }

  private void routeRequest(Request<?> request, long nowNanos) {
    request.cancelLookups();
    TableView table = routing.findTable(request.table);
    if (table == null) {
      failRequest(
          request,
          routing.isReadable(request.table)
              ? Failures.createUnknownTable(request.table)
              : Failures.createAccessDenied(request.table));
      return;
    }
    VersionRouting version = table.selectVersion(request.minVersion);
    if (version == null) {
      // The activation may have happened already and be on its way to this client.
      hasForeignToken |= table.isForeignToken(request.minVersion);
      awaitRouting(request);
    } else {
      startLookups(request, table, version, nowNanos);
    }
  }

  private void startLookups(
      Request<?> request, TableView table, VersionRouting version, long nowNanos) {
    // A reply to a lookup of the previous version must not reach the results of this one.
    request.cancelLookups();
    if (request.lookups.length > 0) {
      counters.retryCount.add(request.keys.length);
      CallTracer.recordRestart(request);
      request.lastAnswer = null;
      Arrays.fill(request.results, null);
      if (request.observer != null) {
        request.observer.recordRestart();
      }
    }
    request.valueLengths =
        valueLengthsByTable.computeIfAbsent(request.table, unused -> new ValueLengths());
    boolean hasLongValues = request.valueLengths.areMostlyLong();
    pool.hasTableOfLongValues |= hasLongValues;
    KeyLookup[] lookups = new KeyLookup[request.keys.length];
    for (int index = 0; index < lookups.length; index++) {
      long keyHash = table.hashKey(version, request.keys[index]);
      int partition = KeyHasher.getPartition(keyHash, version.partitionCount());
      lookups[index] =
          new KeyLookup(
              request,
              index,
              version.version(),
              table.getQualifiedBuildId(version),
              keyHash,
              partition);
      lookups[index].needsConnection |= hasLongValues;
    }
    request.lookups = lookups;
    request.versionRule = table.versionRule;
    request.buildId = table.getBuildIdText(version);
    request.unansweredCount = lookups.length;
    request.valueBytes = 0;
    cache.startLookups(request, table, nowNanos);
  }

  @Override
  public void handleNoReplica(KeyLookup lookup, TableView table, long nowNanos) {
    boolean isOverloaded = lookup.isRefusedAsOverloaded();
    if (!isOverloaded && lookup.highestServerRevision > routing.getRevision()) {
      lookup.request.cancelLookups();
      awaitRouting(lookup.request);
    } else if (lookup.isServerBehind) {
      if (lookup.successorVersion == 0 || !tryStartSuccessor(lookup, table, nowNanos)) {
        lookupsAwaitingServers.startTimer(lookup, nowNanos);
      }
    } else if (isOverloaded || !tryStartSuccessor(lookup, table, nowNanos)) {
      if (isOverloaded) {
        sender.recordOverload(lookup.request, nowNanos);
      }
      List<Endpoint> endpoints =
          table.getReplicas(lookup.version, lookup.partition).stream()
              .map(replica -> pool.findEndpoint(replica.serverNumber()))
              .filter(Objects::nonNull)
              .toList();
      failRequest(
          lookup.request,
          Failures.createNoReplica(lookup, endpoints, state.revisionConflict, nowNanos));
    }
  }

  @Override
  public boolean tryStartSuccessor(KeyLookup lookup, TableView table, long nowNanos) {
    VersionRouting successor =
        table.versionRule.selectSuccessor(table.routing, lookup.version, lookup.successorVersion);
    if (successor != null) {
      startLookups(lookup.request, table, successor, nowNanos);
    }
    return successor != null;
  }

  @Override
  public @Nullable TableView findTableOrReroute(KeyLookup lookup, long nowNanos) {
    TableView table = routing.findTable(lookup.request.table);
    VersionRouting current = table == null ? null : table.selectVersion(lookup.request.minVersion);
    if (current != null && current.version() <= lookup.version) {
      return table;
    }
    routeRequest(lookup.request, nowNanos);
    return null;
  }

  private FlipstoreException createTimeoutFailure(Request<?> request) {
    if (request.lacksCapacity()) {
      return Failures.createNoCapacity(request);
    }
    TableView table = routing.findTable(request.table);
    return table != null && table.selectDeliverableVersion(request.minVersion) == null
        ? Failures.createNoVersion(request, table.versionRule.getFloor(), table.getHighestVersion())
        : Failures.createTimeout(request);
  }
}
