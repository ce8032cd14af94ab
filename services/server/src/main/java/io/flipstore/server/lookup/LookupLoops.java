package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.net.Transport;
import io.flipstore.server.lookup.endpoint.HandshakePool;
import io.flipstore.server.lookup.loop.LookupLoop;
import io.flipstore.server.lookup.request.DatagramEndpoint;
import io.flipstore.server.lookup.request.SharedState;
import io.flipstore.server.lookup.socket.PacketSocket;
import io.flipstore.server.lookup.socket.PacketSockets;
import io.flipstore.server.lookup.system.IoUring;
import io.flipstore.server.lookup.system.ThreadPriorities;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** The threads of a {@link LookupServer}. Thread-safe. */
final class LookupLoops implements AutoCloseable {
  /** A session has under 1 KiB, so the sessions of all loops take under 1/32 of the heap. */
  private static final int HEAP_BYTES_PER_SESSION = 32 << 10;

  // For each loop.
  private static final int MIN_SESSION_COUNT = 1024;
  private static final int MAX_SESSION_COUNT = 65_536;

  final Transport socketTransport;

  /** Accepts connections and runs their TLS handshakes, which would delay lookups. */
  final EventLoopGroup acceptLoop;

  /** Checksumming, encrypting and sending 16 MiB takes milliseconds, which would do the same. */
  final LookupLoop largeValueLoop;

  private final List<LookupLoop> lookupLoops = new ArrayList<>();

  /** With io_uring it reads only large values. The read slots bound its size. */
  private final ExecutorService readPool =
      Executors.newCachedThreadPool(new DefaultThreadFactory("disk-read", true));

  final HandshakePool handshakePool =
      new HandshakePool(Math.max(1, Runtime.getRuntime().availableProcessors() - 1));

  private final BitSet connectionNumbers = new BitSet();

  LookupLoops(LookupSettings settings, SharedState shared, Callable<IoUring> ringOpener) {
    socketTransport = settings.transport().selectSocketTransport();
    int loopCount =
        settings.threads() > 0 ? settings.threads() : Runtime.getRuntime().availableProcessors();

    for (int index = 0; index < loopCount; index++) {

      lookupLoops.add(
          new LookupLoop(
              "lookup",
              socketTransport,
              shared,
              shared.statistics::recordTaskTime,
              readPool,
              settings.transport() == LookupTransport.IO_URING ? ringOpener : null));
    }
    lookupLoops.forEach(loop -> loop.execute(ThreadPriorities::raiseCurrentThread));
    ThreadPriorities.raiseSafepointThread();
    acceptLoop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("accept", true), socketTransport.createIoHandlerFactory());
    largeValueLoop =
        new LookupLoop("large-value", socketTransport, shared, _ -> {}, readPool, null);
  }

  List<LookupLoop> getLookupLoops() {
    return List.copyOf(lookupLoops);
  }

  /** Returns why some loop reads the disk from the thread pool although io_uring is configured. */
  Optional<Throwable> findRingFailure() {
    return lookupLoops.stream().map(loop -> loop.ringFailure).filter(Objects::nonNull).findFirst();
  }

  /** Returns the loop for {@code channel}. Open channels are spread evenly over the loops. */
  synchronized LookupLoop assignChannel(Channel channel) {
    int number = connectionNumbers.nextClearBit(0);
    connectionNumbers.set(number);
    channel.closeFuture().addListener(_ -> releaseNumber(number));
    return lookupLoops.get(number % lookupLoops.size());
  }

  /** Binds the UDP port at {@code address}, and answers its datagrams on all lookup loops. */
  void startDatagrams(InetSocketAddress address, SharedState shared) throws IOException {
    int loopCount = lookupLoops.size();
    List<PacketSocket> sockets =
        PacketSockets.bindSockets(socketTransport, address, loopCount, shared.statistics.packets);
    int sessionCount =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SESSION / loopCount,
            MIN_SESSION_COUNT,
            MAX_SESSION_COUNT);
    for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
      List<PacketSocket> loopSockets = new ArrayList<>();
      for (int index = loopIndex; index < sockets.size(); index += loopCount) {
        loopSockets.add(sockets.get(index));
      }
      LookupLoop loop = lookupLoops.get(loopIndex);
      loop.startDatagrams(
          new DatagramEndpoint(shared, loop.worker, loopSockets, sessionCount), loopSockets);
    }
  }

  /** Waits for the running reads and stops all threads. The connections must be closed. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // All loops stop in parallel, and are then awaited.
  public void close() {
    acceptLoop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    lookupLoops.forEach(LookupLoop::stopDatagrams);
    List<LookupLoop> loops = new ArrayList<>(lookupLoops);
    loops.add(largeValueLoop);
    // The kernel writes to a read's buffer until the read completes.
    for (LookupLoop loop : loops) {
      while (!loop.submit(loop.worker::isIdle).syncUninterruptibly().getNow()) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      }
    }
    readPool.close();
    handshakePool.close();
    loops.forEach(loop -> loop.shutdownGracefully(0, 1, SECONDS));
    loops.forEach(loop -> loop.terminationFuture().awaitUninterruptibly());
  }

  private synchronized void releaseNumber(int number) {
    connectionNumbers.clear(number);
  }
}
