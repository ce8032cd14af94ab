package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;

/** Samples the CPU use of this host, its processes and its emulated links once a second. */
final class HostSampler implements AutoCloseable {
  /** Percentages of one process or thread are of one core, for the busiest one. */
  enum Gauge {
    STEAL_PERCENT,
    LOAD_CORES_PERCENT,
    SERVER_CORES_PERCENT,
    LOAD_THREAD_PERCENT,
    LOAD_PROCESS_PERCENT,
    SERVER_PROCESS_PERCENT,
    COORDINATOR_PROCESS_PERCENT,
    DELAY_THREAD_PERCENT,
    DELAY_DROPPED_PACKETS,
    LINK_QUEUE_MILLIS
  }

  record Sample(long epochSecond, Map<Gauge, Double> values, HostUsage usage) {}

  // Columns of /proc/stat.
  private static final List<Integer> BUSY_COLUMNS = List.of(1, 2, 3, 6, 7);
  private static final List<Integer> STEAL_COLUMNS = List.of(8);

  private final Host host;
  private final NodeProcesses processes;
  private final Network network;
  private final List<Long> generatorPids;
  private final List<Long> childPids;
  private final Map<String, Double> counters = new HashMap<>();
  private final Future<List<Sample>> task;
  private volatile boolean isStopped;
  private double elapsedSeconds = 1;

  HostSampler(Host host, NodeProcesses processes, Network network, LoadProcesses load) {
    this.host = host;
    this.processes = processes;
    this.network = network;
    generatorPids = load.getGeneratorPids();
    childPids = load.getAllPids();
    task = Tasks.startTask(this::collectSamples);
  }

  List<Sample> stopSampling() throws IOException, InterruptedException {
    close();
    return Tasks.awaitResult(task);
  }

  @Override
  public void close() {
    isStopped = true;
  }

  private List<Sample> collectSamples() throws IOException, InterruptedException {
    List<Sample> samples = new ArrayList<>();
    UsageReader usageReader = new UsageReader(host);
    for (long previousMillis = 0;
        !isStopped;
        Tasks.sleepUntil((Tasks.getEpochSecond() + 1) * 1000)) {
      long nowMillis = System.currentTimeMillis();
      elapsedSeconds = Math.max(1, nowMillis - previousMillis) / 1000.0;
      previousMillis = nowMillis;
      List<Long> pids = new ArrayList<>(childPids);
      pids.addAll(processes.findPids(processes.getNodes()));
      samples.add(new Sample(nowMillis / 1000 - 1, readGauges(), usageReader.readUsage(pids)));
    }
    return samples;
  }

  /** A tick is 10 ms, so ticks per second are percent of a core. */
  private Map<Gauge, Double> readGauges() throws IOException, InterruptedException {
    Cores cores = Cores.divideCores(host.settings());
    Map<Gauge, Double> values = new EnumMap<>(Gauge.class);
    values.put(Gauge.STEAL_PERCENT, updateRate("steal", averageTicks(cores.all(), STEAL_COLUMNS)));
    values.put(
        Gauge.LOAD_CORES_PERCENT,
        updateRate("load", averageTicks(cores.load(), BUSY_COLUMNS))
            * Math.min(1, generatorPids.size()));
    values.put(
        Gauge.SERVER_CORES_PERCENT,
        updateRate("server", averageTicks(cores.server(), BUSY_COLUMNS))
            * Math.min(1, host.getNodes(Role.SERVER).size()));
    values.put(
        Gauge.LOAD_THREAD_PERCENT,
        readHighestCpuPercent(
            generatorPids.stream().flatMap(pid -> ProcFiles.listThreads(pid).stream()).toList()));
    values.put(Gauge.LOAD_PROCESS_PERCENT, readHighestCpuPercent(generatorPids));
    values.put(
        Gauge.SERVER_PROCESS_PERCENT,
        readHighestCpuPercent(processes.findPids(host.getNodes(Role.SERVER))));
    values.put(
        Gauge.COORDINATOR_PROCESS_PERCENT,
        readHighestCpuPercent(processes.findPids(host.getNodes(Role.COORDINATOR))));
    for (Thread thread : network.getDelayThreads()) {
      if (!thread.isAlive()) {
        throw new IOException("The delay line " + thread.getName() + " has failed");
      }
      double ticks = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()) / 1e7;
      values.merge(
          Gauge.DELAY_THREAD_PERCENT, updateRate("delay" + thread.threadId(), ticks), Math::max);
    }
    values.put(
        Gauge.DELAY_DROPPED_PACKETS,
        updateRate("drops", (double) network.readDroppedPacketCount()));
    values.put(Gauge.LINK_QUEUE_MILLIS, network.readQueueMillis());
    return values;
  }

  private double readHighestCpuPercent(List<?> procDirectories) {
    double highest = 0;
    for (Object directory : procDirectories) {
      Optional<ProcFiles.Task> state = ProcFiles.readTask(directory.toString());
      if (state.isPresent()) {
        highest = Math.max(highest, updateRate(directory.toString(), (double) state.get().ticks()));
      }
    }
    return highest;
  }

  /** Returns the increase per second of a counter since the previous sample. */
  private double updateRate(String counter, double value) {
    return (value - Objects.requireNonNullElse(counters.put(counter, value), value))
        / elapsedSeconds;
  }

  private static double averageTicks(List<Integer> cores, List<Integer> columns) {
    return ProcFiles.readCoreRows(cores).stream()
        .mapToDouble(row ->
            columns.stream().mapToDouble(column -> Double.parseDouble(row.get(column))).sum())
        .average()
        .orElse(0);
  }
}
