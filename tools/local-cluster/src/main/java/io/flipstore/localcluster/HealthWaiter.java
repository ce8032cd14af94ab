package io.flipstore.localcluster;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.localcluster.init.ConfigProfile;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Polls the health endpoints of starting nodes, and fails as soon as one of them exits. */
final class HealthWaiter {
  static final String LIVE = "live";
  static final String READY = "ready";

  private static final Duration NODE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterDirectory directory;
  private final NodeProcesses nodeProcesses;
  private final Configuration configuration;
  private final ServiceClient client;

  HealthWaiter(ClusterDirectory directory, NodeProcesses nodeProcesses) {
    this.directory = directory;
    this.nodeProcesses = nodeProcesses;
    configuration = Configuration.load(directory.getFiles().getConfigFile(ConfigProfile.ADMIN));
    client = new ServiceClient(configuration);
  }

  /** Waits until every node is in {@code state}: {@link #LIVE} or {@link #READY}. */
  void waitForNodes(Map<LocalNode, ProcessHandle> processes, String state)
      throws IOException, InterruptedException {
    for (LocalNode node : processes.keySet()) {
      long startNanos = System.nanoTime();
      while (!isInState(node, state)) {
        checkRunning(processes);
        if (System.nanoTime() - startNanos > NODE_TIMEOUT.toNanos()) {
          throw new NotReadyException(
              "%s is running but not %s after %s%s. See %s"
                  .formatted(
                      node.id(),
                      state,
                      Durations.format(NODE_TIMEOUT),
                      describeCoordinatorProblems(),
                      directory.getLogFile(node)));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Returns whether the nodes that the readiness of {@code node} depends on are up. */
  boolean canBecomeReady(LocalNode node, Topology topology) {
    if (node.role() == NodeRole.BLOB_SERVICE) {
      return true;
    }
    List<LocalNode> coordinators = topology.getNodes(NodeRole.COORDINATOR);
    List<LocalNode> servers = topology.getNodes(NodeRole.SERVER);
    boolean hasQuorum = coordinators.stream().anyMatch(other -> isInState(other, READY));
    if (node.role() == NodeRole.GATEWAY) {
      return hasQuorum && servers.stream().anyMatch(other -> isInState(other, READY));
    }
    // A new quorum needs its witnesses: the bucket and most servers.
    return hasQuorum
        || (coordinators.stream().allMatch(other -> isInState(other, LIVE))
            && topology.getNodes(NodeRole.BLOB_SERVICE).stream()
                .allMatch(other -> isInState(other, LIVE))
            && servers.stream().filter(other -> isInState(other, LIVE)).count() * 2
                > servers.size());
  }

  private boolean isInState(LocalNode node, String state) {
    try {
      client.sendRequest("GET", node.getHttpAddress(), "/health/" + state, null, REQUEST_TIMEOUT);
      return true;
    } catch (IOException | HttpException e) {
      return false;
    }
  }

  private String describeCoordinatorProblems() {
    return CoordinatorClient.create(configuration).getCoordinators().stream()
        .filter(coordinator -> coordinator.reason() != null)
        .map(coordinator -> "; " + coordinator.id() + ": " + coordinator.reason())
        .collect(Collectors.joining());
  }

  private void checkRunning(Map<LocalNode, ProcessHandle> processes) throws IOException {
    for (Map.Entry<LocalNode, ProcessHandle> entry : processes.entrySet()) {
      LocalNode node = entry.getKey();
      if (!nodeProcesses.isRunning(node, entry.getValue())) {
        Path logFile = directory.getLogFile(node);
        String log = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).strip();
        throw new IOException(
            "%s exited during start-up: %s (see %s)"
                .formatted(node.id(), log.substring(log.lastIndexOf('\n') + 1), logFile));
      }
    }
  }
}
