package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.server.storage.DiskRegistry;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private DiskReport waitForState(Path disk, DiskState expected) {
    waitUntil(() -> assertThat(server.getDiskReport(disk).state()).isEqualTo(expected));
    return server.getDiskReport(disk);
  }

  /** Opening a named pipe blocks until its other end is opened, through the returned link. */
  private Path replaceWithPipe(Path file) throws IOException, InterruptedException {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Files.move(
        Files.createLink(directory.resolve("link"), pipe), file, StandardCopyOption.ATOMIC_MOVE);
    return pipe;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void diskThatIsNotMountedAtStartIsNotRecreated(boolean isUpgrade) throws IOException {
    server.stop();
    if (isUpgrade) {
      Files.delete(server.getDataDirectory().resolve("disks.json"));
    }
    Path unmounted = Files.move(secondDisk, directory.resolve("unmounted"));
    server.start();
    server.waitUntilReady(build);
    assertThat(secondDisk).doesNotExist();
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isTrue();
    assertThat(waitForState(secondDisk, DiskState.UNAVAILABLE).problem()).contains("forget-disk");

    Files.move(unmounted, secondDisk);
    waitForState(secondDisk, DiskState.HEALTHY);
  }

  @Test
  void removedDiskIsReportedUntilItIsErasedAndForgotten() throws IOException {
    server.stop();
    server.overrideSetting("server.disks=[" + firstDisk + "]");
    server.start();
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isTrue();
    assertThat(server.readMetric("disks_unavailable")).isOne();
    assertThatThrownBy(() -> DiskRegistry.forgetDisk(server.getDataDirectory(), secondDisk))
        .hasMessageContaining("is not erased");
    assertThatThrownBy(() -> DiskRegistry.forgetDisk(server.getDataDirectory(), directory))
        .hasMessageContaining("has no record of disk");

    Files.move(secondDisk, directory.resolve("destroyed"));
    DiskRegistry.forgetDisk(server.getDataDirectory(), secondDisk);
    server.stop();
    server.start();
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse();
    assertThat(server.readMetric("disks_unavailable")).isZero();
  }

  @Test
  void disksMayExchangeTheirPaths() throws IOException {
    server.stop();
    Path moved = Files.move(firstDisk, directory.resolve("moved"));
    Files.move(secondDisk, firstDisk);
    Files.move(moved, secondDisk);
    server.start();
    server.assertAnswersKeys(1, build);
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse();
    assertThat(blobStore.requestOffsets).hasSize(6);
  }

  @Test
  void restartKeepsTheLaterVerifiedOfTwoFiles() throws IOException {
    server.stop();
    Path stale = server.getFile(build, "00000.partition");
    Path relativePath = server.getDataDirectory().relativize(stale);
    Path intact =
        (Files.exists(firstDisk.resolve(relativePath)) ? firstDisk : secondDisk)
            .resolve(relativePath);
    Files.copy(intact, stale);
    Instant now = Instant.now();
    Files.setLastModifiedTime(stale, FileTime.from(now.plusMillis(1)));
    Files.setLastModifiedTime(intact, FileTime.from(now.plusMillis(2)));

    server.start();

    waitUntil(() -> assertThat(Files.exists(stale) && Files.exists(intact)).isFalse());
    assertThat(intact).exists();
    server.waitUntilReady(build);
    assertThat(blobStore.requestOffsets).hasSize(6);
  }

  @Test
  void restartKeepsTheIntactFileOfACopiedDiskBesideACorruptOne() throws Exception {
    server.stop();
    Path corrupt = server.getFile(build, "00000.partition");
    Path relativePath = server.getDataDirectory().relativize(corrupt);
    Path disk = Files.exists(firstDisk.resolve(relativePath)) ? firstDisk : secondDisk;
    Path intact = disk.resolve(relativePath);
    byte[] content = Files.readAllBytes(intact);
    // This byte is in the records, which are not verified when a file is opened.
    content[100] ^= 1;
    Files.write(corrupt, content);
    Instant now = Instant.now();
    Files.setLastModifiedTime(corrupt, FileTime.from(now.plusMillis(1)));
    Files.setLastModifiedTime(intact, FileTime.from(now.plusMillis(2)));
    Path original = Files.move(disk, directory.resolve("original"));
    // File times have the resolution of the kernel's tick.
    Thread.sleep(50);
    new ProcessBuilder("cp", "-a", original.toString(), disk.toString()).start().waitFor();
    // A file system without birth times reports the modification time in their place.
    Files.setLastModifiedTime(disk.resolve("identity.json"), FileTime.from(Instant.now()));

    server.start();

    waitUntil(() -> assertThat(Files.exists(corrupt) && Files.exists(intact)).isFalse());
    assertThat(intact).exists();
    server.waitUntilReady(build);
    assertThat(blobStore.requestOffsets).hasSize(6);
  }

  @Test
  void filesOfACopyWithNewTimesDoNotReplaceTheirOriginals() throws Exception {
    server.stop();
    Path copy = directory.resolve("disk-3");
    // File times have the resolution of the kernel's tick.
    Thread.sleep(50);
    assertThat(
            new ProcessBuilder("cp", "-R", firstDisk.toString(), copy.toString()).start().waitFor())
        .isZero();
    try (Stream<Path> paths = Files.walk(firstDisk.resolve("tables"))) {
      FileTime copiedAt = Files.getLastModifiedTime(copy.resolve("identity.json"));
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        // A download within one tick of the disk's initialization would look like a copy.
        Files.setLastModifiedTime(file, FileTime.fromMillis(copiedAt.toMillis() - 20));
      }
    }
    server.overrideSetting("server.disks=[" + firstDisk + ", " + secondDisk + ", " + copy + "]");

    server.start();

    waitUntil(
        () -> assertThat(countPartitionFiles(firstDisk) + countPartitionFiles(copy)).isEqualTo(3));
    assertThat(countPartitionFiles(firstDisk)).isEqualTo(3);
  }

  @Test
  void diskOnWhichOpenFailsIsUnavailableAndHasNoCapacity() throws IOException {
    // For a socket file, stat succeeds and open fails.
    Path socket = directory.resolve("socket");
    try (ServerSocketChannel channel = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      channel.bind(UnixDomainSocketAddress.of(socket));
    }
    Files.move(socket, secondDisk.resolve("identity.json"), StandardCopyOption.ATOMIC_MOVE);

    waitUntil(() -> assertThat(countPartitionFiles(firstDisk)).isEqualTo(6));
    assertThat(waitForState(secondDisk, DiskState.UNAVAILABLE).capacityBytes()).isZero();
  }

  @Test
  void diskWithHungWritesServesItsFilesAndBlocksNoSwap() throws Exception {
    Path probe = secondDisk.resolve("write-probe");
    Path pipe = replaceWithPipe(probe);
    assertThat(waitForState(secondDisk, DiskState.READ_ONLY).capacityBytes()).isZero();

    Manifest next = uploadBuild(4);
    coordinator.putVersion(2, next, VersionPhase.ACTIVATED, 0);
    server.waitUntilReady(next);
    server.assertAnswersKeys(1, build);
    assertThat(countPartitionFiles(firstDisk)).isEqualTo(3 + 4);

    Files.delete(probe);
    FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
    assertThat(waitForState(secondDisk, DiskState.HEALTHY).problem()).isNull();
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
    Path identity = secondDisk.resolve("identity.json");
    Path saved = Files.copy(identity, directory.resolve("identity.json"));
    Path pipe = replaceWithPipe(identity);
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
