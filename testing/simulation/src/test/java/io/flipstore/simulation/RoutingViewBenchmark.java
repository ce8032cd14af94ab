package io.flipstore.simulation;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingFollower;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ViewLog;
import io.flipstore.protocol.routing.ViewPosition;
import io.flipstore.reconciler.SwapSettings;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures the routing that a client receives at its start and in a swap of 20 tables.
 *
 * <p>{@code record SERVER_COUNT DIRECTORY} runs the real reconciler, and writes one server's pushes
 * to a file per kind of client. {@code decode FILE} times their decoding, first in the cold JVM.
 */
final class RoutingViewBenchmark {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int TABLE_COUNT = 20;
  private static final int PARTITION_COUNT = 2048;
  private static final long ROUND_MILLIS = 250;
  private static final long BYTES_PER_SERVER = 1L << 30;
  private static final long TRANSFER_BYTES_PER_SECOND = 30_000_000;
  private static final int REPETITION_COUNT = 300;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, SwapSettings.DEFAULTS, ROUND_MILLIS);
  private final RoutingLog leaderLog = new RoutingLog();
  private final RoutingLog serverLog = new RoutingLog();
  private final ViewLog viewLog = new ViewLog();

  /** Each push is an array of updates, and the first one is the snapshot. */
  private final Map<String, List<byte[][]>> pushesByClient = new TreeMap<>();

  private long serverNanos;

  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    if (arguments[0].equals("record")) {
      new RoutingViewBenchmark().recordSwap(Integer.parseInt(arguments[1]), Path.of(arguments[2]));
    } else {
      try (var in = new ObjectInputStream(Files.newInputStream(Path.of(arguments[1])))) {
        measureDecoding((byte[][][]) in.readObject());
      }
    }
  }

  private void recordSwap(int serverCount, Path directory) throws IOException {
    cluster.commitListeners.add(leaderLog::publish);
    cluster.addServers(ZONES, serverCount / ZONES.size());
    cluster.transferBytesPerSecond = TRANSFER_BYTES_PER_SECOND;
    for (int version = 1; version <= 3; version++) {
      pushesByClient.clear();
      recordPushes();
      serverNanos = 0;
      long startMillis = cluster.getNowMillis();
      for (int index = 0; index < TABLE_COUNT; index++) {
        long partitionBytes = BYTES_PER_SERVER * serverCount / 6 / TABLE_COUNT / PARTITION_COUNT;
        cluster.startSwap(
            "table-" + index,
            cluster.blobStore.createBuild(cluster.random, PARTITION_COUNT, partitionBytes));
      }
      while (!isLive(leaderLog.getRouting(), version)) {
        cluster.scheduler.runFor(cluster.settings.heartbeatInterval().toMillis());
        recordPushes();
      }
      System.out.printf(
          "Swap %d: %d simulated s, %d ms of a server's CPU for the views%n",
          version, (cluster.getNowMillis() - startMillis) / 1000, serverNanos / 1_000_000);
      cluster.scheduler.runFor(60_000);
    }
    for (var entry : pushesByClient.entrySet()) {
      try (var out =
          new ObjectOutputStream(Files.newOutputStream(directory.resolve(entry.getKey())))) {
        out.writeObject(entry.getValue().toArray(byte[][][]::new));
      }
    }
  }

  private boolean isLive(Routing routing, long version) {
    return routing.tables().size() == TABLE_COUNT
        && routing.tables().keySet().stream()
            .allMatch(table ->
                cluster.getReconciler().getVersionStatus(table, version).outcome()
                    == SwapOutcome.LIVE);
  }

  private void recordPushes() {
    long previous = serverLog.getRouting().revision();
    if (leaderLog.getRouting().revision() > previous) {
      serverLog.publish(leaderLog.getRouting(), leaderLog.getUpdatesSince(previous));
    }
    long base = pushesByClient.isEmpty() ? 0 : previous;
    addPush("full", serverLog.getUpdatesSince(base));
    long startNanos = readCpuNanos();
    viewLog.followLog(serverLog);
    Map.of("view", ReadableTables.ALL, "view-of-one-table", ReadableTables.of("table-0"))
        .forEach((client, readable) ->
            addPush(
                client,
                viewLog.getUpdatesSince(
                    new ViewPosition(base, readable.computeDigest()), readable)));
    serverNanos += readCpuNanos() - startNanos;
  }

  private void addPush(String client, List<byte[]> updates) {
    if (!updates.isEmpty()) {
      pushesByClient
          .computeIfAbsent(client, _ -> new ArrayList<>())
          .add(updates.toArray(byte[][]::new));
    }
  }

  private static void measureDecoding(byte[][][] pushes) {
    int[] sizes =
        Arrays.stream(pushes)
            .mapToInt(push -> Arrays.stream(push).mapToInt(update -> update.length).sum())
            .toArray();
    System.out.printf(
        "Start: %d bytes. Swap: %d bytes in %d pushes, of which %d exceed 100 bytes%n",
        sizes[0],
        Arrays.stream(sizes).skip(1).sum(),
        sizes.length - 1,
        Arrays.stream(sizes).skip(1).filter(size -> size > 100).count());
    for (int repetition = 0; repetition <= REPETITION_COUNT; repetition++) {
      RoutingFollower follower = new RoutingFollower(new RoutingLog(0));
      long[] micros = new long[pushes.length];
      for (int index = 0; index < pushes.length; index++) {
        long startNanos = readCpuNanos();
        for (byte[] update : pushes[index]) {
          follower.applyUpdate(update);
        }
        micros[index] = (readCpuNanos() - startNanos) / 1000;
      }
      if (repetition % REPETITION_COUNT == 0) {
        long[] swapMicros = Arrays.stream(micros).skip(1).sorted().toArray();
        System.out.printf(
            "%s CPU us: start %d, swap %d, median push %d, longest push %d%n",
            repetition == 0 ? "Cold" : "Warm",
            micros[0],
            Arrays.stream(swapMicros).sum(),
            swapMicros[swapMicros.length / 2],
            swapMicros[swapMicros.length - 1]);
      }
    }
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
