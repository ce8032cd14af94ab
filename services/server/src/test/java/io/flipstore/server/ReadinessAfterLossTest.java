package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.runtime.auth.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReadinessAfterLossTest extends ServerFixture {
  private static void waitForStatus(TestServer server, int expected) {
    waitUntil(
        () -> assertThat(server.getHttpStatus("/health/ready", Right.READ)).isEqualTo(expected));
  }

  @Test
  void serverIsNotReadyWhileItsDiskIsMissing() throws IOException {
    Path disk = directory.resolve("disk");
    TestServer server = startServer("server.disks=[" + disk + "]");
    activateBuild(uploadBuild(2));
    waitForStatus(server, 200);

    Path unmounted = Files.move(disk, directory.resolve("unmounted"));
    waitForStatus(server, 503);

    Files.move(unmounted, disk);
    waitForStatus(server, 200);
  }

  @Test
  void serverIsNotReadyIfItsZoneFlipsWithoutIt() throws IOException {
    TestServer server = startServer();
    waitForStatus(server, 200);
    Manifest build = uploadBuild(1);
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0);

    waitForStatus(server, 503);
  }

  @Test
  void partitionOfRepairCountsOnlyOnceItHasArrived() throws IOException {
    TestServer server = startServer();
    Manifest build = uploadBuild(1);
    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 1);
    server.waitForHeartbeats(3);
    waitForStatus(server, 200);
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, false, 0);
    waitUntil(() -> assertThat(server.getReport(build).problem()).isNotNull());
    assertThat(server.getHttpStatus("/health/ready", Right.READ)).isEqualTo(200);

    blobStore.fault = FaultyBlobStore.Fault.NONE;
    server.waitUntilReady(build);
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;
    Files.write(server.getFile(build, "00000.partition"), new byte[0]);
    assertThat(server.lookUpKey(1, build, 0)).startsWith("READ_FAILED");
    waitForStatus(server, 503);
  }
}
