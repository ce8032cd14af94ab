package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class CanaryReportTest extends ServerFixture {
  @Test
  void comparesEveryKeyThatWasRequestedFromTheNewVersion() throws IOException {
    TestServer server = startServer();
    server.waitUntilReady(activateBuild(uploadBuild(1)));
    Manifest second = uploadBuild(1);
    coordinator.putVersion(2, second, VersionPhase.DOWNLOADING, 0);
    server.waitUntilReady(second);
    // A client can learn of the flip before the server does.
    server.assertAnswersKeys(2, second);
    assertThat(server.lookUpKey(2, second, KEY_COUNT)).isEqualTo("ABSENT");

    coordinator.putVersion(2, second, VersionPhase.ACTIVATED, 0);

    waitUntil(() ->
        assertThat(server.getLastHeartbeat().versions())
            .map(VersionReport::canary)
            .filteredOn(Objects::nonNull)
            .singleElement()
            .satisfies(report -> {
              assertThat(report.hitCount()).isPositive().isEqualTo(report.baselineHitCount());
              assertThat(report.keyCount()).isEqualTo(report.hitCount() + 1);
            }));
  }
}
