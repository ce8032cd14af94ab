package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A server deletes no intact file that the routing assigns or retains. */
class IntactFilesTest extends ServerFixture {
  private static List<Path> listPartitionFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(path -> path.toString().endsWith(".partition")).toList();
    }
  }

  private void assertRestartKeepsFiles(TestServer server, Path disk) throws IOException {
    Manifest build = activateBuild(uploadBuild(4));
    server.stop();
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;

    server.start();
    server.waitForHeartbeats(10);

    assertThat(listPartitionFiles(disk)).hasSize(4);
    server.assertAnswersKeys(1, build);
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse();
  }

  @Test
  void dataDirectoryMayBeSymbolicLinkToListedDisk() throws IOException {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    Files.createSymbolicLink(directory.resolve("server-0"), disk);
    TestServer server = startServer("server.disks=[" + disk + "]");

    assertRestartKeepsFiles(server, disk);
    assertThat(server.getLastHeartbeat().resources().disks()).hasSize(1);
  }

  @Test
  void twoPathsOfNewDirectoryAreOneDisk() throws IOException {
    Path mount = Files.createDirectory(directory.resolve("mount"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), mount);
    TestServer server = startServer("server.disks=[" + mount + "/new, " + link + "/new]");

    assertRestartKeepsFiles(server, mount);
    assertThat(server.getLastHeartbeat().resources().disks()).hasSize(2);
  }

  @Test
  void filesThatTwoDisksShareAreNotDuplicates() throws IOException {
    Path disk = directory.resolve("disk");
    Files.createSymbolicLink(
        Files.createDirectory(directory.resolve("server-0")).resolve("tables"),
        Files.createDirectories(disk.resolve("tables")));

    assertRestartKeepsFiles(startServer("server.disks=[" + disk + "]"), disk);
  }

  @Test
  void diskOutageKeepsManifestOfRetainedBuild() throws IOException {
    Path disk = directory.resolve("disk");
    TestServer server = startServer("server.disks=[" + disk + "]");
    Manifest build = activateBuild(uploadBuild(2));
    coordinator.putVersion(1, build, VersionPhase.RETAINED, 0);
    server.waitForHeartbeats(3);
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;

    Path unmounted = Files.move(disk, directory.resolve("unmounted"));
    waitUntil(() -> assertThat(server.getReport(build).readyPartitions()).isEmpty());
    server.waitForHeartbeats(10);
    Files.move(unmounted, disk);

    assertThat(server.getFile(build, "manifest.json")).exists();
    coordinator.putVersion(2, build, VersionPhase.ACTIVATED, 0);
    waitUntil(() -> server.assertAnswersKeys(2, build));
  }

  @Test
  void fileWhoseReadFailedIsKeptAndServedAgain() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1));
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;
    // Reads through the open descriptor fail, while the path leads to an intact file.
    Path file = server.getFile(build, "00000.partition");
    Path openFile = Files.move(file, directory.resolve("open-file"));
    Files.copy(openFile, file);
    Files.write(openFile, new byte[0], StandardOpenOption.TRUNCATE_EXISTING);

    assertThat(server.lookUpKey(1, build, 0)).startsWith("READ_FAILED");

    waitUntil(() -> server.assertAnswersKeys(1, build));
  }

  @Test
  void truncatedFileIsReplaced() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1));
    Files.write(server.getFile(build, "00000.partition"), new byte[0]);

    assertThat(server.lookUpKey(1, build, 0)).startsWith("READ_FAILED");

    waitUntil(() -> server.assertAnswersKeys(1, build));
    assertThat(blobStore.requestOffsets).hasSize(2);
  }
}
