package io.flipstore.client.internal;

import io.flipstore.protocol.wire.CongestionDetector;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A server of a {@link QueueingModel}. Like the real one, it serves its connections in turn, and
 * admits lookups and reports its load with a {@link CongestionDetector}.
 */
final class ModelServer {
  /** A queued lookup. */
  record Read(long arrivalNanos, long timeoutNanos, Lane lane, Runnable answer, Runnable refusal) {}

  final String zone;
  final int group;
  final CongestionDetector congestion = new CongestionDetector();
  double lookupsPerSecond;

  /** Whether the server and its clients receive nothing from each other. */
  boolean isUnresponsive;

  /** Whether every lookup is refused. */
  boolean isFull;

  /** Whether every lookup must be repeated in {@link Lane#LARGE_VALUE}. */
  boolean hasLargeValues;

  ErrorCode refusalCode = ErrorCode.OVERLOADED;

  /** The share of the lookups that are never answered, as with a hung disk and a working cache. */
  double hungShare;

  /** The share of the lookups that the cache answers without the disk. */
  double cachedShare;

  /** The share of the replies that wait for a retransmission, and delay those behind them. */
  double lossShare;

  long replyDelayNanos;

  /** The part of a read's time in which the disk also works on other reads. */
  long readLatencyNanos;

  /** The server is stopped for this long at the start of every {@link #cycleNanos}. */
  long stoppedNanos;

  long cycleNanos = 1;
  long pausedUntilNanos;
  long diskBusyUntilNanos;
  long meanJitterNanos;
  long requestCount;

  private final QueueingModel model;
  private final ArrayDeque<Queue<Read>> waitingConnections = new ArrayDeque<>();
  int queuedCount;
  private boolean isServing;

  ModelServer(QueueingModel model, String zone, int group, double lookupsPerSecond) {
    this.model = model;
    this.zone = zone;
    this.group = group;
    this.lookupsPerSecond = lookupsPerSecond;
  }

  /** Returns {@code delayNanos} plus the time for which the server is stopped after it. */
  long addStoppedTime(long delayNanos) {
    long endNanos = Math.max(model.nowNanos + delayNanos, pausedUntilNanos);
    return endNanos + Math.max(0, stoppedNanos - endNanos % cycleNanos) - model.nowNanos;
  }

  void admitRead(Queue<Read> connectionQueue, Read read, long maxWaitNanos) {
    if (cachedShare > 0 && model.random.nextDouble() < cachedShare) {
      read.answer().run();
      return;
    }
    int aheadCount =
        read.lane() == Lane.BATCH
            ? queuedCount
                - (int)
                    connectionQueue.stream()
                        .filter(queued -> queued.arrivalNanos() == read.arrivalNanos())
                        .count()
            : Math.min(queuedCount, (connectionQueue.size() + 1) * waitingConnections.size());
    if (isFull || congestion.predictWaitNanos(aheadCount, model.nowNanos) > maxWaitNanos) {
      read.refusal().run();
      return;
    }
    if (connectionQueue.isEmpty()) {
      waitingConnections.add(connectionQueue);
    }
    connectionQueue.add(read);
    queuedCount++;
    if (!isServing) {
      serveNextRead();
    }
  }

  private void serveNextRead() {
    isServing = false;
    while (!isServing && queuedCount > 0) {
      Read read = pollRead();
      if (model.nowNanos - read.arrivalNanos() >= read.timeoutNanos()) {
        read.refusal().run();
      } else {
        isServing = true;
        long submitNanos = model.nowNanos;
        model.schedule(
            addStoppedTime(
                (long) (1e9 / lookupsPerSecond) + Math.max(0, diskBusyUntilNanos - model.nowNanos)),
            () -> {
              if (readLatencyNanos == 0) {
                completeRead(read, submitNanos);
              } else {
                model.schedule(readLatencyNanos, () -> completeRead(read, submitNanos));
              }
              serveNextRead();
            });
      }
    }
  }

  private void completeRead(Read read, long submitNanos) {
    if (read.lane() != Lane.LARGE_VALUE) {
      congestion.recordRead(
          read.lane(), read.arrivalNanos(), submitNanos, queuedCount > 0, model.nowNanos);
    }
    read.answer().run();
  }

  private Read pollRead() {
    Queue<Read> connectionQueue = waitingConnections.remove();
    Read read = connectionQueue.remove();
    queuedCount--;
    Read next = connectionQueue.peek();
    if (next != null && read.lane() == Lane.BATCH && next.arrivalNanos() == read.arrivalNanos()) {
      waitingConnections.addFirst(connectionQueue);
    } else if (next != null) {
      waitingConnections.addLast(connectionQueue);
    }
    return read;
  }
}
