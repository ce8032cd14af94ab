package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;

import io.flipstore.promisecheck.history.History;
import java.nio.file.Files;
import java.nio.file.Path;

/** An ext4 file system in an image file. It needs root, loop devices, e2fsprogs and xfsprogs. */
public record LoopDisk(Path directory, Path image) {
  /** Links to the image of the frozen file system, in the scenario's working directory. */
  private static final String FROZEN_LINK = "frozen.image";

  /** A second mount of an image shares the loop device and the file system of the first. */
  private static final String THAW_SCRIPT =
      """
      cat || true
      [ -L "$1" ] || exit 0
      export PATH="$PATH:/usr/sbin:/sbin"
      unshare --mount sh -ec 'mount -o loop,X-mount.mkdir "$0" thawed; fsfreeze --unfreeze thawed' "$1"
      """;

  /**
   * Returns the process that must follow a scenario in a pipeline. It copies the scenario's output
   * to {@code logFile}, and at its end thaws the file system that a killed scenario left frozen. It
   * has its own session, so that it survives a signal to the process group.
   */
  public static ProcessBuilder createThawProcess(Path workingDirectory, Path logFile) {
    return new ProcessBuilder(
            "setsid", "--fork", "--wait", "sh", "-c", THAW_SCRIPT, "sh", FROZEN_LINK)
        .directory(workingDirectory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile());
  }

  /** Fails during a freeze, in which an access to a disk could block even after SIGKILL. */
  static void expectNoFreeze() {
    expectTrue(!Files.exists(Path.of(FROZEN_LINK)), "no access to a disk during a freeze");
  }

  public static LoopDisk mountImage(Path directory) {
    return mountImage(directory, Path.of(directory + ".image"));
  }

  /** The end of the scenario's mount namespace releases the file system and its device. */
  public static LoopDisk mountImage(Path directory, Path image) {
    Command.runProgram("mkfs.ext4", "-q", image.toString(), "256M");
    Command.runProgram("mount", "-o", "loop,X-mount.mkdir", image.toString(), directory.toString());
    return new LoopDisk(directory, image.toAbsolutePath());
  }

  /** Blocks all writes while {@code action} runs. */
  public void freezeDuring(Runnable action) {
    History.logStep("freeze " + directory.getFileName());
    String mountPoint = getMountPoint();
    Command.runProgram("ln", "-s", image.toString(), FROZEN_LINK);
    Command.runProgram("fsfreeze", "--freeze", mountPoint);
    try {
      action.run();
    } finally {
      Command.runProgram("fsfreeze", "--unfreeze", mountPoint);
      Command.runProgram("rm", FROZEN_LINK);
    }
  }

  /** Makes {@code open} fail with EIO, as after a fatal error of the file system. */
  public void shutDownFileSystem() {
    History.logStep("shut down " + directory.getFileName());
    Command.runProgram("xfs_io", "-x", "-c", "shutdown -f", getMountPoint());
  }

  /** Given any other directory, the commands would act on the file system that contains it. */
  private String getMountPoint() {
    String source =
        Command.runProgram("findmnt", "-n", "-o", "SOURCE", "--mountpoint", directory.toString());
    expectTrue(
        source.strip().matches("/dev/loop[0-9]+"),
        "a loop device at " + directory + ", got " + source);
    return directory.toString();
  }
}
