package io.flipstore.client.internal;

import io.flipstore.client.AccessDeniedException;
import io.flipstore.client.ClientClosedException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Lane;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests from version selection to completion or timeout, and leaves the choice of replicas
 * to a {@link LookupSender}. Confined to one event loop.
 */
final class Dispatcher implements LookupSender.Router {

  /** Bounds the retries against servers that accept a connection and then close it. */
  private static final int MAX_ATTEMPTS = 24;

  private static final long MAX_BATCH_BYTES =
      Math.max(Limits.MAX_VALUE_BYTES, Runtime.getRuntime().maxMemory() / 8);

  final LookupRecorder recorder;
  private final ClientState state;
  private final ConnectionPool pool;
  private final RoutingView routing;
  private final LookupSender sender;
  private final AtomicInteger pendingKeyCount;
  private final long rerouteDelayNanos;
  private final DeadlineQueue deadlines;

  /** Lookups whose remaining replicas have not received the version yet. */
  private final TimerQueue<KeyLookup> lookupsAwaitingServers = new TimerQueue<>();

  private final Set<Request<?>> requestsAwaitingRouting = new LinkedHashSet<>();

  Dispatcher(ConnectionPool pool, AtomicInteger pendingKeyCount) {
    this.state = pool.state;
    this.pool = pool;
    recorder = new LookupRecorder(state);
    this.pendingKeyCount = pendingKeyCount;
    routing = new RoutingView(pool);
    sender = new LookupSender(pool, this);
    rerouteDelayNanos = state.settings.failoverDelay().toNanos();
    deadlines = new DeadlineQueue(state.settings.timeout().toNanos());
  }

  long getHedgeDelayNanos() {
    return sender.getHedgeDelayNanos();
  }

