package io.flipstore.server.lookup.datagram;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.protocol.wire.LoadSignal;
import io.flipstore.server.lookup.socket.PacketSocket;

/**
 * Detects that an event loop has too little CPU time for its datagrams. Confined to that loop.
 *
 * <p>A backlog is a series of late packets during which the socket is never empty. A pause or a
 * descheduled loop causes one too, but then the wait falls quickly while the loop runs. So an
 * interval of a backlog is congested only if the wait has hardly fallen, and the loop is overloaded
 * only after two such intervals in a row. From then until the backlog ends, each congested interval
 * raises the {@link LoadSignal}, and the oldest packets are dropped. See journal/cpu-overload.md.
 */
public final class BacklogDetector {
  private static final long TARGET_WAIT_NANOS = MILLISECONDS.toNanos(5);
  private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final int MIN_INTERVAL_PACKETS = 2 * PacketSocket.MAX_BATCH_COUNT;
  private static final int OVERLOAD_INTERVAL_COUNT = 2;

  /** The wait falls by this share of the elapsed time if the load is 80% of the capacity. */
  private static final double MIN_DRAIN_RATE = 0.25;

  /** Above the client's default failover delay, so the lookup is probably at another replica. */
  private static final long MAX_OVERLOADED_WAIT_NANOS = MILLISECONDS.toNanos(50);

  private final LoadSignal signal = new LoadSignal();
  private int batchPacketCount;
  private int congestedIntervalCount;
  private boolean isOverloaded;

  // The current interval.
  private int intervalPacketCount;
  private long startNanos;
  private long startWaitNanos;

  public double getLoadShare(long nowNanos) {
    return signal.getShare(nowNanos);
  }

  /** Records a packet's wait in the socket's buffer, and returns false if it must be dropped. */
  public boolean admitPacket(long waitNanos, long nowNanos) {
    batchPacketCount++;
    recordWait(waitNanos, 1, nowNanos);
    return !isOverloaded || waitNanos <= MAX_OVERLOADED_WAIT_NANOS;
  }

  /** Records the wait of {@code requestCount} packets or lookups. */
  public void recordWait(long waitNanos, int requestCount, long nowNanos) {
    if (waitNanos < TARGET_WAIT_NANOS) {
      endBacklog();
    } else if (intervalPacketCount == 0) {
      startInterval(waitNanos, nowNanos);
    } else {
      intervalPacketCount += requestCount;
      if (intervalPacketCount >= MIN_INTERVAL_PACKETS
          && nowNanos - startNanos >= MIN_INTERVAL_NANOS) {
        finishInterval(waitNanos, nowNanos);
      }
    }
  }

  /** Follows the packets that were received together. */
  public void finishBatch() {
    if (batchPacketCount < PacketSocket.MAX_BATCH_COUNT) {
      endBacklog();
    }
    batchPacketCount = 0;
  }

  private void finishInterval(long waitNanos, long nowNanos) {
    boolean isCongested = startWaitNanos - waitNanos < MIN_DRAIN_RATE * (nowNanos - startNanos);
    congestedIntervalCount = isCongested ? congestedIntervalCount + 1 : 0;
    isOverloaded |= congestedIntervalCount >= OVERLOAD_INTERVAL_COUNT;
    if (isOverloaded && isCongested) {
      signal.raiseShare(nowNanos);
    }
    startInterval(waitNanos, nowNanos);
  }

  private void startInterval(long waitNanos, long nowNanos) {
    intervalPacketCount = 1;
    startNanos = nowNanos;
    startWaitNanos = waitNanos;
  }

  /** Records that the queue was empty. */
  public void endBacklog() {
    intervalPacketCount = 0;
    congestedIntervalCount = 0;
    isOverloaded = false;
  }
}
