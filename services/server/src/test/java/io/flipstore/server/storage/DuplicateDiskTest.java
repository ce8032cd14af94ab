package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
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

  private DiskRegistry openRegistry(DataDirectory... disks) throws Exception {
    return new DiskRegistry(primary, List.of(disks).stream().map(DataDirectory::getRoot).toList());
  }

  private void copyDirectory(String name) throws Exception {
    DirectoryOriginTest.copyDirectory("-a", parent.resolve(name), added.getRoot());
  }
}
