package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.format.CorruptFileException;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.PacedFile;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.transfer.VolumeScan.FoundFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that is out of service after an I/O error, which proves nothing about its content. An
 * attempt repeats the failed read and opens the file again.
 *
 * <p>It is kept until a reread succeeds or a replacement is complete. If the replacement needs its
 * space, it is deleted first, after eight failed rereads and after a source's copy has been
 * verified.
 */
final class UnreadableFile extends Transfer {
  /** The retry delays between this many attempts add up to 6 s, which outlasts a brief fault. */
  private static final int PERSISTENT_FAILURE_COUNT = 8;

  final Volume volume;
  final FileKey key;
  final Path path;
  final long sizeBytes;
  private final OpenPartition.Range failedRange;
  private @Nullable FoundFile result;
  private final PartitionOpener opener;
  private volatile @Nullable SourceCheck sourceCheck;
  private int failureCount;
  private boolean isEvictable;

  UnreadableFile(
      Volume volume,
      FileKey key,
      Path path,
      long sizeBytes,
      OpenPartition.Range failedRange,
      PartitionOpener opener) {
    this.volume = volume;
    this.key = key;
    this.path = path;
    this.sizeBytes = sizeBytes;
    this.failedRange = failedRange;
    this.opener = opener;
  }

  /** After a successful attempt, returns the open file, or null if it does not exist. */
  @Nullable FoundFile getResult() {
    return result;
  }

  /** Notes that the replacement needs this file's space. Only the first {@code check} is used. */
  void requestEviction(SourceCheck check) {
    if (sourceCheck == null) {
      sourceCheck = check;
    }
  }

  /**
   * After a failed attempt, returns whether the failure is persistent, the replacement needs this
   * file's space, and a source has an intact copy.
   */
  boolean isEvictable() {
    return isEvictable;
  }

  /** Each read of a bad sector can occupy the disk for seconds. */
  @Override
  long getMaxRetryDelayNanos() {
    return SECONDS.toNanos(60);
  }

  @Override
  void runAttempt() throws IOException {
    isEvictable = false;
    try {
      rereadFile();
    } catch (CorruptFileException e) {
      throw e;
    } catch (IOException e) {
      SourceCheck check = sourceCheck;
      if (++failureCount >= PERSISTENT_FAILURE_COUNT && check != null) {
        isEvictable = check.verifySource(this::isPauseRequested);
      }
      throw e;
    }
  }

  private void rereadFile() throws IOException {
    try {
      repeatFailedRead();
      FoundFile found = VolumeScan.loadFile(volume, opener, key.build(), path);
      if (found.damage() != null) {
        throw found.damage();
      }
      result = found;
    } catch (NoSuchFileException e) {
      volume.verifyIdentity();
    }
  }

  private void repeatFailedRead() throws IOException {
    if (failedRange.length() == 0) {
      return;
    }
    try (PacedFile input = volume.openForReading(path)) {
      long endOffset = Math.min(input.getSizeBytes(), failedRange.offset() + failedRange.length());
      for (long offset = failedRange.offset(); offset < endOffset; ) {
        int byteCount = input.readChunk(offset).remaining();
        if (byteCount == 0) {
          return;
        }
        offset += byteCount;
      }
    }
  }
}
