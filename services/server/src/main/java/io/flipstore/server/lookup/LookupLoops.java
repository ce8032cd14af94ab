package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.net.Transport;
import io.flipstore.server.lookup.loop.LookupLoop;
import io.flipstore.server.lookup.loop.LoopLoad;
import io.flipstore.server.lookup.loop.LoopScaler;
import io.flipstore.server.lookup.request.SharedState;
import io.flipstore.server.lookup.system.IoUring;
import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** The threads of a {@link LookupServer}. Thread-safe. */
final class LookupLoops implements AutoCloseable {
  private static final long LOAD_INTERVAL_MILLIS = 250;

  final Transport socketTransport;
  final LoopScaler scaler;

  /** Accepts and authenticates connections, which would delay lookups on any other loop. */
  final LookupLoop acceptLoop;

  final LookupLoop largeValueLoop;
  private final List<LookupLoop> lookupLoops = new ArrayList<>();

  /** With io_uring it reads only large values. The read slots bound its size. */
  private final ExecutorService readPool =
      Executors.newCachedThreadPool(new DefaultThreadFactory("disk-read", true));

  private final BitSet connectionNumbers = new BitSet();
  private long loadSampleNanos = System.nanoTime();

  @SuppressWarnings("FutureReturnValueIgnored") // The task ends with its event loop.
  LookupLoops(LookupSettings settings, SharedState shared, Callable<IoUring> ringOpener) {
    socketTransport = settings.transport().selectSocketTransport();
    int loopCount =
        settings.threads() > 0 ? settings.threads() : Runtime.getRuntime().availableProcessors();
    scaler = new LoopScaler(loopCount, System.nanoTime());
    for (int index = 0; index < loopCount; index++) {
      LoopLoad load =
          new LoopLoad(
              () -> scaler.recordSaturation(System.nanoTime()), shared.statistics::recordTaskTime);
      lookupLoops.add(
          new LookupLoop(
              "lookup",
              socketTransport,
              shared,
              load,
              readPool,
              settings.transport() == LookupTransport.IO_URING ? ringOpener : null));
    }
    lookupLoops.forEach(LookupLoop::shortenTimeSlice);
    acceptLoop =
        new LookupLoop(
            "accept", socketTransport, shared, new LoopLoad(() -> {}, _ -> {}), readPool, null);
    largeValueLoop =
        new LookupLoop(
            "large-value",
            socketTransport,
            shared,
            new LoopLoad(() -> {}, _ -> {}),
            readPool,
            null);
    acceptLoop.scheduleWithFixedDelay(
        this::sampleLoad, LOAD_INTERVAL_MILLIS, LOAD_INTERVAL_MILLIS, MILLISECONDS);
  }

  /** Returns why some loop reads the disk from the thread pool although io_uring is configured. */
  Optional<Throwable> findRingFailure() {
    return lookupLoops.stream().map(loop -> loop.ringFailure).filter(Objects::nonNull).findFirst();
  }

  /** Returns a function that gives the loop on which {@code channel} belongs at that moment. */
  synchronized Supplier<LookupLoop> assignChannel(Channel channel) {
    int number = connectionNumbers.nextClearBit(0);
    connectionNumbers.set(number);
    channel.closeFuture().addListener(_ -> releaseNumber(number));
    return () -> lookupLoops.get(number % scaler.getActiveCount());
  }

  /** Waits for the running reads and stops all threads. The connections must be closed. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // All loops stop in parallel, and are then awaited.
  public void close() {
    List<LookupLoop> loops = new ArrayList<>(lookupLoops);
    loops.addAll(List.of(acceptLoop, largeValueLoop));
    // The kernel writes to a read's buffer until the read completes.
    for (LookupLoop loop : loops) {
      while (!loop.submit(loop.worker::isIdle).syncUninterruptibly().getNow()) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      }
    }
    readPool.close();
    loops.forEach(loop -> loop.shutdownGracefully(0, 1, SECONDS));
    loops.forEach(loop -> loop.terminationFuture().awaitUninterruptibly());
  }

  private synchronized void releaseNumber(int number) {
    connectionNumbers.clear(number);
  }

  private void sampleLoad() {
    long nowNanos = System.nanoTime();
    double busyNanos = lookupLoops.stream().mapToDouble(loop -> loop.load.takeBusyNanos()).sum();
    scaler.recordLoad(busyNanos / (nowNanos - loadSampleNanos), nowNanos);
    loadSampleNanos = nowNanos;
  }
}
