package io.flipstore.server.transfer;

import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Future;
import org.slf4j.LoggerFactory;

/**
 * Deletes one file by truncating it in steps. Unlinking a large file at once frees all its blocks
 * in one journal commit and one burst of discard requests, which delays reads.
 */
final class FileDeletion extends Transfer {
  private static final long STEP_BYTES = 512 << 10;
  private static final long SYNC_BYTES = 2 << 20;

  /**
   * Freeing a byte is charged to the budget as this fraction of writing one. With online discard it
   * occupies the disk for about that long. See journal/swap-tail-latency.md.
   */
  private static final long COST_DIVISOR = 2;

  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(FileDeletion.class));

  final Volume volume;

  private final BuildKey build;
  private final Path path;
  private final Future<?> rename;
  private volatile long remainingBytes;
  private boolean isComplete;

  /** Deletes a file that has a temporary name. */
  FileDeletion(Volume volume, BuildKey build, Path path, long sizeBytes) {
    this(volume, build, path, path, sizeBytes);
  }

  /** Renames the file at once, so that a restart does not find it half truncated. */
  FileDeletion(Volume volume, FileKey file, Path originalPath, long sizeBytes) {
    this(
        volume,
        file.build(),
        originalPath,
        volume.getDirectory().createTemporaryPath(file, "deleted"),
        sizeBytes);
  }

  private FileDeletion(
      Volume volume, BuildKey build, Path originalPath, Path path, long sizeBytes) {
    this.build = build;
    this.volume = volume;
    this.path = path;
    remainingBytes = sizeBytes;
    rename =
        volume.submitChange(() -> {
          try {
            Files.move(originalPath, path, StandardCopyOption.ATOMIC_MOVE);
          } catch (NoSuchFileException e) {
            // There is nothing to delete.
          } catch (IOException e) {
            // A download replaces the file, or it is deleted with its directory.
            ERRORS.warn("Cannot rename a file for deletion", e);
          }
        });
  }

  long getRemainingBytes() {
    return remainingBytes;
  }

  boolean isComplete() {
    return isComplete;
  }

  @Override
  void runAttempt() throws IOException {
    Volume.awaitOperation(rename);
    if (!isTruncatable() || truncateFile()) {
      volume.getDirectory().deleteFile(build, path);
      isComplete = true;
    }
  }

  /** Truncating through a link would destroy another name's data, such as a backup's. */
  private boolean isTruncatable() throws IOException {
    return Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
        && Files.isWritable(path)
        && (int) Files.getAttribute(path, "unix:nlink") == 1;
  }

  /** Returns false if it was paused. */
  private boolean truncateFile() throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      long sizeBytes = channel.size();
      while (sizeBytes > 0 && !isPauseRequested()) {
        long stepBytes = Math.min(sizeBytes, STEP_BYTES);
        sizeBytes -= stepBytes;
        long nextSizeBytes = sizeBytes;
        volume
            .getPacer()
            .runOperation(
                stepBytes / COST_DIVISOR,
                () -> {
                  channel.truncate(nextSizeBytes);
                  if (stepBytes == STEP_BYTES && nextSizeBytes % SYNC_BYTES < STEP_BYTES) {
                    // Otherwise one later journal commit would free the blocks of many steps.
                    channel.force(true);
                  }
                });
        remainingBytes = sizeBytes;
      }
      return sizeBytes == 0;
    }
  }
}
