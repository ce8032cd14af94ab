package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which faults and changes of a data directory add a marker. */
class UnerasedMarkersTest {
  private static final BuildKey BUILD = new BuildKey("t", new BuildId(7));
  private static final BuildKey OTHER_BUILD = new BuildKey("u", new BuildId(8));

  @TempDir Path parent;
  private Path root;
  private Path buildDirectory;
  private DataDirectory directory;
  private int remainingFailureCount;
  private boolean failsWholeDisk;

  @BeforeEach
  void createBuilds() throws IOException {
    root = parent.resolve("data");
    buildDirectory = root.resolve("tables/" + BUILD);
    directory = openDirectory();
    directory.createBuildDirectory(BUILD);
    directory.createBuildDirectory(OTHER_BUILD);
  }

  @Test
  void directoryWithBadSectorIsReplacedAndMarked() throws IOException {
    remainingFailureCount = Integer.MAX_VALUE;

    assertThat(directory.listBuilds()).containsExactlyInAnyOrder(BUILD, OTHER_BUILD);

    assertThat(directory.listFiles(BUILD)).isEmpty();
    assertThat(directory.getFile(new FileKey(BUILD, 0))).asString().contains("t@replacement");
    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  @Test
  void transientIoErrorHidesNoFileAndAddsNoMarker() throws IOException {
    Path file = Files.createFile(buildDirectory.resolve("00000.partition"));
    remainingFailureCount = 2;

    directory.listBuilds();

    assertThat(directory.listFiles(BUILD)).containsExactly(file);
    assertThat(directory.getMarkers().findProblem()).isNull();
  }

  @Test
  void failureOfWholeDiskAddsNoMarker() {
    remainingFailureCount = Integer.MAX_VALUE;
    failsWholeDisk = true;

    assertThatIOException().isThrownBy(directory::listBuilds);

    assertThat(directory.getMarkers().findProblem()).isNull();
  }

  @Test
  void corruptionAfterScanIsMarkedAtDeletion() throws IOException {
    directory.listBuilds();
    corruptInode(buildDirectory);

    assertThatIOException().isThrownBy(() -> directory.deleteBuildDirectory(BUILD));

    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  @Test
  void corruptTablesDirectoryIsMarkedForAllBuilds() throws IOException {
    corruptInode(root.resolve("tables"));

    assertThatIOException().isThrownBy(this::openDirectory);

    assertThat(readMarkers().hasMarkerForAllBuilds()).isTrue();
  }

  @Test
  void failedWriteOfMarkerIsRetried() throws IOException {
    Path obstacle = Files.createFile(root.resolve("unerased"));
    assertThat(directory.getMarkers().addMarker(BUILD, "Erase it")).isFalse();
    assertThat(directory.getMarkers().getBuilds()).containsExactly(BUILD);
    Files.delete(obstacle);

    directory.getMarkers().synchronizeFiles();

    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  @Test
  void damagedMarkerCountsForAllBuilds() throws IOException {
    Files.writeString(Files.createDirectory(root.resolve("unerased")).resolve("a.json"), "{");

    assertThat(readMarkers().hasMarkerForAllBuilds()).isTrue();
  }

  @Test
  void restartRenameUpgradeAndNewIdentityAddNoMarker() throws IOException {
    openDirectory();
    root = Files.move(root, parent.resolve("renamed"));
    openDirectory();
    // Release 0.3.0 does not write this file.
    Files.delete(root.resolve("origin.json"));
    openDirectory();
    Files.delete(root.resolve("identity.json"));
    openDirectory();

    assertThat(readMarkers().findProblem()).isNull();
  }

  @Test
  @ExpectedToFail("The server has not seen the corruption, and only root can list lost+found")
  void buildStaysListedAfterFsckOfUnobservedCorruption() throws IOException {
    Files.move(buildDirectory, parent.resolve("lost+found"));

    assertThat(openDirectory().listBuilds()).contains(BUILD);
  }

  private DataDirectory openDirectory() throws IOException {
    DataDirectory opened = new DataDirectory(root, "cluster", "server", this::listEntries);
    opened.initializeDirectory();
    return opened;
  }

  private UnerasedMarkers readMarkers() {
    UnerasedMarkers markers = new UnerasedMarkers(root.resolve("identity.json"));
    markers.synchronizeFiles();
    return markers;
  }

  private List<Path> listEntries(Path path) throws IOException {
    if (!path.equals(buildDirectory) || remainingFailureCount == 0) {
      return DataDirectory.listEntries(path);
    }
    remainingFailureCount--;
    if (failsWholeDisk) {
      Files.deleteIfExists(root.resolve("identity.json"));
    }
    throw new FileSystemException(path.toString(), null, "errno 5");
  }

  /** Like a corrupt inode, a symbolic link loop cannot be listed. */
  private void corruptInode(Path path) throws IOException {
    Files.move(path, parent.resolve("moved"));
    Files.createSymbolicLink(path, path);
  }
}
