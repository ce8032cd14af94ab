package io.flipstore.client.internal;

import io.flipstore.client.ClientClosedException;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.OverloadedException;
import io.flipstore.client.UnavailableException;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.internal.retry.Dispatcher;
import io.flipstore.client.internal.retry.Failures;
import io.flipstore.client.internal.retry.Request;
import io.flipstore.client.internal.routing.FloorMode;
import io.flipstore.client.internal.routing.RoutingSubscription;
import io.flipstore.client.internal.routing.Startup;
import io.flipstore.client.internal.support.EventSpacing;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.client.internal.transport.Connection;
import io.flipstore.client.internal.transport.ConnectionFailure;
import io.flipstore.client.internal.transport.ConnectionListener;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.client.internal.transport.RestartingEventLoop;
import io.flipstore.client.internal.transport.SocketConnection;
import io.flipstore.client.internal.transport.SocketNetwork;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.ErrorCode;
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
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs one client's dispatcher, connections and routing subscription on one event loop.
 *
 * <p>While the loop waits for events, a caller takes its lock and sends a single lookup itself.
 * Otherwise callers hand over requests through a queue and wake the loop only if it is not already
 * scheduled, so a burst shares one wake-up and one write per server. One timer serves all lookups.
 *
 * <p>Anything that is thrown on the loop, such as the application's {@link OutOfMemoryError}, may
 * leave this state inconsistent. The worker then fails its requests, closes, and is replaced.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Scheduled tasks check isClosed.
final class IoWorker implements ConnectionListener {
  private static final int MAX_KEYS_PER_DRAIN = 512;
  private static final long STARTUP_POLL_MILLIS = 5;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;

  // Calls this close together, once or on average, share wake-ups and packets if the loop sends
  // them. See journal/client-cpu.md.
  private static final long BURST_GAP_NANOS = 20_000;
  private static final long BUSY_GAP_NANOS = 100_000;

  /** Covers all clients of the JVM, because one thread may call them all. */
  private static final EventSpacing ALL_SUBMISSIONS = new EventSpacing(System.nanoTime());

  /** A routing source sends something at least four times in this time. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClientState state;
  private final EventLoop eventLoop;
  private final Queue<Request<?>> submissions = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDrainScheduled = new AtomicBoolean();
  private final AtomicInteger pendingKeyCount = new AtomicInteger();
  private final CompletableFuture<@Nullable Void> startupResult = new CompletableFuture<>();
  private final Runnable drainTask = this::drainSubmissions;
  private volatile @Nullable String readinessFailure = "The client has no current routing yet";
  private final Runnable recoveryTask = this::runPeriodicTask;
  private final Consumer<Throwable> restartListener = this::recoverFromFailure;
  private final Runnable replacer;
  private volatile @Nullable Future<?> periodicTask;
  private volatile @Nullable Throwable loopFailure;
  private volatile boolean isClosed;
  private volatile int connectionCount;
  private volatile int datagramServerCount;
  private volatile int fallbackServerCount;
  private volatile long hedgeDelayNanos;

  // Confined to the event loop.
  private final ConnectionPool pool;

  private final LookupRecorder recorder;
  private final Dispatcher dispatcher;
  private final RoutingSubscription subscription;
  private final ReportSender reports;
  private final LoopTimer timer;
  private final EventSpacing callerSends = new EventSpacing(System.nanoTime());
  private boolean isStartPending = true;
  private boolean hasStarted;
  private boolean hasExtraSources;
  private boolean isReplaced;

  /** {@code replacer} installs the {@linkplain #createSuccessor successor} of a failed worker. */
  IoWorker(ClientState state, EventLoop eventLoop, LookupRecorder recorder, Runnable replacer) {
    this.recorder = recorder;
    this.replacer = replacer;
    this.state = state;
    this.eventLoop = eventLoop;
    timer = new LoopTimer(eventLoop, this::expireTimers);
    pool =
        new ConnectionPool(
            state.transport,
            eventLoop,
            this,
            SocketConnection::openConnection,
            new SocketNetwork(eventLoop, EmbeddedClient.TRANSPORT),
            new SplittableRandom(),
            System::nanoTime);
    dispatcher =
        new Dispatcher(
            pool, state.routing, state.counters, recorder, pendingKeyCount, System.nanoTime());
    subscription = new RoutingSubscription(pool, state.routing);
    reports = new ReportSender(pool, recorder);
  }

