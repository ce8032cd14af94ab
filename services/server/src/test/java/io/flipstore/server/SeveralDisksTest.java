package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeveralDisksTest extends ServerFixture {
  private TestServer server;
  private Manifest build;
  private Path firstDisk;
  private Path secondDisk;

  @BeforeEach
  void startServerWithTwoDisks() throws IOException {
    firstDisk = directory.resolve("disk-1");
    secondDisk = directory.resolve("disk-2");
    server = startServer("server.disks=[" + firstDisk + ", " + secondDisk + "]");
    build = activateBuild(uploadBuild(6));
  }

  private static long countPartitionFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(path -> path.toString().endsWith(".partition")).count();
    }
  }

  @Test
  void spreadsFilesOverTheDisksAndFindsThemAfterRestart() throws IOException {
    assertThat(countPartitionFiles(firstDisk)).isEqualTo(3);
    assertThat(countPartitionFiles(secondDisk)).isEqualTo(3);
    server.stop();
    server.start();
    server.assertAnswersKeys(1, build);
    assertThat(blobStore.requestOffsets).hasSize(6);
  }

  @Test
  void failedDiskCostsOnlyItsPartitionsAndItsDuplicatesAreDeletedWhenItReturns()
      throws IOException {
    Path unmounted = Files.move(secondDisk, directory.resolve("unmounted"));
    waitUntil(() -> assertThat(countPartitionFiles(firstDisk)).isEqualTo(6));
    waitUntil(() -> server.assertAnswersKeys(1, build));
    assertThat(blobStore.requestOffsets).hasSize(6 + 3);
    waitUntil(() ->
        assertThat(server.getReport(build).problem()).contains(secondDisk + " is unavailable"));
    assertThat(server.readMetric("disks_unavailable")).isOne();

    Files.move(unmounted, secondDisk);
    waitUntil(() -> assertThat(countPartitionFiles(secondDisk)).isZero());
    waitUntil(() -> assertThat(server.getReport(build).problem()).isNull());
    server.assertAnswersKeys(1, build);
  }

  @Test
  void reportsDiskThatHasBeenUnavailableSinceTheStart() throws IOException {
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse();
    server.stop();
    Path unmounted = Files.move(secondDisk, directory.resolve("unmounted"));
    Files.createFile(secondDisk);
    server.start();
    waitUntil(() -> assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isTrue());

    Files.move(unmounted, secondDisk, StandardCopyOption.REPLACE_EXISTING);
    waitUntil(() -> assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse());
  }

  @Test
  void hungDiskBlocksNoSwapAndItsBuildIsReportedUntilItsFilesAreDeleted() throws Exception {
    // Opening a named pipe for reading blocks until a writer opens it.
    Path identity = secondDisk.resolve("identity.json");
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Path saved = Files.copy(identity, directory.resolve("identity.json"));
    Files.move(
        Files.createLink(directory.resolve("link"), pipe),
        identity,
        StandardCopyOption.ATOMIC_MOVE);
    waitUntil(() -> assertThat(server.getReport(build).problem()).contains("no response"));

    Manifest next = uploadBuild(4);
    coordinator.putVersion(2, next, VersionPhase.ACTIVATED, 0);
    coordinator.removeVersion(1);
    server.waitUntilReady(next);
    server.assertAnswersKeys(2, next);
    waitUntil(() -> assertThat(countPartitionFiles(firstDisk)).isEqualTo(4));
    assertThat(server.getReport(build).readyPartitions()).isEmpty();

    Files.move(saved, identity, StandardCopyOption.ATOMIC_MOVE);
    FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
    waitUntil(() -> assertThat(server.getLastHeartbeat().builds()).hasSize(1));
    assertThat(countPartitionFiles(secondDisk)).isZero();
  }
}
