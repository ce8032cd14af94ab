package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;

import io.flipstore.promisecheck.history.History;
import java.nio.file.Path;

/** An ext4 file system in an image file. It needs root, loop devices, e2fsprogs and xfsprogs. */
public record LoopDisk(Path directory) {
  public static LoopDisk mountImage(Path directory) {
    return mountImage(directory, Path.of(directory + ".image"));
  }

  /** The end of the scenario's mount namespace releases the file system and its device. */
  public static LoopDisk mountImage(Path directory, Path image) {
    Command.runProgram("mkfs.ext4", "-q", image.toString(), "256M");
    Command.runProgram("mount", "-o", "loop,X-mount.mkdir", image.toString(), directory.toString());
    return new LoopDisk(directory);
  }

  /** Blocks all writes while {@code action} runs. */
  public void freezeDuring(Runnable action) {
    History.logStep("freeze " + directory.getFileName());
    Command.runProgram("fsfreeze", "--freeze", getMountPoint());
    try {
      action.run();
    } finally {
      Command.runProgram("fsfreeze", "--unfreeze", getMountPoint());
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
