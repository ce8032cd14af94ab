package io.flipstore.benchmarks.runner;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.DrainRequest;
import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** Times the downloads that follow a change of the fleet. It runs on the publisher. */
final class RepairTimer {
  /**
   * The leader plans in steps, so the repair has ended only if nothing is pending for this long.
   */
  private static final long SETTLING_MILLIS = 5000;

  private final Host host;
  private final Step step;
  private final List<Node> servers;
  private final List<String> serverIds;
  private final ClusterApi api;
  private final RepairProgress progress;

  /** Precedes the change. */
  RepairTimer(Host host, Step step) throws IOException, InterruptedException {
    this.host = host;
    this.step = step;
    servers = step.selectServers(host.topology().getNodes(Role.SERVER), host.settings());
    serverIds = servers.stream().map(Node::id).toList();
    api = new ClusterApi(host.topology());
    progress =
        new RepairProgress(api.fetchStatus(), serverIds, host.settings().getInt("groups_per_zone"));
  }

  /** Makes the change of the step if it is a request, and returns a line for the summary. */
  String awaitRepair(long startMillis) throws IOException, InterruptedException {
    sendRequests();
    long elapsedMillis;
    boolean isComplete;
    do {
      Thread.sleep(host.settings().getInt("status_interval_millis"));
      elapsedMillis = System.currentTimeMillis() - startMillis;
      progress.addSample(api.fetchStatus(), elapsedMillis);
      isComplete = elapsedMillis - progress.getLastIncompleteMillis() >= SETTLING_MILLIS;
    } while (!isComplete && elapsedMillis <= step.seconds() * 1000L);
    return "%s, %d servers: %s after %.0f s%s. %s"
        .formatted(
            step.label(),
            servers.size(),
            isComplete ? "complete" : "INCOMPLETE",
            progress.getLastIncompleteMillis() / 1e3,
            formatLimit(),
            progress.formatPhases());
  }

  private void sendRequests() throws IOException, InterruptedException {
    CoordinatorClient client =
        CoordinatorClient.create(Configuration.load(RunDirectory.getAdminConfigFile()));
    if (step.action() == Step.Action.DRAIN) {
      client.drainServers(new DrainRequest(serverIds));
    } else if (step.action() == Step.Action.UNDRAIN) {
      Tasks.mapConcurrently(
          serverIds,
          serverIds.size(),
          serverId -> {
            client.undrainServer(serverId);
            return serverId;
          });
    }
  }

  private String formatLimit() {
    double megabytes = progress.getNeededBytes() / 1e6;
    int blobHostRate = host.settings().getInt("blob_host_megabytes_per_second");
    int serverHostRate =
        host.settings()
            .getInt((addsServers() ? "idle" : "busy") + "_server_host_megabytes_per_second");
    if (blobHostRate == 0 || serverHostRate == 0) {
      return "";
    }
    double bucketSeconds = megabytes / blobHostRate / host.topology().getHosts(Role.BLOB).size();
    double receiverSeconds = megabytes / serverHostRate / countReceivingHosts();
    return ", against a limit of %.1f s (the bucket needs %.1f s, and the receiving hosts %.1f s)"
        .formatted(Math.max(bucketSeconds, receiverSeconds), bucketSeconds, receiverSeconds);
  }

  /** Returns whether the step's own servers download. Otherwise the rest of their zones do. */
  private boolean addsServers() {
    return step.action() == Step.Action.REPLACE || step.action() == Step.Action.UNDRAIN;
  }

  private long countReceivingHosts() {
    Set<String> servingIds = progress.getServingIds();
    List<Node> candidates =
        addsServers()
            ? servers
            : servers.stream()
                .map(Node::zone)
                .distinct()
                .flatMap(zone -> host.topology().getServers(zone).stream())
                .toList();
    return candidates.stream()
        .filter(server -> servingIds.contains(server.id()))
        .map(Node::host)
        .distinct()
        .count();
  }
}
