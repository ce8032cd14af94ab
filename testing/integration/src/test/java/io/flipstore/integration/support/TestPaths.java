package io.flipstore.integration.support;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Locates the files and programs that tests use. */
public final class TestPaths {
  public static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("flipstore.project.directory")).normalize();
  public static final Path OUTPUT_DIRECTORY =
      PROJECT_DIRECTORY.resolve("testing/integration/target");

  private TestPaths() {}

  /**
   * Returns a sample file. The samples are not in the repository; without them the test is skipped.
   */
  public static Path requireSample(String relativePath) {
    Path file =
        Path.of(System.getProperty("flipstore.samples.directory"), relativePath).normalize();
    assumeTrue(Files.exists(file), file + " does not exist");
    return file;
  }

  public static Optional<Path> findProgram(String name) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  /** Returns a program on PATH. Without it the test is skipped, except in CI, where it fails. */
  public static Path requireProgram(String name) {
    Optional<Path> program = findProgram(name);
    String message = name + " is not installed";
    assumeTrue(
        program.isPresent() || System.getenv("FLIPSTORE_REQUIRE_TEST_TOOLS") != null, message);
    return program.orElseThrow(() -> new AssertionError(message));
  }
}
