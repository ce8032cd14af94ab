package io.flipstore.localcluster;

import io.flipstore.localcluster.init.ConfigProfile;
import io.flipstore.protocol.Limits;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on loopback, with one process and one data directory for each node. Thread-safe.
 *
 * <p>Node ids are {@code server-a-0}, {@code coordinator-0}, {@code gateway-a} and {@code
 * blob-service}.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration NODE_GRACE_PERIOD = Duration.ofSeconds(60);
  // Draining has no purpose when every node stops, and all nodes survive SIGKILL.
  private static final Duration CLUSTER_GRACE_PERIOD = Duration.ofSeconds(2);
  private static final int SPARE_PORT_COUNT = 40;

  private final LocalClusterOptions options;
  private final ClusterDirectory directory;
  private final NodeProcesses processes;
  private volatile ClusterDefinition definition;
  private volatile @Nullable PortReservation portReservation;

  private LocalCluster(LocalClusterOptions options) throws IOException {
    this.options = options;
    directory = new ClusterDirectory(options.directory.toRealPath());
    processes = new NodeProcesses(directory, options);
    definition = directory.readDefinition().orElseGet(ClusterDefinition::createEmpty);
  }

  /**
   * Creates a cluster or reuses the one in the directory, starts the nodes that are not running,
   * and returns when all are ready. If a node exits, it stops the nodes that it started.
   */
  public static LocalCluster start(LocalClusterOptions options)
      throws IOException, InterruptedException {
    Files.createDirectories(options.directory);
    LocalCluster cluster = new LocalCluster(options);
    Thread killHook = new Thread(cluster.processes::killChildren, "local-cluster-shutdown");
    Runtime.getRuntime().addShutdownHook(killHook);
    boolean shouldKeepNodes = false;
    try {
      cluster.applyOptions();
      if (!options.isDetached) {
        cluster.processes.startWatchdog();
      }
      cluster.startAllNodes();
      shouldKeepNodes = true;
    } catch (NotReadyException e) {
      // 'coordinator restore' needs the gated coordinators and the servers to be running.
      shouldKeepNodes = options.isDetached;
      throw e;
    } finally {
      if (!shouldKeepNodes) {
        cluster.processes.killChildren();
        cluster.releasePorts();
      } else if (options.isDetached) {
        Runtime.getRuntime().removeShutdownHook(killHook);
      }
    }
    return cluster;
  }

  /** Opens an existing cluster without starting it. Nodes started later outlive this process. */
  public static LocalCluster open(Path directory) throws IOException {
    if (new ClusterDirectory(directory).readDefinition().isEmpty()) {
      throw new IOException(
          "No local cluster in " + directory + ". Check --dir, or run 'flipstore local start'");
    }
    return new LocalCluster(new LocalClusterOptions(directory).detached(true));
  }

  public Path getDirectory() {
    return directory.path();
  }

  /** Returns {@code client.yaml}, which has the admin token and the blob store's credentials. */
  public Path getConfigFile() {
    return directory.getFiles().getConfigFile(ConfigProfile.CLIENT);
  }

  public Configuration loadConfiguration() {
    return Configuration.load(getConfigFile());
  }

  public ClusterDescription readDescription() throws IOException {
    return directory.readDescription();
  }

  /** Returns the comma-separated bootstrap addresses. */
  public String getBootstrap() {
    return String.join(",", definition.topology().getBootstrap());
  }

  public List<String> getZones() {
    return definition.topology().getZones();
  }

  public List<LocalNode> getNodes() {
    return definition.topology().nodes();
  }

  public List<LocalNode> getNodes(NodeRole role) {
    return definition.topology().getNodes(role);
  }

  public LocalNode getNode(String id) {
    return definition.topology().getNode(id);
  }

  public Path getDataDirectory(String id) {
    return directory.getDataDirectory(getNode(id));
  }

  public Path getLogFile(String id) {
    return directory.getLogFile(getNode(id));
  }

  /** Returns the node's process, or empty if the node is not running. */
  public Optional<ProcessHandle> findProcess(String id) throws IOException {
    return processes.findProcesses(List.of(getNode(id))).values().stream().findAny();
  }

  /** Starts every node that is not running, and waits until all are ready. */
  public void startAllNodes() throws IOException, InterruptedException {
    new ClusterStarter(directory, processes, options, definition.topology()).startNodes();
  }

  /**
   * Starts the node unless it is running, and does not wait. The {@code name=value} overrides apply
   * to this run only.
   */
  public void launchNode(String id, String... overrides) throws IOException, InterruptedException {
    processes.startNodes(definition.topology(), List.of(getNode(id)), List.of(overrides));
  }

  public void waitUntilReady(String id) throws IOException, InterruptedException {
    new HealthWaiter(directory, processes)
        .waitForNodes(Map.of(getNode(id), getProcess(id)), HealthWaiter.READY);
  }

  /**
   * Stops the node if it is running, starts it as {@link #launchNode} does, and waits until it is
   * ready. If its readiness depends on nodes that are down, waits only until it is live.
   */
  public void restartNode(String id, String... overrides) throws IOException, InterruptedException {
    stopNode(id);
    LocalNode node = getNode(id);
    Map<LocalNode, ProcessHandle> started =
        processes.startNodes(definition.topology(), List.of(node), List.of(overrides));
    HealthWaiter waiter = new HealthWaiter(directory, processes);
    waiter.waitForNodes(started, HealthWaiter.LIVE);
    if (waiter.canBecomeReady(node, definition.topology())) {
      waiter.waitForNodes(started, HealthWaiter.READY);
    }
  }

  /** Sends SIGTERM and waits for the node to drain and exit. */
  public void stopNode(String id) throws IOException, InterruptedException {
    processes.stopNodes(definition.topology(), List.of(getNode(id)), NODE_GRACE_PERIOD);
  }

  /** Sends SIGKILL and waits for the node to exit. */
  public void killNode(String id) throws IOException, InterruptedException {
    killNodes(List.of(id));
  }

  /** Signals all the nodes before it waits for any of them to exit. */
  public void killNodes(List<String> ids) throws IOException, InterruptedException {
    processes.stopNodes(
        definition.topology(), ids.stream().map(this::getNode).toList(), Duration.ZERO);
  }

  public void pauseNode(String id) throws IOException, InterruptedException {
    signalNode(id, "STOP");
  }

  public void resumeNode(String id) throws IOException, InterruptedException {
    signalNode(id, "CONT");
  }

  /** Adds a server with an empty data directory to {@code zone}, and waits until it is ready. */
  public synchronized LocalNode addServer(String zone) throws IOException, InterruptedException {
    definition =
        definition.withTopology(definition.topology().withServer(Limits.checkName("zone", zone)));
    directory.writeDefinition(definition);
    LocalNode server = getNodes().getLast();
    restartNode(server.id());
    return server;
  }

  /** Sends SIGTERM to every node, and SIGKILL shortly after. The data stays. */
  public void stopAllNodes() throws IOException, InterruptedException {
    processes.stopNodes(definition.topology(), getNodes(), CLUSTER_GRACE_PERIOD);
  }

  public void killAllNodes() throws IOException, InterruptedException {
    processes.stopNodes(definition.topology(), getNodes(), Duration.ZERO);
  }

  /** Kills every node. The data stays. */
  @Override
  public void close() throws IOException {
    try {
      killAllNodes();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      processes.killChildren();
      releasePorts();
    }
  }

  private void applyOptions() throws IOException {
    try (var _ = directory.acquireLock()) {
      definition = directory.readDefinition().orElse(definition);
      ClusterDefinition requested = definition.withOptions(options);
      Configuration configuration = requested.toConfiguration();
      if (!processes.findProcesses(getNodes()).isEmpty()) {
        if (!requested.equals(definition)) {
          throw new IOException(
              "The cluster in "
                  + directory.path()
                  + " is running with other options. Run 'flipstore local stop' first");
        }
        return;
      }
      options.settingsValidator.accept(configuration);
      NodeSizing.measureMachine(requested.topology()).checkMemory();
      if (Objects.equals(options.basePort, LocalClusterOptions.ANY_FREE_PORT)) {
        Topology topology = requested.topology();
        PortReservation reservation =
            PortReservation.reservePorts(topology.getPortCount() + SPARE_PORT_COUNT);
        portReservation = reservation;
        requested = requested.withTopology(topology.withBasePort(reservation.getFirstPort()));
      }
      for (LocalNode node : requested.topology().nodes()) {
        node.checkPortsFree();
      }
      directory.writeDefinition(requested);
      directory.writeConfigFiles(requested);

      definition = requested;
    }
  }

  private ProcessHandle getProcess(String id) throws IOException {
    return findProcess(id)
        .orElseThrow(() -> new IOException(id + " is not running. See " + getLogFile(id)));
  }

  private void signalNode(String id, String signal) throws IOException, InterruptedException {
    if (!NodeProcesses.sendSignal(signal, List.of(getProcess(id)))) {
      throw new IOException("Cannot send SIG" + signal + " to " + id);
    }
  }

  private void releasePorts() {
    Optional.ofNullable(portReservation).ifPresent(PortReservation::close);
  }
}
