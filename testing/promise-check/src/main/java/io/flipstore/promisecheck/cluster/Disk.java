package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.promisecheck.history.History;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The data directory of a node, or one of the further disks of a server. */
public record Disk(Path directory) {
  /** Is smaller than a block of a partition file, so that every block is damaged. */
  private static final int DAMAGE_INTERVAL_BYTES = 1024;

  /** Returns the files whose path contains a match of the shell pattern. */
  public List<Path> findFiles(String pattern) {
    LoopDisk.expectNoFreeze();
    // The exit code is ignored: find reports files that the node deletes during the search.
    return new Command(
            List.of(
                "find", directory.toString(), "-type", "f", "-path", "*/disks/*" + pattern + "*"))
        .getOutput()
        .lines()
        .sorted()
        .map(Path::of)
        .toList();
  }

  /** Overwrites bytes throughout each matching file, and keeps its size. */
  public void damageFiles(String pattern) {
    for (Path file : selectFiles("damage", pattern)) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        byte[] damage = "damaged!".getBytes(UTF_8);
        for (long offset = 0;
            offset + damage.length <= channel.size();
            offset += DAMAGE_INTERVAL_BYTES) {
          channel.write(ByteBuffer.wrap(damage), offset);
        }
      } catch (NoSuchFileException e) {
        History.logStep("the node has deleted " + file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public void deleteFiles(String pattern) {
    selectFiles("delete", pattern).forEach(file -> Command.runProgram("rm", file.toString()));
  }

  /** Makes every operation on a path of this disk fail, until {@link #attachDirectory}. */
  public void detachDirectory() {
    History.logStep("detach " + directory.getFileName());
    Command.runProgram("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", directory.toString());
  }

  /** Hides the directory's files behind an empty, writable one, until {@link #attachDirectory}. */
  public void mountEmptyFileSystem(long sizeBytes) {
    History.logStep("mount an empty file system at " + directory.getFileName());
    Command.runProgram(
        "mount",
        "-t",
        "tmpfs",
        "-o",
        "X-mount.mkdir,size=" + sizeBytes,
        "tmpfs",
        directory.toString());
  }

  public void allocateSpace(long sizeBytes) {
    Command.runProgram(
        "fallocate", "--length=" + sizeBytes, directory.resolve("padding").toString());
  }

  public void attachDirectory() {
    History.logStep("attach " + directory.getFileName());
    Command.runProgram("umount", "--lazy", directory.toString());
  }

  private List<Path> selectFiles(String verb, String pattern) {
    List<Path> files = findFiles(pattern);
    expectTrue(!files.isEmpty(), "files that match " + pattern + " in " + directory);
    History.logStep("%s %d files of %s".formatted(verb, files.size(), directory.getFileName()));
    return files;
  }

  void eraseFiles() {
    Command.runProgram("rm", "-rf", directory.toString());
  }

  void saveBackup() {
    Command.runProgram("cp", "-aT", directory.toString(), directory + ".backup");
  }

  void restoreBackup() {
    eraseFiles();
    Command.runProgram("cp", "-aT", directory + ".backup", directory.toString());
  }
}
