package io.flipstore.load;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.load.echo.EchoServer;
import io.flipstore.load.echo.EchoTarget;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sends checked lookups in every zone while all tables are swapped.
 *
 * @param steadyTime the minimum time without a swap before, between and after the steps
 * @param echoTime the duration of the echo baseline on loopback; zero omits it
 * @param windowSeconds each step starts with a window of this length
 */
public record SwapBenchmark(
    List<SwapStep> steps,
    Workload workload,
    int clientsPerZone,
    Duration warmUp,
    Duration steadyTime,
    Duration echoTime,
    int windowSeconds) {
  private static final SwapStep INITIAL_STEP = new SwapStep.PublishGeneration(1);
  private static final Duration MAX_ECHO_WARM_UP = Duration.ofSeconds(4);

  /** Runs the benchmark, which fills the driver's history. Returns whether every swap went live. */
  public boolean runBenchmark(BenchDriver driver, Consumer<String> progress)
      throws IOException, InterruptedException {
    // Building beside the load would disturb the latencies.
    for (SwapStep step :
        Stream.concat(Stream.of(INITIAL_STEP), steps.stream()).distinct().toList()) {
      if (step instanceof SwapStep.PublishGeneration(int generation)) {
        progress.accept("Building " + step);
        driver.buildGeneration(generation);
      }
    }
    System.gc(); // Frees the sort buffers now instead of during the load.
    progress.accept("Publishing " + INITIAL_STEP);
    driver.pushGeneration(1);
    driver.awaitDeletion();
    Map<String, Integer> serverCountsByZone = driver.getServerCountsByZone();
    if (!echoTime.isZero()) {
      progress.accept("Measuring the echo baseline");
      measureEcho(driver, serverCountsByZone);
    }
    progress.accept("Starting the load");
    boolean isEverySwapLive = true;
    driver.recordClusterState();
    try (LoadGenerator load =
        driver.startLoad(
            List.copyOf(serverCountsByZone.keySet()), clientsPerZone, workload, warmUp)) {
      awaitWindowBoundary(load, steadyTime);
      for (SwapStep step : steps) {
        progress.accept("Swapping: " + step);
        for (VersionStatus version : driver.runStep(step)) {
          progress.accept(BenchDriver.describeOutcome(version));
          isEverySwapLive &= version.outcome() == SwapOutcome.LIVE;
        }
        driver.awaitDeletion();
        awaitWindowBoundary(load, load.getMeasuredTime().plus(steadyTime));
      }
    }
    driver.recordClusterState();
    return isEverySwapLive;
  }

  private void awaitWindowBoundary(LoadGenerator load, Duration earliest)
      throws InterruptedException {
    long windowMillis = windowSeconds * 1000L;
    load.awaitMeasuredTime(
        Duration.ofMillis(Math.ceilDiv(earliest.toMillis(), windowMillis) * windowMillis));
  }

  private void measureEcho(BenchDriver driver, Map<String, Integer> serverCountsByZone)
      throws IOException, InterruptedException {
    List<EchoServer> servers = new ArrayList<>();
    try {
      List<LoadTarget> targets = new ArrayList<>();
      for (Map.Entry<String, Integer> zone : serverCountsByZone.entrySet()) {
        List<String> addresses = new ArrayList<>();
        while (addresses.size() < zone.getValue()) {
          servers.add(new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
          addresses.add(servers.getLast().getAddress());
        }
        targets.addAll(EchoTarget.connectClients(zone.getKey(), addresses, clientsPerZone));
      }
      Duration echoWarmUp = warmUp.compareTo(MAX_ECHO_WARM_UP) < 0 ? warmUp : MAX_ECHO_WARM_UP;
      try (LoadGenerator load =
          LoadGenerator.start(
              TargetKind.ECHO,
              targets,
              driver.getDataset(),
              workload,
              echoWarmUp,
              driver.getHistoryDirectory())) {
        load.awaitMeasuredTime(echoTime);
      }
    } finally {
      servers.forEach(EchoServer::close);
    }
  }
}
