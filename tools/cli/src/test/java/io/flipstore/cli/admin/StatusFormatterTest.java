package io.flipstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusFormatterTest {
  /** The resource is the output of that release's {@code status --json} during a swap. */
  @Test
  void formatsTheStatusOfThePreviousRelease() throws IOException {
    try (InputStream input = getClass().getResourceAsStream("status-0.4.0.json")) {
      ClusterStatus status = Json.parse(input.readAllBytes(), ClusterStatus.class);

      assertThat(StatusFormatter.formatStatus(status, List.of(), true))
          .contains("cookies version 2: zone a", "server-a-1", "Server software: 0.4.0 on 2");
    }
  }
}
