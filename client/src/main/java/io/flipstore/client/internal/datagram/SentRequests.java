package io.flipstore.client.internal.datagram;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.protocol.wire.Frames;
import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests to which replies are accepted, and the decision to retransmit their lookups.
 *
 * <p>Silence alone does not show a loss: behind a queue that all servers share, a retransmission
 * only lengthens that queue. A reply to a later request rules such a queue out (RFC 9002, section
 * 6.1). Without one, a lookup is repeated only when half of its time has passed, or while the
 * network is known to lose datagrams. Each repetition doubles the wait.
 *
 * <pre>
 * recent --window's hold--&gt; waiting --loss timeout--&gt; overdue --no lookup needs it--&gt; abandoned
 *                        acknowledged, after each PENDING --^
 * </pre>
 */
final class SentRequests {
  /** A server takes this long to acknowledge a slow read, with a margin. */
  private static final long ACKNOWLEDGEMENT_DELAY_NANOS = 2 * Frames.PENDING_DELAY_NANOS;

  private static final long OVERDUE_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_PROBE_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long LOSS_MEMORY_NANOS = SECONDS.toNanos(10);
  private static final int MAX_BACKOFF_SHIFT = 5;

  final CongestionWindow window = new CongestionWindow();

  private final BiConsumer<DatagramPath, PendingLookup> retransmitter;
  private final LongObjectHashMap<SentRequest> requestsByCounter = new LongObjectHashMap<>();
  private final TimerQueue<SentRequest> recent = new TimerQueue<>();
  private final TimerQueue<SentRequest> waiting = new TimerQueue<>();
  private final TimerQueue<SentRequest> acknowledged = new TimerQueue<>();
  private final TimerQueue<SentRequest> overdue = new TimerQueue<>();
  private final TimerQueue<SentRequest> abandoned = new TimerQueue<>();

  // As in RFC 6298. Every transmission has its own counter, so every sample is unambiguous.
  private long meanRoundTripNanos;
  private long roundTripDeviationNanos;

  /** The mean follows a growing queue too slowly for a client with few lookups. */
  private long lastRoundTripNanos;

  private long lastSentCounter;
  long lastAnsweredSendNanos;
  private final AnsweredCounter answered = new AnsweredCounter();
  private long lastLossNanos;
  private @Nullable Long lastProbeNanos;

  SentRequests(BiConsumer<DatagramPath, PendingLookup> retransmitter, long nowNanos) {
    this.retransmitter = retransmitter;
    lastLossNanos = nowNanos - LOSS_MEMORY_NANOS;
    lastAnsweredSendNanos = nowNanos;
  }

  void addRequest(SentRequest request) {
    lastSentCounter = request.counter;
    requestsByCounter.put(request.counter, request);
    request.windowBytes = window.acquireBytes(Math.max(1, request.lookups.length));
    recent.startTimer(request, request.sentNanos);
  }

  @Nullable SentRequest findRequest(long counter) {
    return requestsByCounter.get(counter);
  }

  void recordReply(SentRequest request, long nowNanos) {
    answered.recordAnswer(request.counter, nowNanos);
    request.path.answered.recordAnswer(request.counter, nowNanos);
    window.undoLoss(request.counter);
    lastAnsweredSendNanos = request.sentNanos;
    if (!request.isAcknowledged) {
      lastRoundTripNanos = nowNanos - request.sentNanos;
      long errorNanos = lastRoundTripNanos - meanRoundTripNanos;
      meanRoundTripNanos += errorNanos / 8;
      roundTripDeviationNanos += (Math.abs(errorNanos) - roundTripDeviationNanos) / 4;
    }
  }

  /** Records that the server has the request, and is still reading. */
  void recordPending(SentRequest request, long nowNanos) {
    request.isAcknowledged = true;
    releaseBytes(request);
    acknowledged.startTimer(request, nowNanos);
  }

  void removeRequest(SentRequest request) {
    releaseBytes(request);
    request.cancelTimer();
    requestsByCounter.remove(request.counter);
  }

  /** Returns the lookups in flight on {@code path}. It takes time in proportion to all paths'. */
  List<PendingLookup> listWaitingLookups(DatagramPath path) {
    return requestsByCounter.values().stream()
        .filter(request -> request.path == path)
        .flatMap(request -> request.listWaitingLookups().stream())
        .toList();
  }

  /** Frees the window of requests whose replies are late, so that a dead server blocks no other. */
  void releaseOverdueBytes(long nowNanos) {
    for (SentRequest request;
        (request = recent.pollExpired(CongestionWindow.HOLD_NANOS, nowNanos)) != null; ) {
      releaseBytes(request);
      waiting.startTimer(request, request.sentNanos);
    }
  }

