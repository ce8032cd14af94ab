package io.flipstore.promisecheck;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.promisecheck.cluster.Network;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Runs {@code bin/promise-check} on the installation of this build. */
@Execution(ExecutionMode.CONCURRENT)
class ScenariosTest {
  /**
   * If CI enables parallel tests, runs of a few scenarios share the cores, and the set does not.
   */
  static final String CORES = "cores";

  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("flipstore.project.directory")).normalize();

  @BeforeEach
  void requireNamespaces() {
    Optional<String> missingSupport = Network.findMissingSupport();
    assumeTrue(
        missingSupport.isEmpty() || System.getenv("FLIPSTORE_REQUIRE_TEST_TOOLS") != null,
        missingSupport::get);
  }

  @Test
  @ResourceLock(CORES)
  void keepsPromises() throws Exception {
    String setName = System.getProperty("flipstore.test.promise.set", "quick");
    List<String> names =
        Files.readAllLines(
            PROJECT_DIRECTORY.resolve("testing/promise-check/" + setName + "-scenarios.txt"));

    assertThat(runPromiseCheck(0, names))
        .contains("\n" + names.size() + " passed, 0 failed, 0 skipped");
  }

  @Test
  @ResourceLock(value = CORES, mode = ResourceAccessMode.READ)
  void opensStateOfEachRelease() throws Exception {
    runPromiseCheck(0, List.of("upgrade-from-fixture"));
  }

  @Test
  @ResourceLock(value = CORES, mode = ResourceAccessMode.READ)
  void detectsPlantedViolationOfEachPromise() throws Exception {
    assertThat(runPromiseCheck(1, List.of("plant-")))
        .contains(
            "P1_PUBLISHED_CONTENT",
            "P1_MATCHING_CHAIN",
            "P2_SESSION_ORDER",
            "P3_DEADLINE",
            "P4_AVAILABILITY")
        .doesNotContain("PlantedViolations.java");
  }

  private static String runPromiseCheck(int expectedExitCode, List<String> names) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                PROJECT_DIRECTORY.resolve("bin/promise-check").toString(),
                "--installation="
                    + PROJECT_DIRECTORY.resolve("tools/distribution/target/flipstore")));
    command.addAll(names);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    System.out.print(output);
    assertThat(process.waitFor()).as("%s", output).isEqualTo(expectedExitCode);
    return output;
  }
}
