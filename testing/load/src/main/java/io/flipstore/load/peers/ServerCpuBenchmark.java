package io.flipstore.load.peers;

import io.flipstore.load.history.Histograms;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Loads one server on this machine and divides its checked answers by its CPU time.
 *
 * @param lookupsPerSecond the rate of an open loop with Poisson arrivals; or 0 to saturate the
 *     server, with one batch of {@code pipelineDepth} requests in flight on each connection
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach exceptionCaught.
public record ServerCpuBenchmark(
    PeerProtocol protocol,
    Supplier<LongSupplier> keySamplers,
    int connectionCount,
    int pipelineDepth,
    int lookupsPerSecond,
    Duration warmUp,
    Duration duration) {
  private static final int OPEN_LOOP_RATE_PER_THREAD = 25_000;
  private static final double MIN_ANSWERED_SHARE = 0.99;
  private static final double RATE_STEP_FACTOR = 0.9;
  private static final Duration STEP_WARM_UP = Duration.ofSeconds(1);

  /** The measured rates. CPU time includes user and system time of all the server's threads. */
  public record Result(
      long lookupsPerSecond, long lookupsPerCpuSecond, long p50Micros, long p99Micros) {}

  /**
   * Returns the result of the highest open-loop rate whose p99 is within {@code p99Limit}. It
   * starts near the saturated rate, and lowers the rate by a tenth in each step.
   */
  public Result findHighestRate(PeerConnector connector, ProcessHandle server, Duration p99Limit)
      throws IOException, InterruptedException {
    long saturatedRate = measureServer(connector, server).lookupsPerSecond();
    for (double rate = saturatedRate; rate > saturatedRate / 10.0; rate *= RATE_STEP_FACTOR) {
      Result result =
          new ServerCpuBenchmark(
                  protocol,
                  keySamplers,
                  connectionCount,
                  pipelineDepth,
                  (int) Math.ceil(rate),
                  STEP_WARM_UP,
                  duration)
              .measureServer(connector, server);
      // A dropped datagram has no latency.
      if (result.lookupsPerSecond() >= MIN_ANSWERED_SHARE * rate
          && result.p99Micros() * 1000 <= p99Limit.toNanos()) {
        return result;
      }
    }
    throw new IOException(
        "p99 exceeds %d us even at a tenth of %d lookups/s"
            .formatted(p99Limit.toNanos() / 1000, saturatedRate));
  }

  boolean isClosedLoop() {
    return lookupsPerSecond == 0;
  }

  public Result measureServer(PeerConnector connector, ProcessHandle server)
      throws IOException, InterruptedException {
    int threadCount =
        Math.clamp(
            isClosedLoop()
                ? connectionCount
                : Math.ceilDiv(lookupsPerSecond, OPEN_LOOP_RATE_PER_THREAD),
            1,
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, connectionCount));
    EventLoopGroup group = PeerConnector.TRANSPORT.createEventLoopGroup(threadCount, "load");
    Map<EventExecutor, SingleWriterRecorder> recorders = new HashMap<>();
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    try {
      Map<EventExecutor, List<LongPredicate>> batchSenders = new HashMap<>();
      for (int i = 0; i < connectionCount; i++) {
        EventLoop eventLoop = group.next();
        PeerConnection connection =
            new PeerConnection(
                this,
                recorders.computeIfAbsent(
                    eventLoop, _ -> new SingleWriterRecorder(Histograms.SIGNIFICANT_DIGITS)),
                failure);
        Channel channel = connector.openChannel(eventLoop, connection);
        batchSenders
            .computeIfAbsent(eventLoop, _ -> new ArrayList<>())
            .add(dueNanos -> connection.trySendBatch(channel, dueNanos));
      }
      batchSenders.forEach((eventLoop, senders) ->
          pollContinuously(eventLoop, isClosedLoop() ? () -> {} : new OpenLoop(senders)));
      Thread.sleep(warmUp);
      recorders.values().forEach(SingleWriterRecorder::reset);
      long startNanos = System.nanoTime();
      long startCpuNanos = readCpuNanos(server);
      Thread.sleep(duration);
      long elapsedNanos = System.nanoTime() - startNanos;
      List<Histogram> intervals = new ArrayList<>();
      for (SingleWriterRecorder recorder : recorders.values()) {
        intervals.add(recorder.getIntervalHistogram());
      }
      long cpuNanos = readCpuNanos(server) - startCpuNanos;
      if (failure.isDone()) {
        throw new IOException(failure.join().getMessage(), failure.join());
      }
      Histogram latencies = new Histogram(Histograms.SIGNIFICANT_DIGITS);
      intervals.forEach(latencies::add);
      double scaledCount = latencies.getTotalCount() * 1e9;
      return new Result(
          (long) (scaledCount / elapsedNanos),
          (long) (scaledCount / cpuNanos),
          latencies.getValueAtPercentile(50),
          latencies.getValueAtPercentile(99));
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
  }

  // On loopback the sender pays for waking the receiver, unlike with remote clients.
  private static void pollContinuously(EventExecutor eventLoop, Runnable step) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.schedule(
          () -> {
            step.run();
            pollContinuously(eventLoop, step);
          },
          1,
          TimeUnit.NANOSECONDS);
    }
  }

  private static long readCpuNanos(ProcessHandle process) throws IOException {
    return process
        .info()
        .totalCpuDuration()
        .orElseThrow(() -> new IOException("Cannot read the CPU time of process " + process.pid()))
        .toNanos();
  }

  /** Sends the batches that are due, each on a random connection. */
  private final class OpenLoop implements Runnable {
    private final SplittableRandom random = new SplittableRandom();
    private final List<LongPredicate> batchSenders;
    private final double meanGapNanos;
    private long dueNanos = System.nanoTime();

    OpenLoop(List<LongPredicate> batchSenders) {
      meanGapNanos = 1e9 * pipelineDepth / lookupsPerSecond * connectionCount / batchSenders.size();
      this.batchSenders = batchSenders;
    }

    @Override
    public void run() {
      long nowNanos = System.nanoTime();
      while (dueNanos <= nowNanos
          && batchSenders.get(random.nextInt(batchSenders.size())).test(dueNanos)) {
        dueNanos += (long) (random.nextExponential() * meanGapNanos);
      }
    }
  }
}
