package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.benchmarks.runner.Swap.Download;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the phases of a repair in samples of the cluster status. Times are milliseconds since the
 * change of the fleet.
 */
final class RepairProgress {
  private final Set<String> changedIds;
  private final int replicaCount;
  private final long initialBytes;
  private final DownloadTimer downloads;
  private final Set<String> stragglerIds = new HashSet<>();
  private JsonNode lastStatus;
  private long firstPendingMillis = -1;
  private long lastMissingCopyMillis;
  private long lastIncompleteMillis;

  /** {@code status} precedes the change of the servers {@code changedIds}. */
  RepairProgress(JsonNode status, Collection<String> changedIds, int replicaCount) {
    this.changedIds = Set.copyOf(changedIds);
    this.replicaCount = replicaCount;
    lastStatus = status;
    initialBytes = sumAssignedBytes();
    downloads = new DownloadTimer(status);
  }

  void addSample(JsonNode status, long nowMillis) {
    lastStatus = status;
    downloads.addSample(status, nowMillis);
    if (firstPendingMillis < 0 && !downloads.getDownloads().isEmpty()) {
      firstPendingMillis = nowMillis;
    }
    streamServers()
        .filter(server -> server.path("is_straggler").asBoolean())
        .forEach(server -> stragglerIds.add(server.path("id").asText()));
    boolean lacksCopy =
        status
            .path("tables")
            .valueStream()
            .flatMap(table -> table.path("coverage").valueStream())
            .anyMatch(coverage -> coverage.path("min_replica_count").asInt() < replicaCount);
    if (lacksCopy) {
      lastMissingCopyMillis = nowMillis;
    }
    if (firstPendingMillis < 0
        || lacksCopy
        || streamServers().anyMatch(RepairProgress::isIncomplete)) {
      lastIncompleteMillis = nowMillis;
    }
  }

  long getLastIncompleteMillis() {
    return lastIncompleteMillis;
  }

  /** Returns the bytes that the changed servers had, or have now if that is more. */
  long getNeededBytes() {
    return Math.max(initialBytes, sumAssignedBytes());
  }

  Set<String> getServingIds() {
    return streamServers()
        .filter(server -> server.path("health").asText().equals("serving"))
        .map(server -> server.path("id").asText())
        .collect(Collectors.toSet());
  }

  String formatPhases() {
    List<Download> finished =
        downloads.getDownloads().stream().filter(download -> download.bytes() > 0).toList();
    if (finished.isEmpty()) {
      return "Nothing was downloaded.";
    }
    List<Double> seconds =
        finished.stream().map(download -> download.finishedMillis() / 1e3).toList();
    long downloadedBytes = finished.stream().mapToLong(Download::bytes).sum();
    return "Downloads began after %.0f s, and half, 90%% and all of %d servers had finished after %.0f, %.0f and %.0f s. %s They downloaded %.2f GB, %.3f times the need, and at most %.2f GB each. The last was %s, and %d were stragglers."
        .formatted(
            firstPendingMillis / 1e3,
            finished.size(),
            FullSummary.getPercentile(seconds, 50),
            FullSummary.getPercentile(seconds, 90),
            seconds.getLast(),
            lastMissingCopyMillis == 0
                ? "No copy was missing."
                : "A copy was missing until %.0f s.".formatted(lastMissingCopyMillis / 1e3),
            downloadedBytes / 1e9,
            (double) downloadedBytes / getNeededBytes(),
            finished.stream().mapToLong(Download::bytes).max().orElseThrow() / 1e9,
            finished.getLast().server(),
            stragglerIds.size());
  }

  private long sumAssignedBytes() {
    return streamServers()
        .filter(server -> changedIds.contains(server.path("id").asText()))
        .mapToLong(server -> server.path("assigned_bytes").asLong())
        .sum();
  }

  private Stream<JsonNode> streamServers() {
    return lastStatus.path("servers").valueStream();
  }

  private static boolean isIncomplete(JsonNode server) {
    return switch (server.path("health").asText()) {
      case "serving" -> server.path("pending_bytes").asLong() > 0;
      case "drained", "lost" -> false;
      default -> true;
    };
  }
}
