package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDataDirectoryTest extends ServerFixture {
  @Test
  @ExpectedToFail("A build's manifest is stored only in the data directory")
  void buildIsDownloadedToAnotherDisk() throws Exception {
    TestServer server = startServer("server.disks=[" + directory.resolve("disk") + "]");
    Path tables = server.getDataDirectory().resolve("tables");
    String mountPoint = tables.toString();
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-osize=1m", "tmpfs", mountPoint),
        "Mounting requires root");
    try {
      assertThatIOException()
          .isThrownBy(() -> Files.write(tables.resolve("filler"), new byte[2 << 20]));
      Manifest build = uploadBuild(1);

      coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0);

      waitUntil(() ->
          assertThat(server.getLastHeartbeat().builds())
              .anyMatch(report -> report.problem() != null || !report.readyPartitions().isEmpty()));
      assertThat(server.getLastHeartbeat().builds()).map(BuildReport::problem).containsOnlyNulls();
    } finally {
      server.stop();
      runProgram("umount", "--lazy", mountPoint);
    }
  }

  private static boolean runProgram(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
