package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.runtime.Configuration;
import io.flipstore.server.config.ServerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of the directories and file systems beneath open volumes. */
class VolumesTest {
  private static final int FILE_SYSTEM_BYTES = 8 << 20;

  @TempDir Path parent;
  private final List<Path> mountPoints = new ArrayList<>();
  private DataDirectory primary;

  @AfterEach
  void unmountFileSystems() throws Exception {
    for (Path mountPoint : mountPoints.reversed()) {
      assertThat(runProgram("umount", "--lazy", mountPoint.toString())).isZero();
    }
  }

  @Test
  void diskThatIsReplacedByItsCopyIsMarkedAndLoadedAgain() throws Exception {
    Path link = createLink();
    try (Volumes volumes = openVolumes(parent.resolve("data"), link)) {
      Volume volume = volumes.getAll().getLast();

      redirectToCopy(link, volume);

      waitUntil(volume::needsLoad);
      volume.verifyIdentity();
      assertThat(primary.getMarkers().findProblem()).contains(link + " was copied");
    }
  }

  @Test
  void diskThatIsReplacedByAnIncompleteCopyIsMarked() throws Exception {
    Path link = createLink();
    try (Volumes volumes = openVolumes(parent.resolve("data"), link)) {
      Path copy = Files.createDirectory(parent.resolve("copy"));
      DirectoryOriginTest.copyDirectory("-a", DataDirectory.getIdentityFile(link), copy);

      redirectLink(link, copy);

      waitUntil(volumes.getAll().getLast()::needsLoad);
      assertThat(primary.getMarkers().hasMarkerForAllBuilds()).isTrue();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only a disk that was available since the start is compared with its replacement",
      withExceptions = AssertionError.class)
  void incompleteCopyOntoADiskThatWasEmptyAtTheStartIsMarked() throws Exception {
    Path link = createLink();
    openVolumes(parent.resolve("data"), link).close();
    Path copy = Files.createDirectory(parent.resolve("copy"));
    DirectoryOriginTest.copyDirectory("-a", DataDirectory.getIdentityFile(link), copy);
    redirectLink(link, Files.createDirectory(parent.resolve("empty")));

    try (Volumes volumes = createVolumes(parent.resolve("data"), link)) {
      Volume volume = volumes.getAll().getLast();
      waitUntil(() -> volume.getState() == DiskState.UNAVAILABLE);

      redirectLink(link, copy);

      waitUntil(volume::needsLoad);
      assertThat(primary.getMarkers().hasMarkerForAllBuilds()).isTrue();
    }
  }

  @Test
  void dataDirectoryThatIsReplacedByItsCopyIsRefusedUntilItReturns() throws Exception {
    Path link = createLink();
    try (Volumes volumes = openVolumes(link, parent.resolve("disk"))) {
      Volume volume = volumes.getPrimary();

      redirectToCopy(link, volume);

      assertThatIOException().isThrownBy(volume::verifyIdentity).withMessageContaining("copy");
      waitUntil(() -> !volume.getState().isInService());
      redirectLink(link, parent.resolve("original"));
      waitUntil(volume::needsLoad);
    }
  }

  @Test
  void bindMountsOfOneFileSystemCountItsSpaceOnce() throws Exception {
    Path source = mountFileSystem("source", "-t", "tmpfs", "-osize=" + FILE_SYSTEM_BYTES, "tmpfs");
    Path first =
        mountFileSystem("first", "--bind", Files.createDirectory(source.resolve("a")).toString());
    Path second =
        mountFileSystem("second", "--bind", Files.createDirectory(source.resolve("b")).toString());

    try (Volumes volumes = openVolumes(parent.resolve("data"), first, second)) {
      assertThat(volumes.getFreeBytes(0)).isBetween(1L, (long) FILE_SYSTEM_BYTES);
    }
  }

  @Test
  void fullDataDirectoryIsReportedAndLeavesSpaceForRepairs() throws Exception {
    Path system = mountFileSystem("system", "-t", "tmpfs", "-osize=" + FILE_SYSTEM_BYTES, "tmpfs");
    Path filler = system.resolve("filler");
    Inventory inventory = new Inventory(Map.of(), 0, Map.of(), false);

    try (Volumes volumes = openVolumes(system.resolve("data"), parent.resolve("disk"))) {
      assertThatIOException().isThrownBy(() -> Files.write(filler, new byte[FILE_SYSTEM_BYTES]));
      assertThat(volumes.getFreeBytes(0)).isPositive();
      assertThat(volumes.createReports(inventory).getFirst().problem()).contains("is full");

      Files.delete(filler);
      assertThat(volumes.createReports(inventory).getFirst().problem()).isNull();
    }
  }

  private Volumes createVolumes(Path dataDirectory, Path... disks) throws IOException {
    primary = new DataDirectory(dataDirectory, "cluster", "server");
    primary.initializeDirectory();
    ServerSettings settings =
        Configuration.createEmpty()
            .withOverrides(List.of("server.disks=" + List.of(disks)))
            .getSection(ServerSettings.SECTION, ServerSettings.DEFAULTS);
    return new Volumes(primary, settings);
  }

  /** Returns healthy volumes. */
  private Volumes openVolumes(Path dataDirectory, Path... disks) throws IOException {
    Volumes volumes = createVolumes(dataDirectory, disks);
    for (Volume volume : volumes.getAll()) {
      waitUntil(volume::needsLoad);
      volume.getHealth().recordLoad(null);
    }
    return volumes;
  }

  private Path createLink() throws IOException {
    return Files.createSymbolicLink(
        parent.resolve("link"), Files.createDirectory(parent.resolve("original")));
  }

  private void redirectToCopy(Path link, Volume volume) throws Exception {
    // The first write probe must not create its file during the copy.
    waitUntil(() -> Files.exists(volume.getDirectory().getWriteProbeFile()));
    DirectoryOriginTest.copyDirectory("-a", parent.resolve("original"), parent.resolve("copy"));
    redirectLink(link, parent.resolve("copy"));
  }

  private void redirectLink(Path link, Path target) throws IOException {
    Files.move(
        Files.createSymbolicLink(parent.resolve("temporary"), target),
        link,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private Path mountFileSystem(String name, String... arguments) throws Exception {
    Path mountPoint = Files.createDirectory(parent.resolve(name));
    List<String> command = new ArrayList<>(List.of("mount"));
    command.addAll(List.of(arguments));
    command.add(mountPoint.toString());
    assumeTrue(runProgram(command.toArray(String[]::new)) == 0, "Mounting requires root");
    mountPoints.add(mountPoint);
    return mountPoint;
  }

  private static int runProgram(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(60)).until(condition);
  }
}
