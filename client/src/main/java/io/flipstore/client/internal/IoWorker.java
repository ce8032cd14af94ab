package io.flipstore.client.internal;

import io.flipstore.client.ClientClosedException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.OverloadedException;
import io.flipstore.client.internal.retry.Dispatcher;
import io.flipstore.client.internal.retry.Failures;
import io.flipstore.client.internal.retry.Request;
import io.flipstore.client.internal.routing.RoutingSubscription;
import io.flipstore.client.internal.routing.Startup;
import io.flipstore.client.internal.transport.Connection;
import io.flipstore.client.internal.transport.ConnectionListener;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.client.internal.transport.LookupFrame;
import io.flipstore.client.internal.transport.SocketConnection;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.RoutingPush;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs one client's dispatcher, connections and routing subscription on one event loop.
 *
 * <p>Callers hand over requests through a queue and wake the loop only if it is not already
 * scheduled, so a burst shares one wake-up and one write per server. One timer serves all lookups.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Periodic tasks stop by checking isClosed.
final class IoWorker implements ConnectionListener {
  private static final int MAX_KEYS_PER_DRAIN = 512;
  private static final long STARTUP_POLL_MILLIS = 5;
  private static final long TIMER_SLACK_NANOS = 50_000;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;

  /** A routing source sends something at least four times in this time. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClientState state;
  private final EventLoop eventLoop;
  private final Queue<Request<?>> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final AtomicInteger pendingKeyCount = new AtomicInteger();
  private final CompletableFuture<@Nullable Void> startupResult = new CompletableFuture<>();
  private final Runnable drainTask = this::drainSubmissions;
  private final Runnable timerTask = this::expireTimers;
  private volatile @Nullable String readinessFailure = "The client has no current routing yet";
  private volatile boolean isClosed;
  private volatile int connectionCount;
  private volatile long hedgeDelayNanos;

  // Confined to the event loop.
  private final ConnectionPool pool;

  private final LookupRecorder recorder;
  private final Dispatcher dispatcher;
  private final RoutingSubscription subscription;
  private final ReportSender reports;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;
  private boolean hasStarted;

  IoWorker(ClientState state, EventLoop eventLoop) {
    this.state = state;
    this.eventLoop = eventLoop;
    pool =
        new ConnectionPool(
            state.transport,
            eventLoop,
            this,
            SocketConnection::openConnection,
            new SplittableRandom());

    recorder = new LookupRecorder(state);
    dispatcher =
        new Dispatcher(
            pool, state.routing, state.counters, recorder, pendingKeyCount, System.nanoTime());
    subscription = new RoutingSubscription(pool, state.routing);
    reports = new ReportSender(pool, recorder);
  }

  void start() {
    eventLoop.execute(() -> {
      long nowNanos = System.nanoTime();
      pool.applyRouting(Routing.EMPTY, nowNanos);
      pollStartup(new Startup(pool, state.routing, subscription, nowNanos), nowNanos);
    });
  }

  /** Returns a future that fails at the bootstrap timeout; the worker keeps trying after that. */
  CompletableFuture<@Nullable Void> getStartupResult() {
    return startupResult;
  }

