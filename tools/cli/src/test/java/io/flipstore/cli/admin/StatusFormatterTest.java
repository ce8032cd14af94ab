package io.flipstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusFormatterTest {
  /** Each resource is the output of that release's {@code status --json} during a swap. */
  @ParameterizedTest
  @CsvSource({"0.1.0, unknown", "0.2.0, 0.2.0"})
  void formatsTheStatusOfAnOlderCoordinator(String release, String expectedSoftwareVersion)
      throws IOException {
    try (InputStream input = getClass().getResourceAsStream("status-" + release + ".json")) {
      ClusterStatus status = Json.parse(input.readAllBytes(), ClusterStatus.class);

      assertThat(StatusFormatter.formatStatus(status, List.of(), true))
          .contains(
              "cookies version 2: zone a",
              "server-a-1",
              "Server software: " + expectedSoftwareVersion + " on 2");
    }
  }
}
