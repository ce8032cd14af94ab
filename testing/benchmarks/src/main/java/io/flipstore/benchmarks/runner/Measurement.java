package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.HostRecord.TimeRange;
import io.flipstore.benchmarks.runner.HostSampler.Sample;
import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * This host's part of one measurement: a pass over the echo's schedule, then one over the lookups'.
 * All hosts run the same steps, and the publisher decides the times that the settings leave open.
 */
final class Measurement {
  /** What the publisher does once the hosts have reached a barrier. */
  private interface BarrierAction {
    long chooseEpochSecond() throws IOException, InterruptedException;
  }

  private static final int CAPACITY_SECONDS = 3;
  private static final int CAPACITY_KEYS_IN_FLIGHT = 400;
  private static final int MAX_ECHO_WARM_UP_SECONDS = 8;

  private final long startSecond = Tasks.getEpochSecond();
  private final Network network;
  private final SharedRecords records;
  private final Path historyDirectory;
  private final NodeProcesses processes;
  private final Swapper swapper;
  private final List<TimeRange> ranges = new ArrayList<>();
  private final List<Swap> swaps = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final Set<String> missingHosts = new HashSet<>();
  private Host host;
  private Future<List<Swap>> runningSwaps = CompletableFuture.completedFuture(List.of());
  private volatile boolean shouldRepeatSwaps;

  Measurement(Host host, String name, Network network, SharedRecords records)
      throws IOException, InterruptedException {
    this.host = host;
    this.network = network;
    this.records = records;
    historyDirectory = host.getHistoryDirectory(name);
    if (Files.exists(historyDirectory)) {
      throw new IllegalArgumentException("A measurement named '" + name + "' exists");
    }
    Files.createDirectories(historyDirectory);
    TransferOptions transfer = TransferOptions.createConfigured(host);
    processes = new NodeProcesses(host, transfer.serverSettings());
    swapper = new Swapper(host, transfer.publishOptions());
  }

  HostRecord runMeasurement() throws IOException, InterruptedException {
    startNodes();
    pinProcesses();
    List<String> passes = new ArrayList<>();
    try (var _ =
        new DiskLimit(
            processes, host.getNodes(Role.SERVER), host.settings().getInt("disk_read_limit"))) {
      if (host.settings().getInt("overload_percent") > 0) {
        host =
            host.withSettings(host.settings().withValue("rate", measureCapacity("capacity") / 2));
      }
      Settings settings = host.settings();
      if (settings.hasValue("echo_steps")) {
        runPass("echo", TargetKind.ECHO, createAuxiliarySettings(settings.getText("echo_steps")));
        passes.add("echo");
      }
      runPass("lookups", TargetKind.LOOKUP, settings);
      passes.add("lookups");
    }
    List<HistoryEvent> events = new ArrayList<>(readEvents(passes, LoadProcesses.SHARED_PROCESSES));
    if (host.isPublisher()) {
      events.addAll(swapper.readVersionEvents());
    }
    return new HostRecord(
        host.name(),
        host.settings(),
        ranges,
        swaps,
        events,
        readEvents(passes, LoadProcesses.SINGLE_CLIENT_PROCESSES),
        samples,
        notes,
        errors);
  }

  /** Returns the hosts that the publisher has stopped waiting for. */
  Set<String> getMissingHosts() {
    return missingHosts;
  }

  private void startNodes() throws IOException, InterruptedException {
    if (host.settings().isEnabled("restart_servers")) {
      processes.killNodes(host.getNodes(Role.SERVER));
      for (Node server : host.getNodes(Role.SERVER)) {
        processes.stopNode(server);
      }
    }
    processes.startNodes();
    awaitHosts(
        "started",
        Role.SERVER,
        () -> {
          long missingCount = swapper.awaitServers(host.settings().getInt("host_timeout"));
          if (missingCount > 0) {
            errors.add(missingCount + " servers were not serving at the start");
          }
          return Tasks.getEpochSecond();
        });
  }

  private List<HistoryEvent> readEvents(List<String> passes, String processKind)
      throws IOException {
    return History.readFiles(
            passes.stream().map(pass -> historyDirectory.resolve(pass, processKind)).toList())
        .events();
  }

