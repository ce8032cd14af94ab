package io.flipstore.promisecheck;

import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.promisecheck.cluster.Command;
import io.flipstore.promisecheck.cluster.LoopDisk;
import io.flipstore.promisecheck.cluster.Network;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** Runs the faults of real file systems. It is skipped without root or loop devices. */
@Execution(ExecutionMode.CONCURRENT)
class FileSystemFaultsTest {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("flipstore.project.directory")).normalize();

  private static final String LOOP_DEVICE_PROBE =
      """
      mkfs.ext4 -q "$1/image" 16M
      mount -o loop,X-mount.mkdir "$1/image" "$1/mount"
      fsfreeze --freeze "$1/mount"
      fsfreeze --unfreeze "$1/mount"
      """;

  /** Freezes a file system in the working directory, and blocks in a write to it. */
  static final class BlockedScenario {
    public static void main(String[] arguments) {
      LoopDisk disk = LoopDisk.mountImage(Path.of("disk").toAbsolutePath());
      disk.freezeDuring(() -> {
        Command writer = new Command(List.of("touch", "disk/file"));
        System.out.println("blocked");
        writer.expectSuccess();
      });
    }
  }

  @BeforeAll
  static void assumeLoopDevices(@TempDir Path directory) {
    Optional<String> missingSupport = Network.findMissingSupport();
    assumeTrue(missingSupport.isEmpty(), missingSupport::get);
    Command probe = startIsolatedScript(LOOP_DEVICE_PROBE, directory);
    assumeTrue(probe.isSuccessful(), probe::getAllOutput);
  }

  @Test
  @ResourceLock(value = ScenariosTest.CORES, mode = ResourceAccessMode.READ)
  void killedScenarioLeavesNoFrozenFileSystem(@TempDir Path directory) throws Exception {
    List<String> commandLine = Network.getIsolationPrefix();
    commandLine.addAll(
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path"),
            BlockedScenario.class.getName()));
    Path logFile = Files.createFile(directory.resolve("scenario.log"));
    List<Process> pipeline =
        ProcessBuilder.startPipeline(
            List.of(
                new ProcessBuilder(commandLine)
                    .directory(directory.toFile())
                    .redirectErrorStream(true),
                LoopDisk.createThawProcess(directory, logFile)));
    try {
      waitUntil(
          "the scenario blocks",
          () -> Command.runProgram("cat", logFile.toString()).contains("blocked"));
    } finally {
      pipeline.getFirst().destroyForcibly();
    }

    assertThat(pipeline.getLast().waitFor()).as(Files.readString(logFile)).isZero();
    // A frozen file system keeps its device even when it is not mounted.
    waitUntil(
        "the loop device is released",
        () ->
            startIsolatedScript("losetup --associated \"$1/disk.image\"", directory)
                .getAllOutput()
                .isBlank());
  }

  @Test
  @ResourceLock(value = ScenariosTest.CORES, mode = ResourceAccessMode.READ)
  void swapsFinishWhileFileSystemFails(@TempDir Path directory) throws Exception {
    List<String> commandLine =
        new ArrayList<>(
            List.of(
                PROJECT_DIRECTORY.resolve("bin/promise-check").toString(),
                "--installation="
                    + PROJECT_DIRECTORY.resolve("tools/distribution/target/flipstore"),
                "freeze-file-system",
                "freeze-data-directory",
                "hang-block-device"));
    if (startIsolatedScript("command -v xfs_io", directory).isSuccessful()) {
      commandLine.add("shut-down-file-system");
    }

    Process process = new ProcessBuilder(commandLine).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    System.out.print(output);
    assertThat(process.waitFor()).as("%s", output).isZero();
  }

  /** The end of the script's mount namespace releases what it has mounted. */
  private static Command startIsolatedScript(String script, Path directory) {
    List<String> commandLine = new ArrayList<>(Network.getIsolationPrefix());
    commandLine.addAll(List.of("sh", "-ec", script, "sh", directory.toString()));
    return new Command(commandLine);
  }
}
