package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BucketLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptInodeTest extends ServerFixture {
  @Test
  void buildIsServedIfManifestCannotBeReplaced() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(2));
    Path manifest = server.getFile(build, "manifest.json");
    server.stop();
    // Like a corrupt inode, a non-empty directory cannot be read, deleted or replaced.
    Files.delete(manifest);
    Files.createDirectories(manifest.resolve("entry"));

    server.start();

    waitUntil(() -> server.assertAnswersKeys(1, build));
  }

  @Test
  void unreadableBuildDirectoryDoesNotPreventStart() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(2));

    Path buildDirectory = server.getFile(uploadBuild(1), "");
    server.stop();
    // Like a corrupt inode, a symbolic link loop cannot be listed.
    Files.createSymbolicLink(buildDirectory, buildDirectory);

    server.start();

    waitUntil(() -> server.assertAnswersKeys(1, build));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buildOfCorruptDirectoryIsReplacedAndKeptAcrossRestart(boolean isTableDirectory)
      throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(2));
    Path buildDirectory = server.getFile(build, "");
    server.stop();
    corruptInode(isTableDirectory ? buildDirectory.getParent() : buildDirectory);

    server.start();
    waitUntil(() -> server.assertAnswersKeys(1, build));
    server.stop();
    blobStore.delete(BucketLayout.getManifestKey(build.table(), build.buildId()));
    server.start();

    waitUntil(() -> server.assertAnswersKeys(1, build));
    // A purge must wait for the builds that a corrupt table directory hides.
    assertThat(server.getLastHeartbeat().hasUnscannedDisk()).isEqualTo(isTableDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"routing.bin", "write-probe", "process.lock"})
  void corruptStateFileDoesNotPreventDownloads(String fileName) throws IOException {
    TestServer server = startServer();
    Path dataDirectory = server.getDataDirectory();
    waitUntil(() -> assertThat(dataDirectory.resolve(fileName)).exists());
    server.stop();
    corruptInode(dataDirectory.resolve(fileName));

    server.start();

    waitUntil(() -> assertThat(dataDirectory.resolve(getWrittenName(fileName))).isRegularFile());
    activateBuild(uploadBuild(2));
  }

  /** Unlike a corrupt inode, a symbolic link can be replaced by a rename. */
  private static String getWrittenName(String fileName) {
    return fileName.equals("routing.bin") ? fileName : fileName + ".replacement";
  }

  private void corruptInode(Path path) throws IOException {
    Files.move(path, directory.resolve("moved"));
    Files.createSymbolicLink(path, path);
  }
}
