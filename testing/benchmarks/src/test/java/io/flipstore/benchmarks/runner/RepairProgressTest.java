package io.flipstore.benchmarks.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairProgressTest {
  private static final long GIGABYTE = 1_000_000_000;

  @Test
  void lossIsIncompleteFromTheChangeUntilTheLastDownload() throws IOException {
    RepairProgress progress =
        new RepairProgress(createStatus("serving", 2, 0, 0, 1), List.of("a"), 1);

    progress.addSample(createStatus("serving", 2, 0, 0, 1), 4_000);
    assertThat(progress.getLastIncompleteMillis()).isEqualTo(4_000);
    progress.addSample(createStatus("unavailable", 2, 2, 0, 0), 6_000);
    progress.addSample(createStatus("lost", 0, 1, 2, 0), 11_000);
    progress.addSample(createStatus("lost", 0, 1, 2, 1), 14_000);
    progress.addSample(createStatus("lost", 0, 0, 3, 1), 15_000);

    assertThat(progress.getLastIncompleteMillis()).isEqualTo(14_000);
    assertThat(progress.getServingIds()).containsExactly("b");
    assertThat(progress.formatPhases())
        .contains("began after 6 s", "15, 15 and 15 s", "missing until 11 s", "1.500 times");
  }

  @Test
  void returningServerNeedsTheBytesThatItHasAtTheEnd() throws IOException {
    RepairProgress progress =
        new RepairProgress(createStatus("drained", 0, 0, 0, 1), List.of("a"), 1);

    progress.addSample(createStatus("serving", 2, 0, 0, 1), 1_000);

    assertThat(progress.getNeededBytes()).isEqualTo(2 * GIGABYTE);
  }

  /** Server "a" changes, and server "b" downloads. */
  private static JsonNode createStatus(
      String health,
      long assignedGigabytes,
      long pendingGigabytes,
      long downloadedGigabytes,
      int replicaCount)
      throws IOException {
    String status =
        """
        {"tables": [{"coverage": [{"min_replica_count": %d}]}],
         "servers": [
           {"id": "a", "health": "%s", "assigned_bytes": %d},
           {"id": "b", "health": "serving", "pending_bytes": %d, "resources": {"downloaded_bytes": %d}}]}
        """
            .formatted(
                replicaCount,
                health,
                assignedGigabytes * GIGABYTE,
                pendingGigabytes * GIGABYTE,
                downloadedGigabytes * GIGABYTE);
    return Json.parse(status.getBytes(UTF_8), JsonNode.class);
  }
}
