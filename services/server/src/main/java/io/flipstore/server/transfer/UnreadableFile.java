package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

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
 */
final class UnreadableFile extends Transfer {
  final Volume volume;
  final FileKey key;
  final Path path;
  final long sizeBytes;
  private final OpenPartition.Range failedRange;
  private @Nullable FoundFile result;
  private final PartitionOpener opener;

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

  /** Each read of a bad sector can occupy the disk for seconds. */
  @Override
  long getMaxRetryDelayNanos() {
    return SECONDS.toNanos(60);
  }

  @Override
  void runAttempt() throws IOException {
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
