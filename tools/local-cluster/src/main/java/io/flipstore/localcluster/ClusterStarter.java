package io.flipstore.localcluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/** One start of a whole cluster: the members in batches, then the gateways. Not thread-safe. */
final class ClusterStarter {
  /** After this the remaining nodes start without the class archive. */
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterDirectory directory;
  private final NodeProcesses processes;
  private final LocalClusterOptions options;
  private final Topology topology;
  private final HealthWaiter waiter;
  private final Map<LocalNode, ProcessHandle> startedProcesses = new HashMap<>();

  ClusterStarter(
      ClusterDirectory directory,
      NodeProcesses processes,
      LocalClusterOptions options,
      Topology topology) {
    this.directory = directory;
    this.processes = processes;
    this.options = options;
    this.topology = topology;
    waiter = new HealthWaiter(directory, processes);
  }

  void startNodes() throws IOException, InterruptedException {
    NodeSizing sizing = NodeSizing.measureMachine(topology);
    List<LocalNode> members = new ArrayList<>(topology.getNodes(NodeRole.BLOB_SERVICE));
    members.addAll(topology.getNodes(NodeRole.COORDINATOR));
    int firstServerIndex = members.size();
    members.addAll(topology.getNodes(NodeRole.SERVER));

    Optional<ClassArchive> missingArchive = ClassArchive.findMissingArchive(directory);
    if (missingArchive.isPresent() && sizing.isOversubscribed()) {
      // The remaining nodes save about as much time as the archive takes to create.
      List<LocalNode> firstBatch = members.subList(0, firstServerIndex + 1);
      startBatch(firstBatch);
      firstBatch.clear();
      missingArchive.get().startDefaultCreation().waitFor(ARCHIVE_TIMEOUT);
    }
    int batchSize = Math.max(16, 2 * sizing.coreCount());
    for (List<LocalNode> batch :
        members.stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
      startBatch(batch);
    }
    waiter.waitForNodes(startedProcesses, HealthWaiter.READY);
    waiter.waitForNodes(
        processes.startNodes(topology, topology.getNodes(NodeRole.GATEWAY), List.of()),
        HealthWaiter.READY);

    // An attached cluster may belong to a benchmark, which background work would disturb.
    if (missingArchive.isPresent() && options.isDetached) {
      missingArchive.get().startFullCreation();
    }
  }

  private void startBatch(List<LocalNode> batch) throws IOException, InterruptedException {
    String progress = startedProcesses.isEmpty() ? "" : ": " + startedProcesses.size() + " started";
    options.progressListener.accept("Starting " + topology.nodes().size() + " nodes" + progress);
    Map<LocalNode, ProcessHandle> batchProcesses = processes.startNodes(topology, batch, List.of());
    waiter.waitForNodes(batchProcesses, HealthWaiter.LIVE);
    startedProcesses.putAll(batchProcesses);
  }
}
