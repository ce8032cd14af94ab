package io.flipstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.WorstLatency;
import org.junit.jupiter.api.Test;

class LatencyFormatterTest {
  @Test
  void summaryNamesZoneOrClientsWithoutOne() {
    SwapLatency latency =
        new SwapLatency(
            new WorstLatency(500, 1_000, "a", 0),
            new WorstLatency(500, 2_000, WorstLatency.OTHER_ZONE, 0));

    assertThat(LatencyFormatter.formatSummary(latency))
        .contains("p99 1.00 ms (zone a)", "p99 2.00 ms (clients outside the servers' zones)");
  }
}
