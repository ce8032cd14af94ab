package io.flipstore.localcluster;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Starts, finds and signals the processes of a cluster, and records their pids. Thread-safe. */
final class NodeProcesses {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterDirectory directory;
  private final LocalClusterOptions options;
  private final Map<Long, Process> childrenByPid = new ConcurrentHashMap<>();

  private boolean isClosed;

  NodeProcesses(ClusterDirectory directory, LocalClusterOptions options) {
    this.directory = directory;
    this.options = options;
  }

  /** Returns the running process of each of {@code nodes} that has one. */
  Map<LocalNode, ProcessHandle> findProcesses(List<LocalNode> nodes) throws IOException {
    Map<String, Long> pids = directory.readPids();
    Map<LocalNode, ProcessHandle> processes = new HashMap<>();
    for (LocalNode node : nodes) {
      Optional.ofNullable(pids.get(node.id()))
          .flatMap(ProcessHandle::of)
          .filter(process -> isRunning(node, process))
          .ifPresent(process -> processes.put(node, process));
    }
    return processes;
  }

  boolean isRunning(LocalNode node, ProcessHandle process) {
    Process child = childrenByPid.get(process.pid());
    if (child != null) {
      return child.isAlive();
    }
    // A recorded pid may now belong to another process, or to a zombie, which has no command line.
    String argument = " --data-dir " + directory.getDataDirectory(node) + " ";
    return process.info().commandLine().filter(command -> command.contains(argument)).isPresent();
  }

  /** Starts those of {@code nodes} that are not running, and returns the processes of all. */
  synchronized Map<LocalNode, ProcessHandle> startNodes(
      Topology topology, List<LocalNode> nodes, List<String> overrides)
      throws IOException, InterruptedException {
    if (isClosed) {
      throw new IOException("The cluster is shutting down");
    }
    NodeSizing sizing = NodeSizing.measureMachine(topology);
    NodeLauncher launcher = new NodeLauncher(directory, options, sizing);
    try (var _ = directory.acquireLock()) {
      Map<LocalNode, ProcessHandle> processes = findProcesses(nodes);
      Map<String, Long> pids = directory.readPids();
      try {
        for (LocalNode node : nodes) {
          if (!processes.containsKey(node)) {
            waitForPortRelease(List.of(node));
            node.checkPortsFree();
            Process child = launcher.launchNode(node, overrides);
            childrenByPid.put(child.pid(), child);
            pids.put(node.id(), child.pid());
            processes.put(node, child.toHandle());
          }
        }
      } finally {
        directory.writeDescription(topology, pids);
      }
      return processes;
    }
  }

  /** Sends SIGTERM, then SIGKILL after {@code gracePeriod}. A zero period sends only SIGKILL. */
  void stopNodes(Topology topology, List<LocalNode> nodes, Duration gracePeriod)
      throws IOException, InterruptedException {
    Map<LocalNode, ProcessHandle> processes = findProcesses(nodes);
    BooleanSupplier haveExited =
        () ->
            processes.entrySet().stream()
                .noneMatch(entry -> isRunning(entry.getKey(), entry.getValue()));
    if (gracePeriod.isPositive() && !processes.isEmpty()) {
      processes.values().forEach(ProcessHandle::destroy);
      sendSignal("CONT", List.copyOf(processes.values()));
      waitUntil(haveExited, gracePeriod);
    }
    processes.values().forEach(ProcessHandle::destroyForcibly);
    if (!waitUntil(haveExited, KILL_TIMEOUT)) {
      throw new IOException(
          "Not all of the processes " + processes.values() + " exited after SIGKILL");
    }
    waitForPortRelease(List.copyOf(processes.keySet()));
    removeExitedPids(topology, nodes);
  }

  /**
   * Starts a shell that stops the cluster when its standard input ends, which is when this process
   * exits. It covers SIGKILL, after which no shutdown hook runs.
   */
  void startWatchdog() throws IOException {
    ProcessBuilder builder =
        Installation.getCurrent()
            .createProcessBuilder(List.of("local", "stop", "--dir", directory.path().toString()));
    builder.command().addAll(0, List.of("sh", "-c", "read -r unused; exec \"$@\"", "watchdog"));
    Process watchdog =
        builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    childrenByPid.put(watchdog.pid(), watchdog);
  }

  /** Sends SIGKILL to every process that this instance started, and refuses to start more. */
  synchronized void killChildren() {
    isClosed = true;
    childrenByPid.values().forEach(Process::destroyForcibly);
  }

  /** Sends {@code signal}, such as {@code STOP}, and returns whether every process received it. */
  static boolean sendSignal(String signal, List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    // The shell's builtin is used because minimal systems have no kill executable.
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", "kill \"$@\"", "kill", "-" + signal);
    processes.forEach(process -> builder.command().add(Long.toString(process.pid())));
    return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor() == 0;
  }

  private synchronized void removeExitedPids(Topology topology, List<LocalNode> nodes)
      throws IOException {
    try (var _ = directory.acquireLock()) {
      Map<LocalNode, ProcessHandle> processes = findProcesses(nodes);
      Map<String, Long> pids = directory.readPids();
      nodes.stream()
          .filter(node -> !processes.containsKey(node))
          .forEach(node -> pids.remove(node.id()));
      directory.writeDescription(topology, pids);
    }
  }

  /** The kernel closes the sockets of an io_uring asynchronously, after the process has exited. */
  private static void waitForPortRelease(List<LocalNode> nodes) throws InterruptedException {
    waitUntil(
        () -> nodes.stream().allMatch(node -> node.findBusyPort().isEmpty()), PORT_RELEASE_TIMEOUT);
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }
}
