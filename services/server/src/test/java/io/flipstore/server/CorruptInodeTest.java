package io.flipstore.server;

import io.flipstore.format.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("VolumeScan fails for the whole disk if it cannot list one build directory")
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
}
