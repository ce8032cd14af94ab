package io.flipstore.client.internal.retry;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.internal.balancing.Backend;
import io.flipstore.client.internal.balancing.ReplicaSelector;
import io.flipstore.client.internal.balancing.SendWindow;
import io.flipstore.client.internal.routing.TableView;
import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Passes lookups through the windows of their replicas, and sheds calls that wait during an
 * overload. It sends no duplicates of its own. Confined to one event loop.
 *
 * <p>For a few timeouts after a queue has failed a call, calls that have waited a tenth of their
 * timeout in a long queue fail, so that the queue does not outlast the overload. The keys of a
 * batch may leave the zone once it has used a quarter of its timeout, and a large value once it has
 * used half.
 */
final class LookupSender {
  /** The keys of a batch whose windows decide whether it starts or waits. */
  private static final int ADMISSION_SAMPLE_KEYS = 16;

  // A large batch is admitted in slices, between which the event loop serves other calls.
  private static final int SLICE_KEYS = 256;
  private static final long SLICE_INTERVAL_NANOS = 50_000;

  /**
   * The latency that the window of large batches aims for, since small lookups share the socket.
   */
  private static final long BATCH_TARGET_NANOS = 500_000;

  /** Shedding ends after this many timeouts. Calls that it fails do not extend it. */
  private static final int SHEDDING_TIMEOUTS = 5;

  /** So few small calls in a window's queue do not outlast an overload. */
  private static final int MAX_UNSHED_CALLS = 8;

  private static final int MANY_LOOKUPS = 32;

  private static final long RECHECK_DELAY_NANOS = MILLISECONDS.toNanos(1);
  private static final long WINDOW_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Reads on a hung disk get no reply, and must not close the window for good. */
  private static final long MAX_SLOT_NANOS = SECONDS.toNanos(1);

  /** The lookups whose last attempt is not yet late, in the order of sending. */
  final TimerQueue<KeyLookup> sentLookups = new TimerQueue<>();

  /** Only the lookups that were sent up to this time may need a hedge before the usual delay. */
  long earlyCheckNanos;

  /** Whether {@link Dispatcher#tryStartOnCallerThread} is running. */
  boolean isCallerThread;

  final IsolationDetector isolation;

  private final Router router;
  private final long defaultTimeoutNanos;
  private final ReplicaSelector<KeyLookup> selector;
  private final TimerQueue<Attempt> slotHolders = new TimerQueue<>();
  private final TimerQueue<KeyLookup> unroutableLookups = new TimerQueue<>();
  private final TimerQueue<KeyLookup> nextSlices = new TimerQueue<>();
  private final TimerQueue<SendWindow<KeyLookup>> fullWindows = new TimerQueue<>();

  private long overloadNanos;
  private long overloadedTimeoutNanos;
  private long lastLatencyNanos;
  private long lookupCountSinceAnswer;

  /** Whether a server has refused a call in this period of shedding. */
  private boolean hasRefusal;

  LookupSender(ConnectionPool pool, Router router, long nowNanos) {
    defaultTimeoutNanos = pool.settings.timeout().toNanos();
    earlyCheckNanos = nowNanos;
    this.router = router;
    isolation = new IsolationDetector(pool);
    selector = new ReplicaSelector<>(pool);
  }

  /** Sends the lookups of {@code request}, or makes it wait as a whole at a full window. */
  void startLookups(Request<?> request, TableView table, long nowNanos) {
    KeyLookup[] lookups = request.lookups;
    lookupCountSinceAnswer += lookups.length;
    if (lookups.length == 1) {
      routeLookup(lookups[0], table, nowNanos);
      return;
    }
    SendWindow<KeyLookup> blockingWindow = findBlockingWindow(request, table, nowNanos);
    if (blockingWindow == null) {
      admitLookups(request, table, nowNanos);
    } else {
      queueLookup(lookups[0], blockingWindow, nowNanos);
    }
  }

  /**
   * Starts shedding, after {@code request} failed for lack of capacity. Until then a backlog may be
   * a burst that ends in time, so nothing is given up early.
   */
  void recordOverload(Request<?> request, long nowNanos) {
    if (!isShedding(request, nowNanos)) {
      overloadNanos = nowNanos;
      overloadedTimeoutNanos = request.timeoutNanos;
    }
    hasRefusal = true;
  }

  /**
   * Starts shedding if a queue caused the timeout of {@code request}. A lost reply or a hung read
   * did not if the call was sent at once, and other answers are prompt.
   */
  void recordTimeout(Request<?> request, long nowNanos) {
    if (request.hasRefusedLookup()) {
      recordOverload(request, nowNanos);
    } else if (!isShedding(request, nowNanos)
        && (request.hasDelayedLookup() || lastLatencyNanos > request.timeoutNanos / 4)) {
      recordOverload(request, nowNanos);
      hasRefusal = false;
    }
  }

  /** Returns whether a call with at least the timeout of {@code request} has failed recently. */
  boolean isShedding(Request<?> request, long nowNanos) {
    return request.timeoutNanos <= overloadedTimeoutNanos
        && nowNanos - overloadNanos
            < Math.max(MAX_SLOT_NANOS, SHEDDING_TIMEOUTS * overloadedTimeoutNanos);
  }

