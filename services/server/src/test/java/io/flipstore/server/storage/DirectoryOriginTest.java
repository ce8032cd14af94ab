package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copies of a data directory are detected, and which original their marker names. */
class DirectoryOriginTest {
  @TempDir Path parent;
  private Path original;
  private Path copy;

  @BeforeEach
  void createOriginal() throws IOException {
    original = parent.resolve("original");
    copy = parent.resolve("copy");
    openDirectory(original);
  }

  @Test
  void markerNamesPathOfOriginalAtItsLastStart() throws Exception {
    Path renamed = Files.move(original, parent.resolve("renamed"));
    assertThat(openDirectory(renamed).getMarkers().findProblem()).isNull();

    copyDirectory("-R", renamed, copy);

    assertThat(openDirectory(copy).getMarkers().findProblem())
        .contains(copy + " was copied from " + renamed + " at ");
  }

  @Test
  void markerExcludesCopyThatHasPathOfOriginal() throws Exception {
    copyDirectory("-R", Files.move(original, parent.resolve("unmounted")), original);

    assertThat(openDirectory(original).getMarkers().findProblem())
        .contains("previous disk or host", "Keep " + original + " and the server's other disks");
  }

  @ParameterizedTest
  @CsvSource({"0.3.0, -a", "0.3.0, -R", "0.2.0, -a"})
  void copyOfDirectoryOfEarlierReleaseIsMarked(String release, String option) throws Exception {
    runEarlierRelease(release, original);

    copyDirectory(option, original, copy);

    DataDirectory opened = openDirectory(copy);
    assertThat(opened.getMarkers().hasMarkerForAllBuilds()).isTrue();
    assertThat(opened.getCopyIds()).hasSize(1);
  }

  @Test
  void copyOfDirectoryOfRelease020WithNewTimesIsMarked() throws Exception {
    runEarlierRelease("0.2.0", original);
    // A host that suspends cp between two mkdir calls produces the times of a server's start.
    Path target;
    do {
      target = Files.createTempDirectory(parent, "copy").resolve("data");
      copyDirectory("-R", original, target);
    } while (BirthTimes.readMillis(target.resolve("tables/t"))
            - BirthTimes.readMillis(target.resolve("tables"))
        >= DirectoryOrigin.MIN_STARTUP_MILLIS);

    DataDirectory opened = openDirectory(target);
    assertThat(opened.getMarkers().hasMarkerForAllBuilds()).isTrue();
    assertThat(opened.getCopyIds()).hasSize(1);
  }

  @Test
  void changeOfPermissionsBeforeAnUpgradeAddsNoMarker() throws Exception {
    runEarlierRelease("0.2.0", original);
    Process process = new ProcessBuilder("chmod", "-R", "go=", original.toString()).start();
    assertThat(process.waitFor()).isZero();

    assertThat(openDirectory(original).getMarkers().findProblem()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.2.0"})
  void upgradeInPlaceAddsNoMarkerEvenToAnOldCopy(String release) throws Exception {
    runEarlierRelease(release, original);
    copyDirectory("-a", original, copy);
    runEarlierRelease(release, copy);

    for (Path root : List.of(original, copy)) {
      DataDirectory opened = openDirectory(root);
      assertThat(opened.getMarkers().findProblem()).isNull();
      assertThat(opened.getCopyIds()).isEmpty();
    }
  }

  /** The leader makes purges wait for a copy whose id the next directory does not report. */
  @Test
  void returnFromCopyToOriginalIsDetectable() throws Exception {
    copyDirectory("-R", original, copy);

    assertThat(openDirectory(copy).getCopyIds()).hasSize(1);
    assertThat(openDirectory(original).getCopyIds()).isEmpty();
  }

  @Test
  void copyIdsSurviveRestartRenameAndFurtherCopy() throws Exception {
    copyDirectory("-R", original, copy);
    List<Long> copyIds = openDirectory(copy).getCopyIds();
    Path renamed = Files.move(copy, parent.resolve("renamed"));
    assertThat(openDirectory(renamed).getCopyIds()).isEqualTo(copyIds);
    assertThat(openDirectory(renamed).getCopyIds()).isEqualTo(copyIds);

    copyDirectory("-a", renamed, copy);

    assertThat(openDirectory(copy).getCopyIds())
        .hasSize(2)
        .startsWith(copyIds.getFirst())
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-aT", "-RT"})
  void copyOverTheFilesOfAnOlderDirectoryIsMarked(String option) throws Exception {
    copyDirectory("-a", original, copy);
    openDirectory(copy);
    deleteMarkers(copy);

    copyDirectory(option, copy, original);

    assertThat(openDirectory(original).getMarkers().findProblem())
        .contains(original + " was copied from " + copy);
    deleteMarkers(original);
    assertThat(openDirectory(original).getMarkers().hasMarkerForAllBuilds()).isFalse();
  }

  @Test
  void copyOverAnOlderDirectoryIsMarkedIfItsSourceHasEqualTimes() throws Exception {
    copyDirectory("-R", original, copy);
    Files.setLastModifiedTime(
        DataDirectory.getIdentityFile(copy),
        FileTime.fromMillis(DirectoryOrigin.readBirthMillis(copy)));
    openDirectory(copy);
    deleteMarkers(copy);

    copyDirectory("-aT", copy, original);

    assertThat(openDirectory(original).getMarkers().hasMarkerForAllBuilds()).isTrue();
  }

  @Test
  void modificationTimeOfTheIdentityAddsNoMarker() throws Exception {
    Files.setLastModifiedTime(
        DataDirectory.getIdentityFile(original), FileTime.from(Instant.now().plusSeconds(60)));

    assertThat(openDirectory(original).getMarkers().findProblem()).isNull();
  }

  private static void deleteMarkers(Path root) throws IOException {
    for (Path marker : DataDirectory.listEntries(root.resolve("unerased"))) {
      Files.delete(marker);
    }
  }

  /** Leaves the files of a server of {@code release} that has downloaded a build. */
  private static void runEarlierRelease(String release, Path root) throws Exception {
    Files.deleteIfExists(root.resolve("origin.json"));
    // The server starts, and gets its routing.
    Thread.sleep(2 * DirectoryOrigin.MIN_STARTUP_MILLIS);
    Files.createTempDirectory(Files.createDirectories(root.resolve("tables/t")), "build");
    if (release.equals("0.3.0")) {
      Files.write(root.resolve("write-probe"), new byte[1]);
      // This is the interval between probes.
      Thread.sleep(1_000);
      Files.write(root.resolve("write-probe"), new byte[1]);
    }
  }

  private static DataDirectory openDirectory(Path root) throws IOException {
    DataDirectory directory = new DataDirectory(root, "cluster", "server");
    directory.initializeDirectory();
    return directory;
  }

  static void copyDirectory(String option, Path source, Path target) throws Exception {
    // File times have the resolution of the kernel's tick.
    Thread.sleep(50);
    Process process =
        new ProcessBuilder("cp", option, source.toString(), target.toString()).start();
    assertThat(process.waitFor()).isZero();
  }
}
