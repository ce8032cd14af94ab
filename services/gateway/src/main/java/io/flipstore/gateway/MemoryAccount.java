package io.flipstore.gateway;

import io.flipstore.runtime.http.HttpException;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One connection's part of the {@link MemoryBudget}. Only the connection's event loop changes it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the outcome of a close.
final class MemoryAccount {
  /** A request of this size, and the results of a connection's next reply, are never refused. */
  static final long GUARANTEED_BYTES = 8 << 10;

  /** Requests leave this multiple of their size free, for the lookups of those admitted earlier. */
  private static final int REQUEST_HEADROOM_FACTOR = 16;

  /** Runs while the caller owes the rest of a request or transaction. */
  final StallTimer inputWait;

  /** Runs while the caller does not take the replies that were written. */
  final StallTimer outputWait;

  /** Runs while a lookup waits for a version. */
  final StallTimer versionWait;

  private final MemoryBudget budget;
  private final Channel channel;
  private final Runnable evictor;
  private final AtomicLong heldBytes = new AtomicLong();

  /**
   * Creates an empty account.
   *
   * @param stallListener runs when one of the waits has stalled
   * @param evictor frees the memory of the waits that have stalled
   */
  MemoryAccount(MemoryBudget budget, Channel channel, Runnable stallListener, Runnable evictor) {
    this.budget = budget;
    this.channel = channel;
    this.evictor = evictor;
    Consumer<Boolean> listener =
        isStalled -> {
          reportStall();
          if (isStalled) {
            stallListener.run();
          }
        };
    inputWait = new StallTimer(channel, listener);
    outputWait =
        new StallTimer(channel, listener.andThen(this::reportOutputStall), this::isCallerReading);
    versionWait = new StallTimer(channel, listener);
    channel
        .closeFuture()
        .addListener(_ -> {
          reportStall();
          reportOutputStall(false);
        });
  }

  static HttpException createOverloadError() {
    return new HttpException(
        503, "overloaded", "The gateway's memory budget is in use by other requests");
  }

  long getHeldBytes() {
    return heldBytes.get();
  }

  /** Returns whether the connection may take more input than its next reply needs. */
  boolean hasRoomForInput() {
    return budget.getFreeBytes() >= getRequestHeadroom(getHeldBytes() + MemoryBudget.EXEMPT_BYTES);
  }

  /**
   * Reserves {@code byteCount} more for a request or transaction that then has {@code totalBytes}.
   */
  boolean tryReserveForRequest(long byteCount, long totalBytes) {
    if (totalBytes <= GUARANTEED_BYTES) {
      chargeBytes(byteCount);
      return true;
    }
    return tryReserveBytes(byteCount, getRequestHeadroom(totalBytes));
  }

  boolean tryReserveForResults(long byteCount) {
    return tryReserveBytes(byteCount, getHeldBytes() + byteCount);
  }

  /** Charges memory that is already in use. Beyond the hard limit, that closes the connection. */
  void chargeBytes(long byteCount) {
    budget.chargeBytes(byteCount);
    if (heldBytes.addAndGet(byteCount) > MemoryBudget.EXEMPT_BYTES && budget.isOverHardLimit()) {
      channel.eventLoop().execute(channel::close);
    }
  }

  void releaseBytes(long byteCount) {
    if (byteCount != 0) {
      heldBytes.addAndGet(-byteCount);
      budget.releaseBytes(byteCount);
    }
  }

  /** Runs the evictor and then {@code completionListener} on the event loop. Thread-safe. */
  void scheduleEviction(Runnable completionListener) {
    channel
        .eventLoop()
        .submit(evictor)
        .addListener(_ -> {
          reportStall();
          completionListener.run();
        });
  }

  private long getRequestHeadroom(long requestBytes) {
    return Math.max(
        getHeldBytes(), Math.min(REQUEST_HEADROOM_FACTOR * requestBytes, budget.capacityBytes / 3));
  }

  private boolean tryReserveBytes(long byteCount, long headroomBytes) {
    boolean isReserved = budget.tryReserveBytes(this, byteCount, headroomBytes);
    if (isReserved) {
      heldBytes.addAndGet(byteCount);
    }
    return isReserved;
  }

  /**
   * Returns whether the kernel has sent data within the stall interval, or has none left to send. A
   * write completes only once a third of the send buffer is free, which takes a slow reader longer
   * than that, and a delayed event loop lets the buffer run empty.
   */
  private boolean isCallerReading() {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // The backoff counts the probes of a closed window.
    return info.lastDataSent() < StallTimer.INTERVAL_MILLIS
        || (info.unacked() == 0 && info.backoff() == 0);
  }

  private void reportOutputStall(boolean isStalled) {
    if (isStalled && getHeldBytes() > MemoryBudget.EXEMPT_BYTES) {
      budget.stalledReaders.addChannel(channel, getHeldBytes());
    } else {
      budget.stalledReaders.removeChannel(channel);
    }
  }

  private void reportStall() {
    budget.setStalled(
        this,
        channel.isOpen()
            && (inputWait.isStalled() || outputWait.isStalled() || versionWait.isStalled()));
  }
}