  /** Records the latency of an attempt that was answered, which resizes its window. */
  void recordAnswer(Attempt attempt, long nowNanos) {
    lastLatencyNanos = nowNanos - attempt.sentNanos;
    lookupCountSinceAnswer = 0;
    selector.recordAnswer(attempt.sentNanos, nowNanos);
    if (!hasRefusal
        && lastLatencyNanos < overloadedTimeoutNanos / 8
        && !slotHolders.hasMoreThan(1)
        && attempt.window.peekLookup() == null
        && !attempt.window.backend.isSheddingLoad(nowNanos)) {
      overloadedTimeoutNanos = 0; // The backlog that caused the timeout has drained.
    }
    attempt.window.recordAnswer(attempt.sentNanos, selectTargetNanos(attempt, nowNanos), nowNanos);
  }

  private long selectTargetNanos(Attempt attempt, long nowNanos) {
    Request<?> request = attempt.lookup.request;
    // A batch of several slices takes long even on idle servers, so its progress decides.
    boolean isLate =
        request.keys.length > SLICE_KEYS
            ? attempt.window.predictNanos(request.unansweredCount)
                > request.getRemainingNanos(nowNanos) / 3
            : request.hasWaitedLong(nowNanos);
    if (attempt.lane == Lane.BATCH && !isLate && !isShedding(request, nowNanos)) {
      return BATCH_TARGET_NANOS;
    }
    if (attempt.lane == Lane.LARGE_VALUE
        || isShedding(request, nowNanos)
        || attempt.endpoint.isCongested(nowNanos)) {
      return request.timeoutNanos / 16;
    }
    // A small lookup that waits for a slot needs two round trips, so the window shrinks only
    // shortly before timeouts begin.
    return attempt.lane == Lane.BATCH ? request.timeoutNanos / 8 : request.timeoutNanos / 8 * 7;
  }

