package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TemporaryDirectoryTest {
  /** Prints the path of a temporary file, and keeps it until standard input closes. */
  static final class OtherBuild {
    private OtherBuild() {}

    public static void main(String[] arguments) throws IOException {
      try (TemporaryDirectory directory = new TemporaryDirectory(Path.of(arguments[0]))) {
        System.out.println(Files.createFile(directory.allocatePath()));
        System.in.readAllBytes();
      }
    }
  }

  @TempDir Path parent;

  @Test
  void deletesFilesOfAnotherProcessOnlyAfterItIsKilled() throws Exception {
    Process process = startOtherBuild();
    try {
      Path file = Path.of(process.inputReader().readLine());
      new TemporaryDirectory(parent).close();
      assertThat(file).exists();
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(parent).isNotEmptyDirectory();

    new TemporaryDirectory(parent).close();
    assertThat(parent).isEmptyDirectory();
  }

  @Test
  @ExpectedToFail("The files stay until the next build with the same parent directory")
  void killedBuildLeavesNoFile() throws Exception {
    Process process = startOtherBuild();
    Path file;
    try {
      file = Path.of(process.inputReader().readLine());
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(file).doesNotExist();
  }

  @Test
  void keepsConcurrentBuildAndUnrelatedFiles() throws IOException {
    Path unrelated = Files.createDirectory(parent.resolve("flipstore-build-notes"));
    Path target = Files.createDirectory(parent.resolve("target"));
    Path linkedFile = Files.createFile(target.resolve("lock"));
    Files.createSymbolicLink(parent.resolve("flipstore-build-1"), target);

    try (TemporaryDirectory running = new TemporaryDirectory(parent)) {
      Path file = Files.createFile(running.allocatePath());
      new TemporaryDirectory(parent).close();
      assertThat(file).exists();
    }
    assertThat(unrelated).exists();
    assertThat(linkedFile).exists();
  }

  private Process startOtherBuild() throws IOException {
    return new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            OtherBuild.class.getName(),
            parent.toString())
        .start();
  }
}
