package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.auth.Right;
import io.flipstore.server.recovery.LeaseOverride;
import io.flipstore.server.recovery.LeaseOverrideClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseEnforcementTest extends ServerFixture {
  private TestServer server;
  private Manifest build;

  @BeforeEach
  void startServerWithBuild() throws IOException {
    server = startServer();
    build = activateBuild(uploadBuild(1));
  }

  private List<LeaseOverrideClient.ServerOutcome> overrideLeases(Duration duration, Right right)
      throws IOException {
    Configuration configuration =
        createConfiguration(right).withSetting("bootstrap", List.of(server.getLookupAddress()));
    return new LeaseOverrideClient(configuration).overrideLeases(duration, "test");
  }

  private void expireLease() {
    coordinator.setLeaseMillis(1, 200);
    server.waitForHeartbeats(2);
    coordinator.setReachable(false);
    server.waitForHeartbeats(1);
    waitUntil(() -> assertThat(server.lookUpKey(1, build, 0)).startsWith("LEASE_EXPIRED"));
  }

  @Test
  void expiredLeaseNamesDownloadedSuccessor() throws IOException {
    Manifest successor = uploadBuild(1);
    coordinator.putVersion(2, successor, VersionPhase.DOWNLOADING, 0);
    server.waitUntilReady(successor);

    expireLease();

    assertThat(server.lookUpKey(1, build, 0)).isEqualTo("LEASE_EXPIRED 2");
    server.assertAnswersKeys(2, successor);
    assertThat(server.getHttpStatus("/health/ready", Right.READ)).isEqualTo(503);
  }

  @Test
  void rejectedServerStopsAnsweringAndKeepsItsFiles() throws IOException {
    coordinator.setRejection("Another process holds this id");
    waitUntil(() -> assertThat(server.lookUpKey(1, build, 0)).startsWith("LEASE_EXPIRED"));

    coordinator.setRejection(null);
    waitUntil(() -> server.assertAnswersKeys(1, build));
    assertThat(blobStore.requestOffsets).hasSize(1);
  }

  @Test
  void overrideNeedsAdminRightAndCanBeCancelled() throws IOException {
    expireLease();

    assertThat(overrideLeases(Duration.ofHours(1), Right.NODE).getFirst().error())
        .contains("admin right");
    assertThat(server.lookUpKey(1, build, 0)).startsWith("LEASE_EXPIRED");

    assertThat(overrideLeases(Duration.ofHours(1), Right.ADMIN).getFirst().error()).isNull();
    server.assertAnswersKeys(1, build);
    server.waitForHeartbeats(2);
    assertThat(server.getLastHeartbeat().versions()).isEmpty();

    overrideLeases(Duration.ZERO, Right.ADMIN);
    assertThat(server.lookUpKey(1, build, 0)).startsWith("LEASE_EXPIRED");
  }

  @Test
  void overrideWorksAfterRestartAndEndsWhenCoordinatorsReturn() throws IOException {
    coordinator.setReachable(false);
    server.stop();
    server.start();

    overrideLeases(Duration.ofHours(1), Right.ADMIN);
    server.assertAnswersKeys(1, build);
    assertThat(server.readMetric("lease_override_remaining_seconds")).isPositive();

    coordinator.setReachable(true);
    waitUntil(() -> assertThat(server.readMetric("lease_override_remaining_seconds")).isZero());
  }

  @Test
  void overrideRefusesInvalidArguments() {
    assertThatThrownBy(() -> overrideLeases(Duration.ofDays(8), Right.ADMIN))
        .hasMessageContaining("duration is");
    assertThatThrownBy(() -> LeaseOverride.checkArguments(Duration.ZERO, "two\nlines"))
        .hasMessageContaining("one line");
  }
}