  void start() {
    periodicTask =
        eventLoop.scheduleWithFixedDelay(
            this::runPeriodicTask, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Runs on the event loop. The successor is not started. */
  IoWorker createSuccessor() {
    IoWorker successor = new IoWorker(state, eventLoop, recorder, replacer);
    // A sidecar's startup also resolves its uncertain versions, so it must run again.
    successor.hasStarted = hasStarted && state.routing.floorMode != FloorMode.ACROSS_RESTARTS;
    successor.startupResult.whenComplete(this::completeStartup);
    return successor;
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

  int getDatagramServerCount() {
    return datagramServerCount;
  }

  int getFallbackServerCount() {
    return fallbackServerCount;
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
    if (tryStartOnCallerThread(request)) {
      return;
    }
    try {
      submissions.add(request);
    } catch (OutOfMemoryError e) {
      pendingKeyCount.addAndGet(-request.keys.length);
      throw e;
    }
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
    loopFailure = null;
    return CompletableFuture.runAsync(
        () -> {
          failPendingRequests();
          reports.sendReport(System.nanoTime());
          pool.flushOutput(System.nanoTime());
          closeConnections();
          stopTasks();
        },
        eventLoop);
  }

  @Override
  public void onAnswer(LookupFrame frame, byte @Nullable [] value, long nowNanos) {
    if (isRunning()) {
      try {
        dispatcher.handleAnswer(frame, value, nowNanos);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onDroppedValue(LookupFrame frame, int valueBytes, long nowNanos) {
    if (isRunning()) {
      try {
        dispatcher.handleDroppedValue(frame, valueBytes, nowNanos);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onLargeValue(LookupFrame frame, long nowNanos) {
    if (isRunning()) {
      try {
        dispatcher.handleLargeValue(frame, nowNanos);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onLongValue(LookupFrame frame, long nowNanos) {
    if (isRunning()) {
      try {
        dispatcher.handleLongValue(frame, nowNanos);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onUnanswered(LookupFrame frame, long nowNanos) {
    if (isRunning()) {
      try {
        dispatcher.repeatLookup(frame, nowNanos);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onFailure(Throwable failure) {
    if (isRunning()) {
      recordFailure(failure);
    }
  }

  @Override
  public void onError(Endpoint endpoint, LookupFrame frame, ErrorReply error, long nowNanos) {
    if (isRunning()) {
      try {
        // The other errors do not depend on the routing, and are not worth a handshake.
        if (endpoint.getConnection() != null
            || (error.code() != ErrorCode.OVERLOADED
                && error.code() != ErrorCode.RATE_LIMITED
                && error.code() != ErrorCode.READ_FAILED)) {
          subscription.requestRevision(endpoint, error.routingRevision(), nowNanos);
        }
        dispatcher.handleError(frame, error, nowNanos);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onRouting(Endpoint endpoint, RoutingPush push, long nowNanos) {
    if (isRunning()) {
      try {
        subscription.applyPush(endpoint, push, nowNanos, this::onReadComplete);
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onReadComplete() {
    if (isRunning()) {
      try {
        finishEvent();
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  @Override
  public void onClose(Endpoint endpoint, List<LookupFrame> unansweredFrames) {
    if (isRunning()) {
      try {
        long nowNanos = System.nanoTime();
        subscription.removeSource(endpoint);
        ConnectionFailure failure = endpoint.getLastFailure();
        if (failure != null && failure.isTokenRefused()) {
          dispatcher.removeCachedAnswers();
        }
        for (LookupFrame frame : unansweredFrames) {
          dispatcher.repeatLookup(frame, nowNanos);
        }
        finishEvent();
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  /** Sends a single lookup without a wake-up, if the event loop is waiting for events. */
  private boolean tryStartOnCallerThread(Request<?> request) {
    if (!(eventLoop instanceof RestartingEventLoop loop)) {
      return false;
    }
    ALL_SUBMISSIONS.recordEvent(request.startNanos);
    ReentrantLock lock = loop.stateLock;
    if (ALL_SUBMISSIONS.getMeanGapNanos() < BUSY_GAP_NANOS
        || isDrainScheduled.get()
        || lock.isLocked()
        || !lock.tryLock()) {
      return false;
    }
    boolean needsTimer;
    try {
      long nowNanos = System.nanoTime();
      if (!isRunning()
          || !hasStarted
          || callerSends.getNanosSinceEvent(request.startNanos) < BURST_GAP_NANOS
          || !dispatcher.tryStartOnCallerThread(request, nowNanos)) {
        return false;
      }
      needsTimer = !timer.expiresWithin(dispatcher.getNanosToNextTimer(nowNanos), nowNanos);
      callerSends.recordEvent(System.nanoTime());
    } catch (Throwable e) {
      recordFailure(e);
      return false; // The recovery fails the request, even if the dispatcher lacks it.
    } finally {
      lock.unlock();
    }
    if (needsTimer) {
      scheduleDrain();
    }
    return true;
  }

  private void scheduleDrain() {
    if (!isDrainScheduled.get() && isDrainScheduled.compareAndSet(false, true)) {
      try {
        eventLoop.execute(drainTask);
      } catch (RejectedExecutionException e) {
        rejectSubmissions();
      } catch (Throwable e) {
        isDrainScheduled.set(false);
        throw e;
      }
    }
  }

  private void drainSubmissions() {
    if (isRunning()) {
      try {
        long nowNanos = System.nanoTime();
        dispatcher.refreshRouting(nowNanos);
        Request<?> request;
        for (int keyCount = 0;
            keyCount < MAX_KEYS_PER_DRAIN && (request = submissions.peek()) != null;
            keyCount += request.keys.length) {
          if (hasStarted) {
            dispatcher.startRequest(request, nowNanos);
          } else {
            rejectRequest(request, createStartupFailure());
          }
          submissions.remove(request); // Only now, so that an error cannot lose it.
        }
        finishEvent();
        isDrainScheduled.set(false);
        if (!submissions.isEmpty() && isDrainScheduled.compareAndSet(false, true)) {
          // Unlike execute, schedule lets the loop read its sockets before the next drain.
          eventLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
        }
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  private void rejectSubmissions() {
    for (Request<?> request; (request = submissions.peek()) != null; ) {
      if (!request.future.isDone()) {
        rejectRequest(request, createClosedFailure());
      }
      submissions.remove(request);
    }
  }

  private FlipstoreException createClosedFailure() {
    Throwable cause = loopFailure;
    if (cause == null) {
      return new ClientClosedException("The client is closed");
    }
    FlipstoreException failure =
        new UnavailableException("The client is reconnecting after an error on its I/O thread");
    failure.initCause(cause);
    return failure;
  }

  private boolean isRunning() {
    return !isClosed && loopFailure == null;
  }

  /** Never throws. The recovery is deferred, because the dispatcher may be on the stack. */
  private void recordFailure(Throwable failure) {
    if (loopFailure == null) {
      loopFailure = failure;
      try {
        eventLoop.execute(recoveryTask);
      } catch (Throwable e) {
        // The next run of the periodic task recovers instead.
      }
    }
  }

  /** Never throws, and needs no allocation to stay scheduled, so it can retry a recovery. */
  private void runPeriodicTask() {
    try {
      Throwable failure = loopFailure;
      if (failure != null) {
        recoverFromFailure(failure);
      } else if (isClosed) {
        failPendingRequests(); // In case an error has interrupted close.
        closeConnections();
        stopTasks();
      } else if (isStartPending) {
        isStartPending = false;
        beginStartup();
      } else {
        if (hasStarted) {
          runMaintenance();
        }
        // A caller's thread may have failed to schedule the drain.
        if (!submissions.isEmpty()) {
          drainSubmissions();
        }
      }
    } catch (Throwable e) {
      recordFailure(e);
    }
  }

  /** Every step may be repeated. */
  private void recoverFromFailure(Throwable failure) {
    if (isReplaced) {
      stopTasks();
      return;
    }
    loopFailure = failure;
    isClosed = true;
    failPendingRequests();
    closeConnections();
    replacer.run();
    isReplaced = true;
    stopTasks();
    LoggerFactory.getLogger(IoWorker.class)
        .warn("The client has failed its pending lookups and reconnects", failure);
  }

  private void failPendingRequests() {
    dispatcher.failAllRequests(this::createClosedFailure);
    rejectSubmissions();
  }

  private void closeConnections() {
    pool.close();
    connectionCount = 0;
  }

  private void stopTasks() {
    timer.cancelTimer();
    if (eventLoop instanceof RestartingEventLoop loop) {
      loop.restartListeners.remove(restartListener);
    }
    Future<?> task = periodicTask;
    if (task != null) {
      task.cancel(false);
    }
  }

  private void beginStartup() {
    if (eventLoop instanceof RestartingEventLoop loop) {
      loop.restartListeners.add(restartListener);
    }
    long nowNanos = System.nanoTime();
    if (hasStarted) {
      dispatcher.refreshRouting(nowNanos);
      runMaintenance();
      startupResult.complete(null);
    } else {
      pool.applyRouting(Routing.EMPTY, nowNanos);
      pollStartup(new Startup(pool, state.routing, subscription, nowNanos), nowNanos);
    }
  }

  private void completeStartup(@Nullable Void unused, @Nullable Throwable failure) {
    if (failure == null) {
      startupResult.complete(null);
    } else {
      startupResult.completeExceptionally(failure);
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
    if (isRunning()) {
      try {
        dispatcher.expireTimers(System.nanoTime());
        finishEvent();
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  /** Sends the frames that an event produced and schedules the next timer. */
  private void finishEvent() {
    if (isClosed) {
      return;
    }
    dispatcher.refreshRouting(System.nanoTime());
    if (dispatcher.isAwaitingRouting() && !hasExtraSources) {
      hasExtraSources = true; // Until the next maintenance, which a short timeout may not reach.
      subscription.addExtraSources(System.nanoTime());
    }
    if (dispatcher.hasForeignToken() && subscription.isRoutingCurrent()) {
      dispatcher.failForeignTokens();
    }
    pool.flushOutput(System.nanoTime());
    long nowNanos = System.nanoTime();
    long delayNanos = dispatcher.getNanosToNextTimer(nowNanos);
    long firstTimerNanos = dispatcher.getFirstTimerNanos();
    if (Math.max(callerSends.getMeanGapNanos(), callerSends.getNanosSinceEvent(nowNanos))
        < firstTimerNanos) {
      // The next caller then finds a timer that serves its lookup, and need not wake the loop.
      delayNanos = Math.min(delayNanos, firstTimerNanos);
    }
    timer.setDelay(delayNanos, nowNanos);
  }

  private void pollStartup(Startup startup, long startNanos) {
    if (isRunning()) {
      try {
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
      } catch (Throwable e) {
        recordFailure(e);
      }
    }
  }

  /** A new connection to the address of a load balancer may reach a server that answers. */
  private void closeSilentConnections(long nowNanos) {
    for (Endpoint endpoint : pool.listActiveEndpoints()) {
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
      if (endpoint.isReady(/* needsConnection= */ false)
          && !endpoint.isDown()
          && endpoint.getNanosSinceInput(nowNanos) < MAX_SILENCE_NANOS) {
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
    return Failures.createUnreachable(summary, pool.listEndpoints(), System.nanoTime());
  }

  private void runMaintenance() {
    if (state.settings.tokenFile() != null) {
      state.transport.credentials.scheduleReload();
    }
    long nowNanos = System.nanoTime();
    subscription.maintainSources(dispatcher.getUsualLatencyNanos(), nowNanos);
    hasExtraSources = false;
    if (dispatcher.isAwaitingRouting()) {
      dispatcher.cancelAbandonedRequests();
    }
    dispatcher.removeExpiredAnswers(nowNanos);
    reports.sendReportIfDue(state.counters.lookupCount.sum(), nowNanos);
    connectionCount = pool.maintainConnections(nowNanos);
    datagramServerCount = pool.datagramServerCount;
    fallbackServerCount = pool.fallbackServerCount;
    readinessFailure =
        !hasAnsweringServer(nowNanos)
            ? Failures.createUnreachable("No server is reachable", pool.listEndpoints(), nowNanos)
                .getMessage()
            : state.routing.revisionConflict;
    hedgeDelayNanos = dispatcher.getHedgeDelayNanos();
    finishEvent();
  }
}
