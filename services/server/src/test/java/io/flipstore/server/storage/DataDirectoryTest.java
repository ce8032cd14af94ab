package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path root;

  @Test
  void keepsDiskIdAndRefusesAnotherIdentityOrFormat() throws IOException {
    long diskId = new DataDirectory(root, "cluster", "server").initializeDirectory();

    assertThat(new DataDirectory(root, "cluster", "server").initializeDirectory())
        .isEqualTo(diskId);
    assertThatThrownBy(() -> new DataDirectory(root, "other", "server").initializeDirectory())
        .hasMessageContaining("cluster id 'cluster', expected 'other'");
    assertThatThrownBy(() -> new DataDirectory(root, "cluster", "other").initializeDirectory())
        .hasMessageContaining("server id 'server', expected 'other'");
    Files.writeString(root.resolve("identity.json"), "{\"format_version\": 2}");
    assertThatThrownBy(() -> new DataDirectory(root, "cluster", "server").initializeDirectory())
        .hasMessageContaining("format version '2', expected '1'");
  }

  @Test
  void buildStaysListedAfterFsckHasMovedItsFiles() throws IOException {
    DataDirectory directory = new DataDirectory(root, "cluster", "server");
    BuildKey build = new BuildKey("t", new BuildId(7));
    directory.initializeDirectory();
    Path path = Files.createDirectory(root.resolve("tables/t")).resolve(build.buildId().toString());
    Files.createSymbolicLink(path, path);
    directory.listBuilds();

    // fsck clears a corrupt directory, and links its files into lost+found.
    Files.delete(path);
    Files.createFile(Files.createDirectory(root.resolve("lost+found")).resolve("#12"));

    assertThat(new DataDirectory(root, "cluster", "server").listBuilds()).containsExactly(build);
  }

  @Test
  void ignoresDirectoriesThatAreNotBuilds() throws IOException {
    DataDirectory directory = new DataDirectory(root, "cluster", "server");
    BuildKey build = new BuildKey("t", new BuildId(7));
    directory.initializeDirectory();
    directory.createBuildDirectory(build);
    Files.createDirectories(root.resolve("tables/t/notes"));

    assertThat(directory.listBuilds()).containsExactly(build);
  }
}
