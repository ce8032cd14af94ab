package io.flipstore.client.internal;

import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.wire.CongestionDetector;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A server of a {@link QueueingModel}. Like the real one, it serves its connections in turn, and
 * admits lookups and reports its load with a {@link CongestionDetector}.
 */
final class ModelServer {
  /** A queued lookup. */
  record Read(long arrivalNanos, long timeoutNanos, Lane lane, Runnable answer, Runnable refusal) {}

  /** The queues of one connection, or of one client's datagrams. */
  static final class Peer {
    private final Map<Lane, Queue<Read>> queuedReads = new EnumMap<>(Lane.class);
  }

  /** Sends PENDING for one connection or request datagram while its reads are slow. */
  final class PendingSignal {
    private final Runnable sender;
    private long lastSendNanos = -Frames.PENDING_INTERVAL_NANOS;

    private PendingSignal(Runnable sender) {
      this.sender = sender;
    }

    private void scheduleCheck(long delayNanos, AtomicBoolean isDone) {
      model.schedule(
          addStoppedTime(delayNanos),
          () -> {
            if (!isDone.get()) {
              if (model.nowNanos - lastSendNanos >= Frames.PENDING_INTERVAL_NANOS) {
                lastSendNanos = model.nowNanos;
                sender.run();
              }
              scheduleCheck(Frames.PENDING_INTERVAL_NANOS, isDone);
            }
          });
    }
  }

  final String id;
  final String zone;
  final int group;
  final CongestionDetector congestion = new CongestionDetector();
  double lookupsPerSecond;

  /** Whether the server and its clients receive nothing from each other. */
  boolean isUnresponsive;

  /** Whether its process is gone, so that its host resets connections. */
  boolean isKilled;

  boolean blocksDatagrams;
  boolean refusesTokenOfTicket;
  boolean isDraining;

  /** Whether its datagrams state a lease, without which clients cache nothing. */
  boolean statesLeases;

  TicketKeys ticketKeys;

  /** Whether no value fits in a datagram. */
  boolean hasLongValues;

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
    id = "server-" + model.servers.size();
    ticketKeys = model.firstTicketKeys;
    this.zone = zone;
    this.group = group;
    this.lookupsPerSecond = lookupsPerSecond;
  }

  /** Returns {@code delayNanos} plus the time for which the server is stopped after it. */
  long addStoppedTime(long delayNanos) {
    long endNanos = Math.max(model.nowNanos + delayNanos, pausedUntilNanos);
    return endNanos + Math.max(0, stoppedNanos - endNanos % cycleNanos) - model.nowNanos;
  }

  long drawReplyDelayNanos() {
    return replyDelayNanos
        + (meanJitterNanos == 0
            ? 0
            : (long) (model.random.nextExponential() * (double) meanJitterNanos));
  }

  PendingSignal createPendingSignal(Runnable sender) {
    return new PendingSignal(sender);
  }

  /** Starts the lookup of {@code frame}, which ends with {@code answer} or {@code refusal}. */
  void admitLookup(
      Peer peer, ByteBuf frame, PendingSignal pending, Runnable answer, Runnable refusal) {
    AtomicBoolean isDone = new AtomicBoolean();
    Lane lane = Frames.getLookupLane(frame, 0);
    admitRead(
        peer.queuedReads.computeIfAbsent(lane, unused -> new ArrayDeque<>()),
        new Read(
            model.nowNanos,
            Frames.getLookupTimeoutNanos(frame, 0),
            lane,
            () -> {
              isDone.set(true);
              answer.run();
            },
            () -> {
              isDone.set(true);
              refusal.run();
            }),
        Frames.getLookupMaxWaitNanos(frame, 0));
    if (!isDone.get() && lane != Lane.LARGE_VALUE) {
      pending.scheduleCheck(Frames.PENDING_DELAY_NANOS, isDone);
    }
  }

  /** Starts a read that never ends. */
  void hangLookup(ByteBuf frame, PendingSignal pending) {
    AtomicBoolean hasTimedOut = new AtomicBoolean();
    model.schedule(Frames.getLookupTimeoutNanos(frame, 0), () -> hasTimedOut.set(true));
    pending.scheduleCheck(Frames.PENDING_DELAY_NANOS, hasTimedOut);
  }

  private void admitRead(Queue<Read> connectionQueue, Read read, long maxWaitNanos) {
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
