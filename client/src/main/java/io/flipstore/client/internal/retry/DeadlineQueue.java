package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.support.TimerQueue;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The pending requests in order of their deadlines. Those with the default timeout cost constant
 * time. Confined to one event loop.
 */
final class DeadlineQueue {
  private final long defaultTimeoutNanos;
  private final TimerQueue<Request<?>> defaultRequests = new TimerQueue<>();
  private final TreeSet<Request<?>> otherRequests = new TreeSet<>(DeadlineQueue::compareDeadlines);
  private long nextSequence;

  DeadlineQueue(long defaultTimeoutNanos) {
    this.defaultTimeoutNanos = defaultTimeoutNanos;
  }

  void addRequest(Request<?> request) {
    if (request.timeoutNanos == defaultTimeoutNanos) {
      defaultRequests.startTimer(request, request.startNanos);
    } else {
      request.sequence = nextSequence++;
      otherRequests.add(request);
    }
  }

  void removeRequest(Request<?> request) {
    if (request.timeoutNanos == defaultTimeoutNanos) {
      request.cancelTimer();
    } else {
      otherRequests.remove(request);
    }
  }

  @Nullable Request<?> peekEarliest() {
    Request<?> earliest = defaultRequests.peekOldest();
    return otherRequests.isEmpty()
            || (earliest != null && compareDeadlines(earliest, otherRequests.first()) < 0)
        ? earliest
        : otherRequests.first();
  }

  private static int compareDeadlines(Request<?> first, Request<?> second) {
    long differenceNanos = first.getRemainingNanos(second.startNanos) - second.timeoutNanos;
    return differenceNanos != 0
        ? Long.signum(differenceNanos)
        : Long.compare(first.sequence, second.sequence);
  }
}
