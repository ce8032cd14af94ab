package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.benchmarks.runner.Swap.Download;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds when each server finished its downloads of a swap, from samples of the cluster status. */
final class DownloadTimer {
  private final Map<String, Long> counterByServer = new HashMap<>();
  private final Map<String, Download> downloads = new HashMap<>();

  /** {@code status} is from before the publish. */
  DownloadTimer(JsonNode status) {
    addSample(status, 0);
    downloads.clear();
  }

  void addSample(JsonNode status, long nowMillis) {
    for (JsonNode server : status.path("servers")) {
      JsonNode counter = server.at("/resources/downloaded_bytes");
      // A new leader has no counters of a server until its first heartbeat.
      if (counter.isNumber()) {
        addCounter(
            server.path("id").asText(),
            counter.asLong(),
            server.path("pending_bytes").asLong(),
            nowMillis);
      }
    }
  }

  /** Returns the downloads in the order in which they finished. */
  List<Download> getDownloads() {
    return downloads.values().stream()
        .sorted(Comparator.comparingLong(Download::finishedMillis).thenComparing(Download::server))
        .toList();
  }

  private void addCounter(String server, long counter, long pendingBytes, long nowMillis) {
    long previousCounter = counterByServer.getOrDefault(server, 0L);
    counterByServer.put(server, counter);
    // A restart resets the counter.
    long newBytes = counter < previousCounter ? counter : counter - previousCounter;
    Download previous = downloads.getOrDefault(server, new Download(server, 0, 0, 0));
    if (newBytes > 0 || pendingBytes > 0 || previous.pendingBytes() > 0) {
      downloads.put(
          server, new Download(server, nowMillis, previous.bytes() + newBytes, pendingBytes));
    }
  }
}
