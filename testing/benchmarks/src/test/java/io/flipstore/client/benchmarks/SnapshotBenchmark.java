package io.flipstore.client.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Alternates chains of two plain lookups with the same chains in a snapshot. See {@code
 * measure-client snapshot}.
 */
public record SnapshotBenchmark(FlipstoreClient client, int keyCount) {
  private static final int LATENCY_CHAIN_COUNT = 30_000;
  private static final int CPU_ROUND_COUNT = 60;
  private static final int CHAINS_PER_ROUND = 50_000;
  private static final int CONCURRENT_CHAIN_COUNT = 256;

  public static void main(String[] arguments) {
    try (FlipstoreClient client =
        FlipstoreClient.builder()
            .configFile(Path.of(arguments[0]))
            .zone("a")
            .cacheSize(0)
            .build()) {
      SnapshotBenchmark benchmark = new SnapshotBenchmark(client, Integer.parseInt(arguments[1]));
      for (int round = 0; round < 20; round++) {
        benchmark.measureCpuNanos(round % 2 == 0);
      }
      benchmark.compareLatency();
      System.out.println("blocking, median latency: " + benchmark.compareLatency());
      System.out.println("asynchronous, client CPU per chain: " + benchmark.compareCpuTime());
    }
  }

  private String compareLatency() {
    double[][] nanos = new double[2][LATENCY_CHAIN_COUNT];
    for (int index = 0; index < 2 * LATENCY_CHAIN_COUNT; index++) {
      String key = chooseKey();
      long startNanos = System.nanoTime();
      LookupResult result =
          index % 2 == 0
              ? client.get("segments", client.get("cookies", key).value())
              : client.readSnapshot(
                  "identity",
                  snapshot -> snapshot.get("segments", snapshot.get("cookies", key).value()));
      nanos[index % 2][index / 2] = (double) (System.nanoTime() - startNanos);
      if (!result.valueAsString().equals(key)) {
        throw new IllegalStateException("A chain returned a wrong value");
      }
    }
    Arrays.stream(nanos).forEach(Arrays::sort);
    return formatComparison(nanos[0][LATENCY_CHAIN_COUNT / 2], nanos[1][LATENCY_CHAIN_COUNT / 2]);
  }

  private String compareCpuTime() {
    double plainNanos = 0;
    double snapshotNanos = 0;
    for (int round = 0; round < CPU_ROUND_COUNT; round++) {
      plainNanos += measureCpuNanos(false) / CPU_ROUND_COUNT;
      snapshotNanos += measureCpuNanos(true) / CPU_ROUND_COUNT;
    }
    return formatComparison(plainNanos, snapshotNanos);
  }

  private double measureCpuNanos(boolean usesSnapshot) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Semaphore permits = new Semaphore(CONCURRENT_CHAIN_COUNT);
    AtomicInteger failureCount = new AtomicInteger();
    long startNanos = system.getProcessCpuTime();
    for (int index = 0; index < CHAINS_PER_ROUND; index++) {
      String key = chooseKey();
      permits.acquireUninterruptibly();
      var _ =
          startChain(key, usesSnapshot)
              .whenComplete((result, failure) -> {
                if (failure != null || !result.isPresent() || !result.valueAsString().equals(key)) {
                  failureCount.incrementAndGet();
                }
                permits.release();
              });
    }
    permits.acquireUninterruptibly(CONCURRENT_CHAIN_COUNT);
    if (failureCount.get() > 0) {
      throw new IllegalStateException(failureCount + " chains failed or returned a wrong value");
    }
    return (double) (system.getProcessCpuTime() - startNanos) / CHAINS_PER_ROUND;
  }

  private CompletableFuture<LookupResult> startChain(String key, boolean usesSnapshot) {
    return usesSnapshot
        ? client.readSnapshotAsync(
            "identity",
            snapshot ->
                snapshot
                    .getAsync("cookies", key)
                    .thenCompose(person -> snapshot.getAsync("segments", person.value())))
        : client
            .getAsync("cookies", key)
            .thenCompose(person -> client.getAsync("segments", person.value()));
  }

  /** Returns a key whose frequency is inversely proportional to its number. */
  private String chooseKey() {
    return "cookie-" + (int) Math.pow(keyCount, ThreadLocalRandom.current().nextDouble());
  }

  private static String formatComparison(double plainNanos, double snapshotNanos) {
    return String.format(
        Locale.ROOT,
        "plain %.2f us, snapshot %.2f us, %+.1f%%",
        plainNanos / 1000,
        snapshotNanos / 1000,
        100 * (snapshotNanos / plainNanos - 1));
  }
}
