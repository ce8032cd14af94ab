package io.flipstore.server.transfer;

import io.flipstore.server.storage.RateLimiter;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Deletes one file by truncating it in steps. Unlinking a large file at once frees all its blocks
 * in one journal commit and one burst of discard requests, which delays reads.
 */
final class FileDeletion extends Transfer {
  private static final long STEP_BYTES = 2 << 20;

  /**
   * Freeing a byte is charged to the budget as this fraction of writing one. With online discard it
   * occupies the disk for about that long. See journal/swap-tail-latency.md.
   */
  private static final long COST_DIVISOR = 2;

  private final Path path;
  private final RateLimiter budget;
  private volatile long remainingBytes;

  FileDeletion(Path path, long sizeBytes, RateLimiter budget) {
    this.path = path;
    this.budget = budget;
    remainingBytes = sizeBytes;
  }

  long getRemainingBytes() {
    return remainingBytes;
  }

  boolean isComplete() {
    return Files.notExists(path, LinkOption.NOFOLLOW_LINKS);
  }

  @Override
  void runAttempt() throws IOException {
    if (!isTruncatable() || truncateFile()) {
      Files.deleteIfExists(path);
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
        budget.acquireBytes(stepBytes / COST_DIVISOR);
        sizeBytes -= stepBytes;
        channel.truncate(sizeBytes);
        remainingBytes = sizeBytes;
        if (stepBytes == STEP_BYTES) {
          // Otherwise one later journal commit would free the blocks of many steps.
          channel.force(true);
        }
      }
      return sizeBytes == 0;
    }
  }
}
