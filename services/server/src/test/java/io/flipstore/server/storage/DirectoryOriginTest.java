package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail("Release 0.3.0 writes no origin.json, so there is no birth time to compare with")
  void copyOfDirectoryOfEarlierReleaseIsMarked() throws Exception {
    Files.delete(original.resolve("origin.json"));

    copyDirectory("-a", original, copy);

    assertThat(openDirectory(copy).getMarkers().hasMarkerForAllBuilds()).isTrue();
  }

  /** A purge waits for the copy if the server reports a marker or another disk id. */
  @Test
  @ExpectedToFail("The marker is only in the copy, and both directories have the same disk id")
  void returnFromCopyToOriginalIsDetectable() throws Exception {
    copyDirectory("-R", original, copy);
    long copyDiskId = openDirectory(copy).initializeDirectory();

    DataDirectory reopened = openDirectory(original);

    assertThat(reopened)
        .satisfiesAnyOf(
            directory -> assertThat(directory.getMarkers().hasMarkerForAllBuilds()).isTrue(),
            directory -> assertThat(directory.findDiskId()).isNotEqualTo(copyDiskId));
  }

  private static DataDirectory openDirectory(Path root) throws IOException {
    DataDirectory directory = new DataDirectory(root, "cluster", "server");
    directory.initializeDirectory();
    return directory;
  }

  private static void copyDirectory(String option, Path source, Path target) throws Exception {
    // File times have the resolution of the kernel's tick.
    Thread.sleep(50);
    Process process =
        new ProcessBuilder("cp", option, source.toString(), target.toString()).start();
    assertThat(process.waitFor()).isZero();
  }
}
