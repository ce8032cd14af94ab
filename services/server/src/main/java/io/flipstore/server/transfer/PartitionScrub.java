package io.flipstore.server.transfer;

import io.flipstore.server.storage.PacedDisk;
import io.flipstore.server.storage.RateLimiter;
import io.flipstore.storage.PartitionInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/** Rereads one file and compares it with the manifest. An attempt fails if the file is damaged. */
final class PartitionScrub extends Transfer {
  private final CRC32C checksum = new CRC32C();
  private final Path path;
  private final PartitionInfo expected;
  private final RateLimiter scrubLimiter;
  private final TransferContext context;
  private long offset;
  private boolean isComplete;

  PartitionScrub(
      Path path, PartitionInfo expected, RateLimiter scrubLimiter, TransferContext context) {
    this.path = path;
    this.expected = expected;
    this.scrubLimiter = scrubLimiter;
    this.context = context;
  }

  boolean isComplete() {
    return isComplete;
  }

  @Override
  void runAttempt() throws IOException {
    try (PacedDisk.PacedFile input = context.disk().openFile(path, StandardOpenOption.READ)) {
      while (!isPauseRequested() && !isComplete) {
        ByteBuffer chunk = input.readChunk(offset);
        int byteCount = chunk.remaining();
        checksum.update(chunk);
        offset += byteCount;
        isComplete = byteCount == 0;
        context.statistics().scrubbedBytes.add(byteCount);
        scrubLimiter.acquireBytes(byteCount);
      }
    }
    if (isComplete
        && (offset != expected.sizeBytes() || (int) checksum.getValue() != expected.crc32c())) {
      throw new IOException(
          "scrub read %d bytes with checksum %08x, expected %d bytes with checksum %08x"
              .formatted(offset, checksum.getValue(), expected.sizeBytes(), expected.crc32c()));
    }
  }
}
