package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.format.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class UnreadableFileRepairTest extends ServerFixture {
  private static final int FILE_BYTES = 3 << 20;

  private static boolean runProgram(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }

  @Test
  void unreadableFileOnFullDiskIsDeletedOnlyIfSourceIsIntact() throws Exception {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", "size=5m", "tmpfs", disk.toString()),
        "Mounting a tmpfs requires root");
    try {
      TestServer server = startServer("server.disks=[" + disk + "]");
      Manifest build = activateBuild(uploadBuild(1, FILE_BYTES));
      blobStore.fault = FaultyBlobStore.Fault.CORRUPT;
      blobStore.requestOffsets.clear();
      // The open descriptor and the path both fail. fillerFile occupies the space of the file.
      Path file = disk.resolve("tables/t/" + build.buildId() + "/00000.partition");
      Files.write(Files.move(file, disk.resolve("open-file")), new byte[0]);
      Files.createSymbolicLink(file, file);
      Path fillerFile = Files.write(disk.resolve("filler"), new byte[FILE_BYTES]);
      assertThat(server.lookUpKey(1, build, 0)).startsWith("READ_FAILED");

      waitUntil(() -> assertThat(blobStore.requestOffsets).isNotEmpty());
      server.waitForHeartbeats(20);
      assertThat(file).isSymbolicLink();

      blobStore.fault = FaultyBlobStore.Fault.NONE;
      waitUntil(() -> assertThat(Files.isSymbolicLink(file)).isFalse());
      Files.delete(fillerFile);
      waitUntil(() -> server.assertAnswersKeys(1, build));
    } finally {
      assertThat(runProgram("umount", "--lazy", disk.toString())).isTrue();
    }
  }
}