  LookupRecorder getRecorder() {
    return recorder;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  @Nullable String getReadinessFailure() {
    return readinessFailure;
  }

  int getPendingKeyCount() {
    return pendingKeyCount.get();
  }

  int getConnectionCount() {
    return connectionCount;
  }

  long getHedgeDelayNanos() {
    return hedgeDelayNanos;
  }

  /** Accepts a request from any thread. */
  void submitRequest(Request<?> request) {
    int limit = state.settings.maxPendingLookups();
    if (pendingKeyCount.addAndGet(request.keys.length) > limit) {
      rejectRequest(
          request, new OverloadedException("Pending lookups exceed max_pending_lookups " + limit));
      return;
    }
    submissions.add(request);
    if (isClosed) {
      rejectSubmissions();
    } else {
      scheduleDrain();
    }
  }

  /**
   * Returns a future that completes once pending requests have failed and connections are closed.
   */
  CompletableFuture<Void> close() {
    isClosed = true;
    return CompletableFuture.runAsync(
        () -> {
          rejectSubmissions();
          dispatcher.failAllRequests();
          reports.sendReport(System.nanoTime());
          pool.flushConnections();
          pool.listEndpoints().forEach(Endpoint::close);
          connectionCount = 0;
          cancelTimer();
        },
        eventLoop);
  }

  @Override
  public void onAnswer(LookupFrame frame, byte @Nullable [] value, long nowNanos) {
    dispatcher.handleAnswer(frame, value, nowNanos);
  }

  @Override
  public void onDroppedValue(LookupFrame frame, int valueBytes, long nowNanos) {
    dispatcher.handleDroppedValue(frame, valueBytes, nowNanos);
  }

  @Override
  public void onLargeValue(LookupFrame frame, long nowNanos) {
    dispatcher.handleLargeValue(frame, nowNanos);
  }

  @Override
  public void onError(Endpoint endpoint, LookupFrame frame, ErrorReply error, long nowNanos) {
    subscription.requestRevision(endpoint, error.routingRevision(), nowNanos);
    dispatcher.handleError(frame, error, nowNanos);
  }

  @Override
  public void onRouting(Endpoint endpoint, RoutingPush push, long nowNanos) {
    subscription.applyPush(endpoint, push, nowNanos, this::finishEvent);
  }

  @Override
  public void onReadComplete() {
    finishEvent();
  }

  @Override
  public void onClose(Endpoint endpoint, List<LookupFrame> unansweredFrames) {
    long nowNanos = System.nanoTime();
    subscription.removeSource(endpoint);
    for (LookupFrame frame : unansweredFrames) {
      dispatcher.repeatLookup(frame, nowNanos);
    }
    finishEvent();
  }

  private void scheduleDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      try {
        eventLoop.execute(drainTask);
      } catch (RejectedExecutionException e) {
        rejectSubmissions();
      }
    }
  }

  private void drainSubmissions() {
    if (isClosed) {
      return;
    }
    long nowNanos = System.nanoTime();
    dispatcher.refreshRouting(nowNanos);
    Request<?> request;
    for (int keyCount = 0;
        keyCount < MAX_KEYS_PER_DRAIN && (request = submissions.poll()) != null;
        keyCount += request.keys.length) {
      if (hasStarted) {
        dispatcher.startRequest(request, nowNanos);
      } else {
        rejectRequest(request, createStartupFailure());
      }
    }
    finishEvent();
    isDrainScheduled.set(false);
    if (!submissions.isEmpty() && isDrainScheduled.compareAndSet(false, true)) {
      // Unlike execute, schedule lets the loop read its sockets before the next drain.
      eventLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void rejectSubmissions() {
    for (Request<?> request; (request = submissions.poll()) != null; ) {
      rejectRequest(request, new ClientClosedException("The client is closed"));
    }
  }

  private void rejectRequest(Request<?> request, FlipstoreException failure) {
    pendingKeyCount.addAndGet(-request.keys.length);
    state.counters.errorCount.add(request.keys.length);
    state.counters.lookupCount.add(request.keys.length);
    recorder.recordFailure(request, failure);
    request.future.completeExceptionally(failure);
  }

  private void expireTimers() {
    timer = null;
    dispatcher.expireTimers(System.nanoTime());
    finishEvent();
  }

  /** Sends the frames that an event produced and schedules the next timer. */
  private void finishEvent() {
    if (isClosed) {
      return;
    }
    dispatcher.refreshRouting(System.nanoTime());
    pool.flushConnections();
    long nowNanos = System.nanoTime();
    long delayNanos = dispatcher.getNanosToNextTimer(nowNanos);
    if (delayNanos == Long.MAX_VALUE) {
      // Cancelling costs far less than an unnecessary wake-up.
      cancelTimer();
    } else if (timer == null || timerDeadlineNanos - nowNanos > delayNanos + TIMER_SLACK_NANOS) {
      cancelTimer();
      timerDeadlineNanos = nowNanos + delayNanos;
      timer = eventLoop.schedule(timerTask, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void pollStartup(Startup startup, long startNanos) {
    if (isClosed) {
      return;
    }
    long nowNanos = System.nanoTime();
    dispatcher.refreshRouting(nowNanos);
    if (startup.pollReadiness(nowNanos)) {
      hasStarted = true;
      runMaintenance();
      startupResult.complete(null);
      return;
    }
    if (!startupResult.isDone()
        && (startup.isTokenRefused()
            || nowNanos - startNanos > state.settings.bootstrapTimeout().toNanos())) {
      if (startup.isAwaitingZoneMajority() && !startup.isTokenRefused()) {
        // The application starts, and its lookups fail until enough servers answer.
        startupResult.complete(null);
      } else {
        startupResult.completeExceptionally(createStartupFailure());
      }
    }
    if (startupResult.isDone()) {
      closeSilentConnections(nowNanos);
    }
    finishEvent();
    eventLoop.schedule(
        () -> pollStartup(startup, startNanos), STARTUP_POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** A new connection to the address of a load balancer may reach a server that answers. */
  private void closeSilentConnections(long nowNanos) {
    for (Endpoint endpoint : pool.listEndpoints()) {
      Connection connection = endpoint.getConnection();
      if (connection != null && connection.getReplyWaitNanos(nowNanos) > 2 * MAX_SILENCE_NANOS) {
        connection.close(
            "no reply for "
                + TimeUnit.NANOSECONDS.toMillis(connection.getReplyWaitNanos(nowNanos))
                + " ms");
      }
    }
  }

  private boolean hasAnsweringServer(long nowNanos) {
    for (Endpoint endpoint : pool.listEndpoints()) {
      Connection connection = endpoint.getConnection();
      if (connection != null
          && connection.isEstablished()
          && !endpoint.isDown()
          && connection.getNanosSinceInput(nowNanos) < MAX_SILENCE_NANOS) {
        return true;
      }
    }
    return false;
  }

  private FlipstoreException createStartupFailure() {
    String summary =
        state.routing.routingLog.getRouting().revision() == 0
            ? "No routing received from the bootstrap servers"
            : "The routing may be out of date: no answering server is in contact with the coordinators";
    return Failures.createUnreachable(summary, pool.listEndpoints());
  }

  private void runMaintenance() {
    if (isClosed) {
      return;
    }
    eventLoop.schedule(this::runMaintenance, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    if (state.settings.tokenFile() != null) {
      state.transport.credentials.scheduleReload();
    }
    long nowNanos = System.nanoTime();
    subscription.maintainSources(dispatcher.getUsualLatencyNanos(), nowNanos);
    if (dispatcher.isAwaitingRouting()) {
      dispatcher.cancelAbandonedRequests();
      subscription.addExtraSources(nowNanos);
    }
    reports.sendReportIfDue(state.counters.lookupCount.sum(), nowNanos);
    connectionCount = pool.maintainConnections(nowNanos);
    readinessFailure =
        !hasAnsweringServer(nowNanos)
            ? Failures.createUnreachable("No server is reachable", pool.listEndpoints())
                .getMessage()
            : state.routing.revisionConflict;
    hedgeDelayNanos = dispatcher.getHedgeDelayNanos();
    finishEvent();
  }
}
