package io.flipstore.load.echo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.load.check.CheckReport;
import io.flipstore.load.check.RequestTotals;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EchoTargetTest {
  @TempDir Path directory;

  @Test
  void recordsRoundTripsThenErrorsOnceTheServerStops() throws IOException {
    EchoServer server = new EchoServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    var targets = EchoTarget.connectClients("a", List.of(server.getAddress()), 2);
    try (var _ =
        LoadGenerator.start(
            TargetKind.ECHO,
            targets,
            Dataset.ofTable("t", 10),
            Workload.ofRate(500),
            Duration.ZERO,
            directory)) {
      try (server) {
        await().until(() -> readTotals().requestCount() > 0);
        assertThat(readTotals().errorCount()).isZero();
      }
      await().until(() -> readTotals().errorCount() > 0);
    }
    assertThat(readTotals().errorCountsByType()).containsOnlyKeys("ConnectionClosed");
  }

  private RequestTotals readTotals() throws IOException {
    return CheckReport.checkHistory(History.readFiles(List.of(directory)), 10).echo().totals();
  }
}
