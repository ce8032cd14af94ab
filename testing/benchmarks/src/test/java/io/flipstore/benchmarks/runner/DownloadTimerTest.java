package io.flipstore.benchmarks.runner;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.benchmarks.runner.Swap.Download;
import io.flipstore.runtime.Json;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DownloadTimerTest {
  @Test
  void timesEachServerThroughRestartAndLeaderChange() {
    DownloadTimer timer =
        new DownloadTimer(
            createStatus(
                createServer("fast", 500, 0),
                createServer("restarted", 500, 0),
                createServer("unaffected", 500, 0)));
    timer.addSample(
        createStatus(createServer("fast", 600, 0), createServer("restarted", 530, 70)), 1000);
    timer.addSample(createStatus(Map.of("id", "fast")), 2000);
    timer.addSample(
        createStatus(
            createServer("fast", 600, 0),
            createServer("restarted", 50, 20),
            createServer("unaffected", 500, 0)),
        3000);

    assertThat(timer.getDownloads())
        .containsExactly(
            new Download("fast", 1000, 100, 0), new Download("restarted", 3000, 80, 20));
  }

  private static JsonNode createStatus(Object... servers) {
    return Json.MAPPER.valueToTree(Map.of("servers", List.of(servers)));
  }

  private static Map<String, Object> createServer(String id, long counter, long pendingBytes) {
    return Map.of(
        "id", id, "pending_bytes", pendingBytes, "resources", Map.of("downloaded_bytes", counter));
  }
}