  /** Adopts the client's newest routing, and resumes the requests that waited for it. */
  void refreshRouting(long nowNanos) {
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
  boolean isAwaitingRouting() {
    return !requestsAwaitingRouting.isEmpty();
  }

  void startRequest(Request<?> request, long nowNanos) {
    deadlines.addRequest(request);
    request.sheddingRank = pool.random.nextDouble();
    routeRequest(request, nowNanos);
  }

  void handleAnswer(Attempt attempt, byte @Nullable [] value, long nowNanos) {
    sender.recordAnswer(attempt, nowNanos);
    if (!attempt.lookup.isDone) {
      completeLookup(attempt, value, nowNanos);
    }
    sender.finishAttempt(attempt, nowNanos);
  }

  void handleLargeValue(Attempt attempt, long nowNanos) {
    attempt.lookup.lane = Lane.LARGE_VALUE;
    repeatAttempt(attempt, nowNanos);
  }

  private void completeLookup(Attempt attempt, byte @Nullable [] value, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    lookup.markDone();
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
    VersionRule rule = Objects.requireNonNull(request.versionRule);
    if (lookup.version < request.minVersion) {
      // The predecessor of the token's version is still served; see TableView.selectVersion.
      // The activation may have arrived while the lookup was in flight.
      if (findTableOrReroute(lookup, nowNanos) != null) {
        requestsAwaitingRouting.add(request);
      }
    } else if (lookup.version < rule.getUncertainVersion()) {
      failRequest(request, Failures.createUncertainVersion(request.table, lookup.version));
    } else if (state.floorMode == FloorMode.NONE || rule.tryDeliver(lookup.version)) {
      releaseRequest(request);
      recorder.recordSuccess(request, nowNanos);
      request.completeFuture();
    } else {
      routeRequest(request, nowNanos);
    }
  }

  void handleError(Attempt attempt, ErrorReply error, long nowNanos) {
    KeyLookup lookup = attempt.lookup;
    if (error.code() != ErrorCode.PERMISSION_DENIED) {
      sender.recordError(attempt, error.code(), nowNanos);
      lookup.recordError(error);
      lookup.isServerBehind |=
          error.routingRevision() < routing.getRevision()
              && error.code() == ErrorCode.UNKNOWN_VERSION
              && attempt.endpoint.recordRoutingLag(error.routingRevision(), nowNanos);
      sender.retryLookup(attempt, nowNanos);
    } else if (!lookup.isDone) {
      String message = "The token has no read right on table '" + lookup.request.table + "'";
      failRequest(lookup.request, new AccessDeniedException(message));
    }
  }

  /** Retries a lookup, on the same server if that is still the best. */
  void repeatAttempt(Attempt attempt, long nowNanos) {
    attempt.isRepeatable = attempt.lookup.attemptCount < MAX_ATTEMPTS;
    sender.retryLookup(attempt, nowNanos);
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    Request<?> earliest = deadlines.peekEarliest();
    return earliest == null
        ? Long.MAX_VALUE
        : Math.min(
            earliest.getRemainingNanos(nowNanos),
            Math.min(
                lookupsAwaitingServers.getRemainingNanos(rerouteDelayNanos, nowNanos),
                sender.getNanosToNextTimer(nowNanos)));
  }

  void expireTimers(long nowNanos) {
    Request<?> request;
    while ((request = deadlines.peekEarliest()) != null
        && request.getRemainingNanos(nowNanos) <= 0) {
      failRequest(request, createTimeoutFailure(request));
    }
    for (KeyLookup lookup;
        (lookup = lookupsAwaitingServers.pollExpired(rerouteDelayNanos, nowNanos)) != null; ) {
      routeRequest(lookup.request, nowNanos);
    }
    sender.expireTimers(nowNanos);
  }

  void failAllRequests() {
    for (Request<?> request; (request = deadlines.peekEarliest()) != null; ) {
      failRequest(request, new ClientClosedException("The client is closed"));
    }
  }

  @Override
  public void failRequest(Request<?> request, FlipstoreException failure) {
    sender.recordFailure(request, failure);
    request.cancelLookups();
    requestsAwaitingRouting.remove(request);
    state.errorCount.add(request.keys.length);
    releaseRequest(request);
    recorder.recordFailure(request, failure);
    request.future.completeExceptionally(failure);
  }

  private void releaseRequest(Request<?> request) {
    deadlines.removeRequest(request);
    state.lookupCount.add(request.keys.length);
    pendingKeyCount.addAndGet(-request.keys.length);
  }

  private void routeRequest(Request<?> request, long nowNanos) {
    request.cancelLookups();
    TableView table = routing.findTable(request.table);
    if (table == null) {
      failRequest(request, Failures.createUnknownTable(request.table));
      return;
    }
    VersionRouting version = table.selectVersion(request.minVersion);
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
          new KeyLookup(
              request, index, version.version(), table.getQualifiedBuildId(version), partition);
    }
    request.lookups = lookups;
    request.versionRule = table.versionRule;
    request.unansweredCount = lookups.length;
    request.valueBytes = 0;
    sender.startLookups(request, table, nowNanos);
  }

  @Override
  public void handleNoReplica(KeyLookup lookup, TableView table, long nowNanos) {
    boolean isOverloaded = lookup.isRefusedAsOverloaded();
    if (!isOverloaded && lookup.highestServerRevision > routing.getRevision()) {
      lookup.request.cancelLookups();
      requestsAwaitingRouting.add(lookup.request);
    } else if (lookup.isServerBehind) {
      if (lookup.successorVersion == 0 || !tryStartSuccessor(lookup, table, nowNanos)) {
        lookupsAwaitingServers.startTimer(lookup, nowNanos);
      }
    } else if (isOverloaded || !tryStartSuccessor(lookup, table, nowNanos)) {
      List<Endpoint> endpoints =
          table.getReplicas(lookup).stream()
              .map(replica -> pool.findEndpoint(replica.serverNumber()))
              .filter(Objects::nonNull)
              .toList();
      failRequest(
          lookup.request, Failures.createNoReplica(lookup, endpoints, state.revisionConflict));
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
    TableView table = routing.findTable(request.table);
    return table != null && table.selectDeliverableVersion(request.minVersion) == null
        ? Failures.createNoVersion(request, table.versionRule.getFloor())
        : Failures.createTimeout(request.table, Duration.ofNanos(request.timeoutNanos));
  }
}
