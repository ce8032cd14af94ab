package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.runtime.Json;
import io.flipstore.server.config.ServerSettings;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new path in {@code server.disks} has the identity of a directory that stays in service. */
class DuplicateDiskTest {
  @TempDir Path parent;
  private DataDirectory primary;
  private DataDirectory disk;
  private DataDirectory added;
  private long diskId;

  @BeforeEach
  void createDirectories() throws Exception {
    primary = new DataDirectory(parent.resolve("data"), "cluster", "server");
    disk = primary.withRoot(parent.resolve("disk"));
    added = primary.withRoot(parent.resolve("added"));
    primary.initializeDirectory();
    diskId = openRegistry(disk).registerDisk(disk);
    for (DataDirectory directory : List.of(primary, disk)) {
      Files.createDirectory(directory.getRoot().resolve("tables/t"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "disk"})
  void copyBesideItsOriginalGetsItsOwnIdAndNoMarker(String originalName) throws Exception {
    copyDirectory(originalName);

    long addedId = openRegistry(disk, added).registerDisk(added);

    assertThat(addedId).isNotIn(diskId, primary.readDiskId());
    assertThat(openRegistry(disk, added).registerDisk(added)).isEqualTo(addedId);
    assertThat(openRegistry(disk).getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(diskId, addedId);
    assertThat(primary.getMarkers().findProblem()).isNull();
  }

  @Test
  void copyThatReplacesItsOriginalKeepsTheIdAndIsMarked() throws Exception {
    copyDirectory("disk");

    assertThat(openRegistry(added).registerDisk(added)).isEqualTo(diskId);
    assertThat(primary.getMarkers().hasMarkerForAllBuilds()).isTrue();
  }

  @Test
  void concurrentlyRegisteredCopiesOfAnUnlistedDiskGetDifferentIds() throws Exception {
    copyDirectory("disk");
    Path secondRoot = parent.resolve("second");
    DirectoryOriginTest.copyDirectory("-a", disk.getRoot(), secondRoot);
    DiskRegistry registry = new DiskRegistry(primary, List.of(added.getRoot(), secondRoot));
    // The first copy is registered between the second one's duplicate check and its entry.
    DataDirectory second =
        new DataDirectory(
            secondRoot,
            "cluster",
            "server",
            directory -> {
              registry.registerDisk(added);
              return DataDirectory.listEntries(directory);
            });

    long secondId = registry.registerDisk(second);

    assertThat(secondId).isNotEqualTo(diskId).isEqualTo(second.readDiskId());
    assertThat(openRegistry(added).getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(diskId, secondId);
  }

  @Test
  void secondPathOfOneDirectoryKeepsTheId() throws Exception {
    Files.createSymbolicLink(added.getRoot(), disk.getRoot());

    assertThat(openRegistry(disk, added).registerDisk(added)).isEqualTo(diskId);
  }

  @Test
  void copyWhoseIdCannotBeReplacedServesAndStaysRecorded() throws Exception {
    copyDirectory("data");
    DataDirectory full = moveToUnwritablePath(added);

    assertThat(openRegistry(full).registerDisk(full)).isEqualTo(primary.readDiskId());

    assertThat(openRegistry(disk).getUnerasedDisks())
        .filteredOn(entry -> entry.diskId() == null)
        .map(DiskRegistry.Entry::path)
        .containsExactly(full.getRoot());
  }

  @Test
  void recordedCopyIsAcceptedAfterAFailedWriteOfTheRegistry() throws Exception {
    recordCopyOfDataDirectory();
    DataDirectory full = moveToUnwritablePath(primary);
    DiskRegistry registry = new DiskRegistry(full, List.of(added.getRoot()));
    assertThat(registry.registerDisk(added)).isEqualTo(full.readDiskId());
    Files.move(full.getRoot(), primary.getRoot());

    assertThat(openRegistry(added).registerDisk(added)).isNotEqualTo(primary.readDiskId());
    assertThat(openRegistry(added).getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(added.readDiskId());
  }

  @Test
  void recordedCopyServesWhileTheDataDirectoryIsFull() throws Exception {
    recordCopyOfDataDirectory();
    DiskRegistry registry =
        new DiskRegistry(moveToUnwritablePath(primary), List.of(added.getRoot()));

    assertThatCode(() -> registry.registerDisk(added)).doesNotThrowAnyException();
  }

  @Test
  void unmountedOriginalStaysRecordedBesideItsCopy() throws Exception {
    copyDirectory("disk");
    Files.move(disk.getRoot(), parent.resolve("unmounted"));
    DiskRegistry registry = openRegistry(disk, added);
    registry.registerDisk(added);

    assertThatIOException().isThrownBy(() -> registry.registerDisk(disk));
    assertThat(openRegistry(added).getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(diskId, added.readDiskId());
    Files.move(parent.resolve("unmounted"), disk.getRoot());
    assertThat(registry.registerDisk(disk)).isEqualTo(diskId);
  }

  @Test
  void movedDiskKeepsItsIdWhileItsPreviousPathIsListed() throws Exception {
    Files.move(disk.getRoot(), added.getRoot());

    assertThat(openRegistry(disk, added).registerDisk(added)).isEqualTo(diskId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyAtThePathOfItsListedOriginalGetsNoMarker(boolean isCopyFirst) throws Exception {
    Files.move(disk.getRoot(), added.getRoot());
    DirectoryOriginTest.copyDirectory("-a", added.getRoot(), disk.getRoot());
    DiskRegistry registry = openRegistry(disk, added);
    registry.registerDisk(isCopyFirst ? disk : added);
    assertThat(openRegistry().getUnerasedDisks())
        .map(DiskRegistry.Entry::path)
        .contains(added.getRoot());
    registry.registerDisk(isCopyFirst ? added : disk);

    assertThat(primary.getMarkers().findProblem()).isNull();
    assertThat(added.readDiskId()).isEqualTo(diskId);
    assertThat(openRegistry().getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(diskId, disk.readDiskId());
  }

  @Test
  void copyBesideAnEarlierAncestorIsMarkedForItsUnlistedOriginal() throws Exception {
    Files.move(disk.getRoot(), added.getRoot());
    DirectoryOriginTest.copyDirectory("-a", added.getRoot(), disk.getRoot());
    openRegistry(disk).registerDisk(disk);
    Path unlisted = Files.move(disk.getRoot(), parent.resolve("unlisted"));
    DirectoryOriginTest.copyDirectory("-a", unlisted, disk.getRoot());

    openRegistry(disk, added).registerDisk(disk);

    assertThat(disk.getCopyIds()).hasSize(2);
  }

  @Test
  void hungDiskDoesNotBlockACopy() throws Exception {
    Path original = Files.move(disk.getRoot(), parent.resolve("original"));
    DirectoryOriginTest.copyDirectory("-a", original, disk.getRoot());
    Files.createDirectory(added.getRoot());
    Path pipe = added.getIdentityFile();
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();

    assertThat(openRegistry(disk, added).registerDisk(disk)).isEqualTo(diskId);

    assertThat(primary.getMarkers().hasMarkerForAllBuilds()).isTrue();
    FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE).close();
  }

  @Test
  void removedCopyWithTheIdOfTheDataDirectoryIsReported() throws Exception {
    recordCopyOfDataDirectory();

    try (Volumes volumes = new Volumes(primary, ServerSettings.DEFAULTS)) {
      assertThat(volumes.findUnlistedDisks()).containsExactly(added.getRoot());
    }
  }

  @Test
  void removedLinkToTheDataDirectoryIsNotReported() throws Exception {
    recordCopyOfDataDirectory();
    Files.move(added.getRoot(), parent.resolve("unused"));
    Files.createSymbolicLink(added.getRoot(), primary.getRoot());

    try (Volumes volumes = new Volumes(primary, ServerSettings.DEFAULTS)) {
      assertThat(volumes.findUnlistedDisks()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "disk"})
  void cloneBesideItsOriginalGetsItsOwnId(String originalName) throws Exception {
    // Hard links preserve the birth times, as a block-level copy does.
    DirectoryOriginTest.copyDirectory("-al", parent.resolve(originalName), added.getRoot());

    long addedId = openRegistry(disk, added).registerDisk(added);

    assertThat(addedId).isNotIn(diskId, primary.readDiskId());
    assertThat(openRegistry(disk).getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(diskId, addedId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatTheServerHasLeftIsMarkedOnce(boolean isLeftForAnotherCopy) throws Exception {
    copyDirectory("disk");
    openRegistry(added).registerDisk(added);
    openRegistry(added).registerDisk(added);
    assertThat(deleteMarkers()).hasSize(1);
    DataDirectory next = disk;
    if (isLeftForAnotherCopy) {
      next = primary.withRoot(parent.resolve("next"));
      DirectoryOriginTest.copyDirectory("-a", disk.getRoot(), next.getRoot());
    }

    openRegistry(next).registerDisk(next);

    assertThat(deleteMarkers()).anyMatch(text -> text.contains("used at " + added.getRoot()));
    openRegistry(next).registerDisk(next);
    assertThat(deleteMarkers()).isEmpty();
  }

  @Test
  void unmountedCopyStaysRecordedBesideItsOriginal() throws Exception {
    copyDirectory("disk");
    openRegistry(added).registerDisk(added);
    Files.move(added.getRoot(), parent.resolve("unmounted"));
    DiskRegistry registry = openRegistry(disk, added);
    registry.registerDisk(disk);

    assertThatIOException().isThrownBy(() -> registry.registerDisk(added));
  }

  /** Returns the content of the deleted files. */
  private List<String> deleteMarkers() throws Exception {
    List<String> contents = new ArrayList<>();
    for (Path file : DataDirectory.listEntries(primary.getRoot().resolve("unerased"))) {
      contents.add(Files.readString(file));
      Files.delete(file);
    }
    primary.getMarkers().synchronizeFiles();
    return contents;
  }

  /** Records {@link #added} with the id of the data directory, as release 0.3.0 did. */
  private void recordCopyOfDataDirectory() throws Exception {
    copyDirectory("data");
    DiskRegistry.Entry entry =
        new DiskRegistry.Entry(added.getRoot(), primary.readDiskId(), null, false);
    Files.write(
        primary.getRoot().resolve("disks.json"),
        Json.toBytes(new DiskRegistry.Content(1, List.of(entry))));
  }

  /**
   * Simulates a full disk: the paths of existing files fit PATH_MAX, but no temporary file's does.
   */
  private DataDirectory moveToUnwritablePath(DataDirectory directory) throws Exception {
    int rootLength = 4095 - "/identity.json".length();
    Path ancestor = parent.toRealPath();
    while (rootLength - ancestor.toString().length() > 250) {
      ancestor = Files.createDirectory(ancestor.resolve("d".repeat(200)));
    }
    Path root = ancestor.resolve("d".repeat(rootLength - ancestor.toString().length() - 1));
    return directory.withRoot(Files.move(directory.getRoot(), root));
  }

  private DiskRegistry openRegistry(DataDirectory... disks) throws Exception {
    return new DiskRegistry(primary, List.of(disks).stream().map(DataDirectory::getRoot).toList());
  }

  private void copyDirectory(String name) throws Exception {
    DirectoryOriginTest.copyDirectory("-a", parent.resolve(name), added.getRoot());
  }
}
