package io.flipstore.server.lookup.loop;

import io.flipstore.server.lookup.request.DatagramEndpoint;
import io.flipstore.server.lookup.request.DiskReader;
import io.flipstore.server.lookup.request.LookupWorker;
import io.flipstore.server.lookup.system.IoUring;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.Ticker;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One I/O cycle of a {@link LookupLoop}: it reads the ready sockets, and then starts all new disk
 * reads and collects the finished ones in one system call. Before it waits, it starts a slice of
 * batch callers' lookups, and sends the due PENDING frames and all reply datagrams. Confined to
 * that loop.
 */
final class LookupIoHandler implements IoHandler {
  private final IoHandler sockets;
  private final SocketContext socketContext = new SocketContext();
  private @Nullable IoUring ring;
  private @Nullable IoUringDiskReader ringReader;
  private @Nullable LookupWorker worker;
  private @Nullable DatagramEndpoint datagrams;

  LookupIoHandler(IoHandler sockets) {
    this.sockets = sockets;
  }

  /** Takes ownership of {@code opened}, for the readers created from now on. It needs epoll. */
  void attachRing(IoUring opened) throws IOException {
    try {
      sockets
          .register(new RingWakeUp(new FileDescriptor(opened.getDescriptor())))
          .submit(EpollIoOps.EPOLLIN);
    } catch (Exception e) {
      opened.close();
      throw new IOException("Cannot add the ring to epoll: " + e.getMessage(), e);
    }
    ring = opened;
    ringReader = new IoUringDiskReader(opened);
  }

  void attachWorker(LookupWorker attached) {
    worker = attached;
  }

  void attachDatagrams(DatagramEndpoint attached) {
    datagrams = attached;
  }

  void closeDatagrams() {
    if (datagrams != null) {
      datagrams.closeSockets();
    }
  }

  /** Returns a reader on the ring, or {@code blockingReader} if there is none. */
  DiskReader createReader(DiskReader.Listener listener, DiskReader blockingReader) {
    return ringReader == null ? blockingReader : ringReader.createReader(listener, blockingReader);
  }

  @Override
  public int run(IoHandlerContext context) {
    socketContext.loopContext = context;
    socketContext.maxWaitNanos =
        worker == null
            ? Long.MAX_VALUE
            : Math.min(worker.startBatchLookups(), worker.notifySlowReads());
    flushDatagrams();
    if (worker != null) {
      worker.connectionBacklog.finishCycle();
    }
    int eventCount = sockets.run(socketContext);
    if (ring != null && ringReader != null && ring.getPendingCount() > 0) {
      if (ring.getQueuedCount() > 0 || ring.getCompletionCount() == 0) {
        ring.submitReads();
      }
      eventCount += ring.handleCompletions(ringReader);
      flushDatagrams();
    }
    return eventCount;
  }

  private void flushDatagrams() {
    if (datagrams != null) {
      datagrams.flushReplies();
    }
  }

  @Override
  public void initialize() {
    sockets.initialize();
  }

  @Override
  public void prepareToDestroy() {
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    sockets.destroy();
    if (ring != null) {
      ring.close();
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return sockets.register(handle);
  }

  @Override
  public void wakeup() {
    sockets.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return sockets.isCompatible(handleType);
  }

  /** Ends the wait for sockets when a read finishes. */
  private record RingWakeUp(FileDescriptor fd) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {}

    @Override
    public void close() {}
  }

  @SuppressWarnings("NullAway.Init") // run sets loopContext first.
  private final class SocketContext implements IoHandlerContext {
    IoHandlerContext loopContext;
    long maxWaitNanos;

    @Override
    public boolean canBlock() {
      return maxWaitNanos > 0
          && (ring == null || ring.getQueuedCount() == 0)
          && loopContext.canBlock();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Math.min(maxWaitNanos, loopContext.delayNanos(currentTimeNanos));
    }

    @Override
    public long deadlineNanos() {
      long deadlineNanos = loopContext.deadlineNanos();
      if (maxWaitNanos == Long.MAX_VALUE) {
        return deadlineNanos;
      }
      long noticeNanos = Ticker.systemTicker().nanoTime() + maxWaitNanos;
      // Without a scheduled task the deadline is -1, which the mask turns into the maximum.
      return Math.min(deadlineNanos & Long.MAX_VALUE, noticeNanos);
    }
  }
}