  long getNanosToNextTimer(boolean isWindowNeeded, long nowNanos) {
    long lossNanos = getLossTimeoutNanos();
    return Math.min(
        Math.min(
            recent.getRemainingNanos(
                isWindowNeeded ? CongestionWindow.HOLD_NANOS : lossNanos, nowNanos),
            waiting.getRemainingNanos(lossNanos, nowNanos)),
        Math.min(
            acknowledged.getRemainingNanos(lossNanos + Frames.PENDING_INTERVAL_NANOS, nowNanos),
            overdue.getRemainingNanos(OVERDUE_CHECK_INTERVAL_NANOS, nowNanos)));
  }

  void expireTimers(long nowNanos) {
    releaseOverdueBytes(nowNanos);
    checkRequests(overdue, OVERDUE_CHECK_INTERVAL_NANOS, nowNanos);
    checkRequests(waiting, getLossTimeoutNanos(), nowNanos);
    checkRequests(acknowledged, getLossTimeoutNanos() + Frames.PENDING_INTERVAL_NANOS, nowNanos);
  }

  /** Stops accepting replies to the requests that no lookup has needed for {@code ageNanos}. */
  void removeAbandonedRequests(long ageNanos, long nowNanos) {
    for (SentRequest request; (request = abandoned.pollExpired(ageNanos, nowNanos)) != null; ) {
      removeRequest(request);
      if (request.path.answered.isAbove(request.counter, nowNanos)) {
        lastLossNanos = nowNanos;
      }
      for (PendingLookup lookup : request.listWaitingLookups()) {
        request.path.endLookup(lookup, nowNanos);
      }
    }
  }

  private void checkRequests(TimerQueue<SentRequest> queue, long delayNanos, long nowNanos) {
    for (SentRequest request; (request = queue.pollExpired(delayNanos, nowNanos)) != null; ) {
      checkRequest(request, nowNanos);
    }
  }

  private void checkRequest(SentRequest request, long nowNanos) {
    DatagramPath path = request.path;
    boolean isLost = path.answered.wasAboveAtLastAnswer(request.counter);
    boolean isOvertaken = answered.isAbove(request.counter, nowNanos);
    // The evidence may still be on its way. It frees window slots, and finds a silent server.
    boolean needsCheck = !isLost && nowNanos - request.sentNanos < 3 * getLossTimeoutNanos();
    abandoned.startTimer(request, nowNanos);
    if (isLost) {
      lastLossNanos = nowNanos;
      window.recordLoss(request.counter, lastSentCounter);
    } else if (isOvertaken) {
      path.listener.onOvertaken(nowNanos);
    }
    for (PendingLookup lookup : request.listWaitingLookups()) {
      if (!lookup.frame.isNeeded()) {
        if (isLost) {
          path.endLookup(lookup, nowNanos);
        }
      } else if (isLost || tryClaimProbe(lookup, request, isOvertaken, nowNanos)) {
        retransmitter.accept(path, lookup);
      } else {
        needsCheck = true;
      }
    }
    if (needsCheck) {
      overdue.startTimer(request, nowNanos);
    }
  }

  /**
   * Decides on a lookup whose server has answered no later request. One such lookup tests the
   * server for all the others, or the whole network if no server has answered.
   */
  private boolean tryClaimProbe(
      PendingLookup lookup, SentRequest request, boolean isOvertaken, long nowNanos) {
    long waitNanos = nowNanos - request.sentNanos;
    long timeoutNanos = getLossTimeoutNanos();
    boolean isDue =
        waitNanos >= timeoutNanos << Math.min(MAX_BACKOFF_SHIFT, lookup.transmissionCount - 1)
            && (isOvertaken
                || hasRecentLoss(nowNanos)
                || waitNanos
                    >= Math.min(MAX_PROBE_DELAY_NANOS, lookup.frame.getRemainingNanos(nowNanos)));
    Long previousNanos = isOvertaken ? request.path.lastProbeNanos : lastProbeNanos;
    // The interval grows with the wait, so a long silence gets few probes.
    if (!isDue
        || (previousNanos != null
            && nowNanos - previousNanos < Math.max(timeoutNanos, waitNanos / 2))) {
      return false;
    }
    request.path.lastProbeNanos = nowNanos;
    lastProbeNanos = nowNanos;
    return true;
  }

  boolean hasRecentLoss(long nowNanos) {
    return nowNanos - lastLossNanos < LOSS_MEMORY_NANOS;
  }

  private void releaseBytes(SentRequest request) {
    window.releaseBytes(request.windowBytes);
    request.windowBytes = 0;
  }

  long getLossTimeoutNanos() {
    return ACKNOWLEDGEMENT_DELAY_NANOS
        + Math.max(2 * lastRoundTripNanos, meanRoundTripNanos + 4 * roundTripDeviationNanos);
  }
}
