package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.DrainRequest;
import io.flipstore.benchmarks.runner.Swap.Download;
import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.util.List;

/** Times the downloads that follow a change of the fleet. It runs on the publisher. */
final class RepairTimer {
  /**
   * The leader plans in steps, so the repair has ended only if nothing is pending for this long.
   */
  private static final long SETTLING_MILLIS = 5000;

  private final Host host;
  private final ClusterApi api;
  private final DownloadTimer downloads;

  /** Precedes the change. */
  RepairTimer(Host host) throws IOException, InterruptedException {
    this.host = host;
    api = new ClusterApi(host.topology());
    downloads = new DownloadTimer(api.fetchStatus());
  }

  /** Makes the change of {@code step} if it is a request, and returns a line for the summary. */
  String awaitRepair(Step step, long startMillis) throws IOException, InterruptedException {
    List<String> serverIds =
        step.selectServers(host.topology().getNodes(Role.SERVER), host.settings()).stream()
            .map(Node::id)
            .toList();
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
    long firstPendingMillis = 0;
    long lastIncompleteMillis = System.currentTimeMillis();
    while (System.currentTimeMillis() - lastIncompleteMillis < SETTLING_MILLIS) {
      if (System.currentTimeMillis() - startMillis > step.seconds() * 1000L) {
        return "%s: incomplete after %d s. %s"
            .formatted(step.label(), step.seconds(), formatDownloads(startMillis));
      }
      Thread.sleep(host.settings().getInt("status_interval_millis"));
      JsonNode status = api.fetchStatus();
      long nowMillis = System.currentTimeMillis();
      downloads.addSample(status, nowMillis);
      if (firstPendingMillis == 0 && !downloads.getDownloads().isEmpty()) {
        firstPendingMillis = nowMillis;
      }
      if (firstPendingMillis == 0
          || status.path("servers").valueStream().anyMatch(RepairTimer::isIncomplete)) {
        lastIncompleteMillis = nowMillis;
      }
    }
    return "%s of %d servers: downloads began after %.0f s and were complete after %.0f s. %s"
        .formatted(
            step.label(),
            serverIds.size(),
            (firstPendingMillis - startMillis) / 1e3,
            (lastIncompleteMillis - startMillis) / 1e3,
            formatDownloads(startMillis));
  }

  private static boolean isIncomplete(JsonNode server) {
    return switch (server.path("health").asText()) {
      case "serving" -> server.path("pending_bytes").asLong() > 0;
      case "drained", "lost" -> false;
      default -> true;
    };
  }

  private String formatDownloads(long startMillis) {
    List<Download> finished =
        downloads.getDownloads().stream().filter(download -> download.bytes() > 0).toList();
    List<Double> seconds =
        finished.stream().map(download -> (download.finishedMillis() - startMillis) / 1e3).toList();
    return finished.isEmpty()
        ? "Nothing was downloaded."
        : "%d servers downloaded %.2f GB, and at most %.2f GB each. Half, 90%% and all had finished after %.0f, %.0f and %.0f s."
            .formatted(
                finished.size(),
                finished.stream().mapToLong(Download::bytes).sum() / 1e9,
                finished.stream().mapToLong(Download::bytes).max().orElseThrow() / 1e9,
                FullSummary.getPercentile(seconds, 50),
                FullSummary.getPercentile(seconds, 90),
                seconds.getLast());
  }
}