  private void pinProcesses() throws IOException, InterruptedException {
    Cores cores = Cores.divideCores(host.settings());
    Cores.pinProcess(ProcessHandle.current().pid(), cores.control());
    pinNodes(host.getNodes(Role.BLOB), cores.control());
    pinNodes(host.getNodes(Role.COORDINATOR), cores.control());
    for (Node server : processes.selectFirstNodes(host.getNodes(Role.SERVER))) {
      pinNodes(List.of(server), processes.getServerCores(server));
    }
    int coreLimit = host.settings().getInt("server_core_limit");
    if (coreLimit > 0) {
      measureCapacity("compilation");
      pinNodes(host.getNodes(Role.SERVER), cores.server().stream().limit(coreLimit).toList());
    }
  }

  private void pinNodes(List<Node> nodes, List<Integer> cores)
      throws IOException, InterruptedException {
    for (long pid : processes.findPids(nodes)) {
      Cores.pinProcess(pid, cores);
    }
  }

  /** Returns the settings of a pass that precedes the lookups. */
  private Settings createAuxiliarySettings(String steps) {
    return host.settings()
        .withValue("steps", steps)
        .withValue("idle", 0)
        .withValue("warm_up_label", "")
        .withValue("start_after", 0)
        .withValue(
            "warm_up", Math.min(MAX_ECHO_WARM_UP_SECONDS, host.settings().getInt("warm_up")));
  }

  /** Returns the keys per second that closed-loop clients with default settings get. */
  private long measureCapacity(String pass) throws IOException, InterruptedException {
    Settings settings =
        createAuxiliarySettings("wait:" + CAPACITY_SECONDS)
            .withValue("warm_up", 4)
            .withValue("client_settings", "")
            .withValue(
                "concurrency",
                Math.ceilDiv(CAPACITY_KEYS_IN_FLIGHT, host.settings().getInt("batch_size")));
    runPass(pass, TargetKind.LOOKUP, settings);
    History history = History.readFiles(List.of(historyDirectory.resolve(pass)));
    TimeRange range = ranges.removeLast();
    records.putRecord(
        pass + "/answers/" + host.name(),
        history.getEvents(Interval.class).stream()
            .filter(interval -> range.containsSecond(interval.epochSecond()))
            .mapToLong(interval -> interval.counts().answers())
            .sum());
    return records
            .awaitHostRecords(pass + "/answers", host.topology().getHosts(Role.LOAD), Long.class)
            .stream()
            .mapToLong(Long::longValue)
            .sum()
        / CAPACITY_SECONDS;
  }

