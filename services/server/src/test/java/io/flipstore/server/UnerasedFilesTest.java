package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.format.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that the server cannot delete keep purges pending until an operator deletes a marker. */
class UnerasedFilesTest extends ServerFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeWaitsAfterFsckUntilMarkerIsDeleted(boolean isTableDirectory) throws IOException {
    TestServer server = startServer();
    Path buildDirectory = server.getFile(activateBuild(uploadBuild(2)), "");
    Path corrupt = isTableDirectory ? buildDirectory.getParent() : buildDirectory;
    server.stop();
    // Like a corrupt inode, a symbolic link loop cannot be listed.
    Files.move(corrupt, directory.resolve("lost+found"));
    Files.createSymbolicLink(corrupt, corrupt);
    server.start();
    server.stop();
    // This is the effect of fsck.
    Files.delete(corrupt);
    coordinator.removeVersion(1);

    server.start();
    waitUntil(() -> assertThat(buildDirectory).doesNotExist());
    server.waitForHeartbeats(10);

    assertThat(isPurgePending(server)).isTrue();
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isEqualTo(isTableDirectory);
    deleteMarker(server, corrupt + " was found corrupt");
    waitUntil(() -> assertThat(isPurgePending(server)).isFalse());
  }

  /** {@code path} is relative to the build's directory. */
  @ParameterizedTest
  @ValueSource(strings = {"00001.partition", "", "..", "../.."})
  void purgeWaitsAfterFsckAtBootUntilMarkerIsDeleted(String path) throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(2));
    Path buildDirectory = server.getFile(build, "");
    server.stop();
    Files.move(buildDirectory.resolve(path).normalize(), directory.resolve("lost+found"));

    server.start();
    waitUntil(() -> server.assertAnswersKeys(1, build));
    server.stop();
    server.start();
    coordinator.removeVersion(1);
    waitUntil(() -> assertThat(buildDirectory).doesNotExist());
    server.waitForHeartbeats(10);

    assertThat(isPurgePending(server)).isTrue();
    deleteMarker(server, "has lost files");
    waitUntil(() -> assertThat(isPurgePending(server)).isFalse());
    server.stop();
    server.start();
    waitUntil(() -> assertThat(isPurgePending(server)).isFalse());
  }

  @ParameterizedTest
  @ValueSource(strings = {"server-0", "disk"})
  void purgeWaitsForOriginalOfCopiedDirectory(String directoryName) throws Exception {
    TestServer server = startServer("server.disks=[" + directory.resolve("disk") + "]");
    Manifest build = activateBuild(uploadBuild(2));
    server.stop();
    Path copy = directory.resolve(directoryName);
    Path original = Files.move(copy, directory.resolve("original"));
    // File times have the resolution of the kernel's tick.
    Thread.sleep(50);
    assertThat(
            new ProcessBuilder("cp", "-a", original.toString(), copy.toString()).start().waitFor())
        .isZero();
    assumeTrue(hasBirthTime(), "The file system stores no birth times");

    server.start();
    server.stop();
    server.start();

    waitUntil(() -> server.assertAnswersKeys(1, build));
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isTrue();
    assertThat(server.getLastHeartbeat().identity().copyIds())
        .hasSize(copy.equals(server.getDataDirectory()) ? 1 : 0);
    deleteMarker(server, copy + " was copied");
    waitUntil(() -> assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse());
    server.stop();
    server.start();
    waitUntil(() -> assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isFalse());
  }

  private boolean hasBirthTime() throws IOException {
    Path file = Files.createFile(directory.resolve("birth-time"));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    return ((FileTime) Files.getAttribute(file, "creationTime")).toMillis() > 0;
  }

  private static boolean isPurgePending(TestServer server) {
    return server.getLastHeartbeat().hasUnscannedDisk()
        || !server.getLastHeartbeat().builds().isEmpty();
  }

  /** Deletes the only marker, which the report of the healthy data directory must name. */
  private static void deleteMarker(TestServer server, String expectedProblem) throws IOException {
    try (Stream<Path> files = Files.list(server.getDataDirectory().resolve("unerased"))) {
      Path marker = files.findAny().orElseThrow();
      DiskReport report = server.getDiskReport(server.getDataDirectory());
      assertThat(report.state()).isEqualTo(DiskState.HEALTHY);
      assertThat(report.problem()).contains(expectedProblem, "delete " + marker);
      assertThat(server.readMetric("disks_unavailable")).isZero();
      Files.delete(marker);
    }
  }
}
