package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Injects the faults of a schedule into this host's own nodes. */
final class Faults {
  private final Host host;
  private final NodeProcesses processes;
  private final Network network;

  Faults(Host host, NodeProcesses processes, Network network) {
    this.host = host;
    this.processes = processes;
    this.network = network;
  }

  /** Returns when the fault of {@code step} has been removed, which may be before the step ends. */
  void injectFault(Step step, long startMillis) throws IOException, InterruptedException {
    List<Node> servers = step.selectServers(host.getNodes(Role.SERVER), host.settings());
    long durationMillis = step.seconds() * 1000L;
    long endMillis = startMillis + durationMillis;
    long restartMillis = startMillis + durationMillis * 3 / 10;
    long resumeMillis = startMillis + durationMillis * 6 / 10;
    switch (step.action()) {
      case SLOW_DISK -> {
        int readsPerServer =
            host.settings().getInt("rate") / host.topology().getNodes(Role.SERVER).size() / 4;
        try (var _ = new DiskLimit(processes, servers, readsPerServer * servers.size())) {
          Tasks.sleepUntil(endMillis);
        }
      }
      case DELAY -> {
        network.delayReplies(servers);
        clearNetworkFaults(endMillis);
      }
      case LOSS -> {
        network.dropPackets(servers, 5);
        clearNetworkFaults(endMillis);
      }
      case CUT_OFF -> {
        network.dropPackets(servers, 100);
        clearNetworkFaults(resumeMillis);
      }
      case ISOLATE -> {
        Tasks.sleepUntil(endMillis - 500);
        network.dropPackets(servers, 100);
      }
      case STALLS -> {
        for (long stallMillis = startMillis; stallMillis < endMillis; stallMillis += 50) {
          Tasks.sleepUntil(stallMillis);
          pauseNodes(servers, stallMillis + 12);
        }
      }
      case PAUSE -> pauseNodes(servers, resumeMillis);
      case KILL -> killNodes(servers, restartMillis);
      case KILL_LEADER -> killNodes(findLeaders(), restartMillis);
      case PAUSE_LEADER -> pauseNodes(findLeaders(), resumeMillis);
      case KILL_ALL ->
          killNodes(
              Stream.of(Role.COORDINATOR, Role.SERVER)
                  .flatMap(role -> host.getNodes(role).stream())
                  .toList(),
              restartMillis);
      case ROLLING_RESTART -> restartZone(startMillis, durationMillis);
      case DIP -> {
        network.limitLink(50);
        Tasks.sleepUntil(startMillis + 1000);
        network.limitLink(host.settings().getInt("link_capacity_percent"));
      }
      case LOSE -> processes.killNodes(servers);
      case REPLACE -> replaceServers(servers);
      case DRAIN, UNDRAIN, WAIT, SKIP, START_SWAP, START_SWAPS, AWAIT_SWAPS, SWAP -> {}
    }
  }

  /** Returns the leading coordinator if it is on this host. */
  private List<Node> findLeaders() {
    return host.getNodes(Role.COORDINATOR).stream()
        .filter(new ClusterApi(host.topology())::isLeader)
        .toList();
  }

  private void clearNetworkFaults(long epochMillis) throws IOException, InterruptedException {
    Tasks.sleepUntil(epochMillis);
    network.clearFaults();
  }

  private void pauseNodes(List<Node> nodes, long resumeMillis)
      throws IOException, InterruptedException {
    List<Long> pids = processes.findPids(nodes);
    if (!pids.isEmpty()) {
      Commands.runCommand("kill", "-STOP", pids);
      Tasks.sleepUntil(resumeMillis);
      Commands.runCommand("kill", "-CONT", pids);
    }
  }

  private void killNodes(List<Node> nodes, long restartMillis)
      throws IOException, InterruptedException {
    processes.killNodes(nodes);
    if (host.settings().isEnabled("restart_killed_nodes")) {
      Tasks.sleepUntil(restartMillis);
      processes.startProcesses(nodes);
    }
  }

  private void replaceServers(List<Node> servers) throws IOException, InterruptedException {
    processes.killNodes(servers);
    for (Node server : servers) {
      processes.stopNode(server);
      Commands.runCommand("rm", "-rf", processes.getDataDirectory(server));
    }
    processes.startProcesses(servers);
  }

  private void restartZone(long startMillis, long durationMillis)
      throws IOException, InterruptedException {
    List<Node> zoneServers =
        host.topology().getServers(host.topology().getNodes(Role.SERVER).getFirst().zone());
    ClusterApi api = new ClusterApi(host.topology());
    for (int index = 0; index < zoneServers.size(); index++) {
      Node server = zoneServers.get(index);
      if (server.host().equals(host.name()) && processes.getFirstNode(server).equals(server)) {
        Tasks.sleepUntil(startMillis + durationMillis * index / zoneServers.size());
        processes.stopNode(server);
        processes.startNode(server);
        Tasks.waitUntil("the readiness of " + server.id(), 300, 100, () -> api.isReady(server));
      }
    }
  }
}