  private void runPass(String pass, TargetKind kind, Settings settings)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(historyDirectory.resolve(pass));
    try (LoadProcesses load = new LoadProcesses(host.withSettings(settings))) {
      if (kind == TargetKind.ECHO) {
        load.startEchoServers();
        awaitHosts(pass + "/listening", Role.SERVER, Tasks::getEpochSecond);
      }
      load.connectClients(kind, network, directory);
      long firstSecond =
          awaitHosts(pass + "/connected", Role.LOAD, () -> chooseFirstSecond(settings));
      if (host.isPublisher()) {
        Runner.printProgress("Measuring " + pass + " from epoch second " + firstSecond);
      }
      long warmUpSecond = firstSecond - settings.getInt("warm_up");
      if (settings.hasValue("warm_up_label")) {
        ranges.add(
            new TimeRange(kind, settings.getText("warm_up_label"), warmUpSecond, firstSecond));
      }
      if (Tasks.getEpochSecond() > firstSecond) {
        errors.add(host.name() + " joined the " + pass + " after the first step");
      }
      Tasks.sleepUntil(warmUpSecond * 1000);
      load.startLoad(firstSecond);
      try (HostSampler sampler = new HostSampler(host, processes, network, load)) {
        Tasks.sleepUntil((firstSecond - 1) * 1000);
        network.limitLink(settings.getInt("link_capacity_percent"));
        runSteps(pass, kind, Step.parseSteps(settings.getList("steps")), firstSecond);
        notes.addAll(load.stopLoad(errors));
        samples.addAll(sampler.stopSampling());
      }
      network.limitLink(0);
      network.clearFaults();
      // No host stops or restarts a server while another still sends load.
      awaitHosts(pass + "/stopped", Role.LOAD, Tasks::getEpochSecond);
    }
  }

  /**
   * Waits until the hosts with {@code role} reach {@code barrier}, and returns the time that the
   * publisher then chooses. A host that misses a barrier is not awaited again.
   */
  private long awaitHosts(String barrier, Role role, BarrierAction action)
      throws IOException, InterruptedException {
    records.putRecord(barrier + "/" + host.name(), true);
    if (host.isPublisher()) {
      List<String> lateHosts =
          records.awaitHosts(
              barrier,
              host.topology().getHosts(role).stream()
                  .filter(other -> !missingHosts.contains(other))
                  .toList(),
              host.settings().getInt("timeout"),
              host.settings().getInt("host_timeout"));
      if (missingHosts.addAll(lateHosts)) {
        String error = "Missing at " + barrier + ": " + records.describeMissingHosts(lateHosts);
        Runner.printProgress(error);
        errors.add(error);
      }
      records.putRecord(barrier + "-time", action.chooseEpochSecond());
    }
    return records.awaitRecord(barrier + "-time", Long.class);
  }

  private long chooseFirstSecond(Settings settings) {
    long earliestSecond =
        Tasks.getEpochSecond()
            + (host.isOnlyHost() ? 1 : 2)
            + settings.getInt("idle")
            + settings.getInt("warm_up");
    long requestedSecond = startSecond + settings.getInt("start_after");
    if (settings.getInt("start_after") > 0 && earliestSecond > requestedSecond) {
      notes.add(
          "LATE: the steps began " + (earliestSecond - requestedSecond) + " s after start_after");
    }
    return Math.max(earliestSecond, requestedSecond);
  }

  private void runSteps(String pass, TargetKind kind, List<Step> steps, long firstSecond)
      throws IOException, InterruptedException {
    Faults faults = new Faults(host, processes, network);
    long second = firstSecond;
    for (Step step : steps) {
      Tasks.sleepUntil(second * 1000);
      long endSecond = second + step.seconds();
      if (host.isPublisher() && !host.isOnlyHost()) {
        Runner.printProgress(
            "Step %s %s at epoch second %d"
                .formatted(step.action().getName(), step.label(), second));
      }
      switch (step.action()) {
        case START_SWAP, START_SWAPS -> startSwaps(step.action() == Step.Action.START_SWAPS);
        case AWAIT_SWAPS -> endSecond = awaitSwaps(pass, second);
        case SWAP -> {
          startSwaps(false);
          endSecond = awaitSwaps(pass, second);
        }
        case LOSE, REPLACE, DRAIN, UNDRAIN -> endSecond = runRepairStep(pass, step, faults, second);
        default -> {
          faults.injectFault(step, second * 1000);
          if (step.action() != Step.Action.WAIT && Tasks.getEpochSecond() > endSecond) {
            notes.add("LATE: " + step.label() + " outlasted its step");
          }
        }
      }
      ranges.add(new TimeRange(kind, step.label(), second, endSecond));
      second = endSecond;
    }
    // The margin lets the generators and the sampler complete the last second.
    Tasks.sleepUntil(second * 1000 + 300);
  }

  /** Returns the second in which the step ends. */
  private long runRepairStep(String pass, Step step, Faults faults, long stepSecond)
      throws IOException, InterruptedException {
    String name = pass + "/end-of-" + stepSecond;
    RepairTimer timer = host.isPublisher() ? new RepairTimer(host, step) : null;
    faults.injectFault(step, stepSecond * 1000);
    if (timer != null) {
      notes.add(timer.awaitRepair(stepSecond * 1000));
      records.putRecord(name, Tasks.getEpochSecond() + 2);
    }
    return records.awaitRecord(name, Long.class);
  }

  private void startSwaps(boolean shouldRepeat) {
    shouldRepeatSwaps = shouldRepeat;
    if (host.isPublisher()) {
      runningSwaps =
          Tasks.startTask(() -> {
            List<Swap> finished = new ArrayList<>();
            do {
              finished.add(swapper.swapTables());
            } while (shouldRepeatSwaps);
            return finished;
          });
    }
  }

  /** Returns the end of the last window that the swaps affect. */
  private long awaitSwaps(String pass, long stepSecond) throws IOException, InterruptedException {
    String name = pass + "/end-of-" + stepSecond;
    if (host.isPublisher()) {
      shouldRepeatSwaps = false;
      long endMillis;
      try {
        swaps.addAll(Tasks.awaitResult(runningSwaps));
        endMillis = swaps.getLast().endMillis();
      } catch (IOException e) {
        errors.add("A swap failed: " + e.getMessage());
        endMillis = System.currentTimeMillis();
      }
      int windowSeconds = host.settings().getInt("window");
      long elapsedMillis = Math.max(0, endMillis + Windows.SWAP_CLEANUP_MILLIS - stepSecond * 1000);
      records.putRecord(
          name, stepSecond + Math.ceilDiv(elapsedMillis, windowSeconds * 1000L) * windowSeconds);
    }
    return records.awaitRecord(name, Long.class);
  }
}
