package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    // Release 0.3.0 does not write this file, and overwrites its probe each second.
    Files.delete(root.resolve("origin.json"));
    Path probe = Files.write(root.resolve("write-probe"), new byte[1]);
    Files.setLastModifiedTime(probe, FileTime.fromMillis(BirthTimes.readMillis(probe) + 1_000));
    openDirectory();
    Files.delete(root.resolve("identity.json"));
    openDirectory();

    assertThat(readMarkers().findProblem()).isNull();
  }

  @Test
  void buildStaysListedAfterFsckOfUnobservedCorruption() throws IOException {
    createRegisteredFile("00000.partition");
    Files.move(buildDirectory, parent.resolve("lost+found"));

    assertThat(openDirectory().listBuilds()).contains(BUILD);
    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  /** With errors=remount-ro, the server sees the corruption but can store nothing. */
  @Test
  void markerThatCouldNotBeStoredReturnsAfterFsck() throws IOException {
    createRegisteredFile("00000.partition");
    Path obstacle = Files.createFile(root.resolve("unerased"));
    corruptInode(buildDirectory);
    directory.listBuilds();
    Files.delete(buildDirectory);
    Files.delete(obstacle);

    openDirectory().listBuilds();

    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  @Test
  void markerThatCouldNotBeStoredReturnsAfterTheRepair() throws IOException {
    Files.move(createRegisteredFile("00000.partition"), parent.resolve("lost+found"));
    Path obstacle = Files.createFile(root.resolve("unerased"));
    directory.listBuilds();
    createRegisteredFile("00000.partition");
    Files.delete(obstacle);

    openDirectory().listBuilds();

    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
    assertThat(DataDirectory.listEntries(root.resolve("ledger/t@" + BUILD.buildId()))).hasSize(1);
  }

  @Test
  void failedDeletionKeepsLedgerEntry() throws IOException {
    Path file = createRegisteredFile("00000.partition.1.deleted");
    corruptInode(buildDirectory);
    assertThatIOException().isThrownBy(() -> directory.deleteFile(BUILD, file));
    Files.delete(buildDirectory);

    openDirectory().listBuilds();

    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  @Test
  void renameAndDeletionByTheServerAddNoMarker() throws IOException {
    Files.move(
        createRegisteredFile("00000.partition.1.partial"),
        buildDirectory.resolve("00000.partition"));
    directory.deleteFile(BUILD, createRegisteredFile("00001.partition"));
    openDirectory().listBuilds();
    directory.deleteBuildDirectory(BUILD);

    assertThat(openDirectory().listBuilds()).containsExactly(OTHER_BUILD);
    assertThat(readMarkers().findProblem()).isNull();
    assertThat(root.resolve("ledger")).isEmptyDirectory();
  }

  @Test
  void deletionByEarlierReleaseAddsNoMarkerButItsDownloadIsRegistered() throws IOException {
    Files.delete(createRegisteredFile("00000.partition"));
    Path downloaded = Files.createFile(buildDirectory.resolve("00001.partition"));
    Files.write(directory.getWriteProbeFile(), new byte[1]);

    openDirectory().listBuilds();
    Files.write(directory.getWriteProbeFile(), new byte[] {WriteProbeFile.FIRST_BYTE});
    openDirectory().listBuilds();
    assertThat(readMarkers().findProblem()).isNull();

    Files.delete(downloaded);
    openDirectory().listBuilds();
    assertThat(readMarkers().getBuilds()).containsExactly(BUILD);
  }

  @Test
  void corruptLedgerBlocksNoScanOrDeletion() throws IOException {
    createRegisteredFile("00000.partition");
    corruptInode(root.resolve("ledger"));

    createRegisteredFile("00001.partition");
    assertThat(openDirectory().listBuilds()).contains(BUILD);
    directory.deleteBuildDirectory(BUILD);

    assertThat(buildDirectory).doesNotExist();
  }

  @Test
  void scanOfAnotherDiskDoesNotWaitForTheLockOfTheMarkers() throws Exception {
    DataDirectory disk = directory.withRoot(parent.resolve("disk"));
    disk.initializeDirectory();
    disk.createBuildDirectory(BUILD);
    FutureTask<List<BuildKey>> scan = new FutureTask<>(disk::listBuilds);

    // The write probe of a hung data directory holds this lock.
    synchronized (directory.getMarkers()) {
      Thread.ofPlatform().start(scan);
      assertThat(scan).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(List.of(BUILD));
    }
  }

  private Path createRegisteredFile(String name) throws IOException {
    Path file = Files.createFile(buildDirectory.resolve(name));
    directory.registerFile(BUILD, file);
    return file;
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