  /** Gives the slot of {@code attempt} to the lookups that wait for it. */
  void releaseSlot(Attempt attempt, long nowNanos) {
    if (attempt.isQueued()) {
      attempt.cancelTimer();
      attempt.window.releaseSlot(nowNanos);
      while (attempt.window.hasRoom() && tryMoveNextLookup(attempt.window, nowNanos)) {}
    }
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  long getNanosToNextTimer(long nowNanos) {
    return Math.min(
        nextSlices.getRemainingNanos(SLICE_INTERVAL_NANOS, nowNanos),
        Math.min(
            fullWindows.getRemainingNanos(WINDOW_CHECK_INTERVAL_NANOS, nowNanos),
            unroutableLookups.getRemainingNanos(RECHECK_DELAY_NANOS, nowNanos)));
  }

  void expireTimers(long nowNanos) {
    for (KeyLookup first;
        (first = nextSlices.pollExpired(SLICE_INTERVAL_NANOS, nowNanos)) != null; ) {
      TableView table = router.findTableOrReroute(first, nowNanos);
      if (table != null) {
        routeSlice(first.request.lookups, first.lookupIndex, table, nowNanos);
      }
    }
    for (Attempt oldest;
        (oldest = slotHolders.peekOldest()) != null
            && nowNanos - oldest.sentNanos > MAX_SLOT_NANOS; ) {
      releaseSlot(oldest, nowNanos);
    }
    for (SendWindow<KeyLookup> window;
        (window = fullWindows.pollExpired(WINDOW_CHECK_INTERVAL_NANOS, nowNanos)) != null; ) {
      while (tryMoveNextLookup(window, nowNanos)) {}
      if (window.peekLookup() != null) {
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

  long getLastLatencyNanos() {
    return lastLatencyNanos;
  }

  /** Returns whether a few duplicates or pings that test the silence would add little traffic. */
  boolean hasManyLookupsSinceAnswer() {
    return lookupCountSinceAnswer >= MANY_LOOKUPS;
  }

  boolean isUnresponsive(Endpoint endpoint, long nowNanos) {
    return selector.isUnresponsive(endpoint, nowNanos);
  }

  @Nullable Backend<KeyLookup> selectReplica(KeyLookup lookup, TableView table, long nowNanos) {
    // In an overload a batch stays in one zone, whose servers have equal queues and so refuse the
    // same calls.
    double sheddingRank =
        lookup.lane == Lane.BATCH && isShedding(lookup.request, nowNanos)
            ? 1
            : lookup.request.sheddingRank;
    return selector.selectReplica(
        lookup, table.getReplicas(lookup.version, lookup.partition), sheddingRank, nowNanos);
  }

  /**
   * Passes a lookup with no attempt in flight to its best replica, and returns whether it has one.
   */
  boolean routeLookup(KeyLookup lookup, TableView table, long nowNanos) {
    Backend<KeyLookup> backend = selectReplica(lookup, table, nowNanos);
    boolean isIsolated = backend != null && isolation.isIsolated(nowNanos);
    if (isCallerThread
        && backend != null
        && (isIsolated || lookup.needsConnection || !backend.endpoint.usesDatagrams())) {
      nextSlices.startTimer(lookup, nowNanos - SLICE_INTERVAL_NANOS); // It needs the event loop.
      return true;
    }
    if (backend != null && isIsolated) {
      backend.endpoint.pingIfIdle(nowNanos);
      backend = null;
    }
    if (backend == null) {
      // After a pause of this process, servers look unresponsive until the event loop has read its
      // sockets.
      unroutableLookups.startTimer(lookup, nowNanos);
      return false;
    }
    sendOrQueue(lookup, backend, nowNanos);
    return true;
  }

  void sendOrQueue(KeyLookup lookup, Backend<KeyLookup> backend, long nowNanos) {
    SendWindow<KeyLookup> window = backend.getWindow(lookup);
    if (!window.hasRoom()) {
      queueLookup(lookup, window, nowNanos);
      return;
    }
    Attempt attempt = new Attempt(lookup, window, nowNanos);

    lookup.request.isAdmitted = true;
    lookup.lastAttempt = attempt;
    lookup.attemptCount++;
    if (lookup.inFlightCount++ == 0) {
      lookup.firstSentNanos = nowNanos;
    }
    window.acquireSlot(nowNanos);
    slotHolders.startTimer(attempt, nowNanos);
    sentLookups.startTimer(lookup, nowNanos);
    if (attempt.previous != null
        || lookup.lane != Lane.INTERACTIVE
        || backend.isSuspected(nowNanos)
        || lookup.request.getRemainingNanos(nowNanos) < defaultTimeoutNanos / 4) {
      earlyCheckNanos = nowNanos;
    }
    backend.endpoint.writeLookup(attempt, lookup.needsConnection, nowNanos);
  }

  /**
   * Returns a window that the batch {@code request} needs and in which keys of other calls wait.
   */
  private @Nullable SendWindow<KeyLookup> findBlockingWindow(
      Request<?> request, TableView table, long nowNanos) {
    for (int index = 0;
        !request.isAdmitted && index < Math.min(request.lookups.length, ADMISSION_SAMPLE_KEYS);
        index++) {
      Backend<KeyLookup> backend = selectReplica(request.lookups[index], table, nowNanos);
      if (backend != null
          && !canAdmitBatch(request, backend.getWindow(request.lookups[index]), nowNanos)) {
        return backend.getWindow(request.lookups[index]);
      }
    }
    return null;
  }

  /** During an overload a round trip is long, so a batch must not need an extra one. */
  private boolean canAdmitBatch(Request<?> request, SendWindow<KeyLookup> window, long nowNanos) {
    boolean isRoundTripLong =
        request.getLane() == Lane.BATCH
            && window.isSlowerThan(request.timeoutNanos / 4, nowNanos)
            && (window.backend.isSheddingLoad(nowNanos) || isShedding(request, nowNanos));
    return window.admittedLookups.peekOldest() == null && !isRoundTripLong;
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
   * Chooses the replica of the window's next lookup again, and returns false if it stays queued.
   */
  private boolean tryMoveNextLookup(SendWindow<KeyLookup> window, long nowNanos) {
    KeyLookup lookup = window.peekLookup();
    if (lookup == null) {
      return false;
    }
    Request<?> request = lookup.request;
    if (!request.isAdmitted
        && request.hasWaitedLong(nowNanos)
        && isShedding(request, nowNanos)
        && (lookup.lane != Lane.INTERACTIVE || window.waitingCalls.hasMoreThan(MAX_UNSHED_CALLS))) {
      router.shedRequest(request);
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
    Backend<KeyLookup> current = window.backend;
    Backend<KeyLookup> best = selectReplica(lookup, table, nowNanos);
    if (best == null && lookup.inFlightCount > 0) {
      // Only its duplicate waited here. The attempts in flight may still be answered.
      sentLookups.startTimer(lookup, nowNanos);
      earlyCheckNanos = nowNanos;
      return true;
    }
    if (best == null || !current.endpoint.isUsable()) {
      routeLookup(lookup, table, nowNanos);
      return true;
    }
    boolean isMoved =
        best.getWindow(lookup).hasRoom()
            || (current.isEjected(nowNanos) && !best.isEjected(nowNanos));
    if (!isMoved && !window.hasRoom()) {
      return false;
    }
    Backend<KeyLookup> next = isMoved ? best : current;
    // A large value that arrives after its deadline has taken the bandwidth of one that would not.
    if (lookup.lane == Lane.LARGE_VALUE
        && next.getWindow(lookup).isSlowerThan(request.getRemainingNanos(nowNanos) / 2, nowNanos)) {
      router.shedRequest(request);
    } else {
      sendOrQueue(lookup, next, nowNanos);
    }
    return true;
  }

  private void queueLookup(KeyLookup lookup, SendWindow<KeyLookup> window, long nowNanos) {
    (lookup.request.isAdmitted ? window.admittedLookups : window.waitingCalls)
        .startTimer(lookup, nowNanos);
    if (!window.isQueued()) {
      fullWindows.startTimer(window, nowNanos);
    }
  }
}
