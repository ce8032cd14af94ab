package io.flipstore.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.integration.support.CommandResult;
import io.flipstore.integration.support.Commands;
import io.flipstore.localcluster.Installation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher in a directory into which two releases were unpacked. */
class MixedInstallationTest {
  @TempDir Path directory;

  @Test
  void refusesJarsOfTwoReleases() throws Exception {
    Path source = Installation.getCurrent().home();
    Path home = Files.createDirectory(directory.resolve("opt flipstore"));
    Commands.runProgram("cp", "-R", source.resolve("bin"), source.resolve("libexec"), home)
        .assertSuccess();
    Path libraryDirectory = Files.createDirectory(home.resolve("lib"));
    try (Stream<Path> files = Files.list(source.resolve("lib"))) {
      for (Path file : files.toList()) {
        Files.createSymbolicLink(libraryDirectory.resolve(file.getFileName()), file);
      }
    }
    Path launcher = home.resolve("bin/flipstore");
    Commands.runProgram(launcher, "--version").assertSuccess();

    Files.createFile(libraryDirectory.resolve("flipstore-cli-0.3.0.jar"));

    CommandResult result = Commands.runProgram(launcher, "--version").assertExitCode(1);
    assertThat(result.stderr()).contains("flipstore-cli-0.3.0.jar", "empty directory");
  }
}
