package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class UnmountedDataDirectoryTest extends ServerFixture {
  @Test
  void routingIsNotWrittenBeneathMountPoint() throws IOException {
    TestServer server = startServer();
    Files.move(server.getDataDirectory(), directory.resolve("unmounted"));

    coordinator.putVersion(1, uploadBuild(1), VersionPhase.DOWNLOADING, 0);
    server.waitForHeartbeats(3);

    assertThat(server.getDataDirectory()).doesNotExist();
  }
}
