package io.flipstore.server.transfer;

import io.flipstore.format.FileVerifier;
import io.flipstore.format.PartitionInfo;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.pacing.DiskPacer;
import io.flipstore.server.storage.PacedFile;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * Rereads one file and compares it with the manifest. An attempt fails if the file is damaged.
 * Success sets the file's modification time, from which a restarted server continues the scrub.
 */
final class PartitionScrub extends Transfer {
  private final OpenPartition file;
  private final FileVerifier verifier;
  private final DiskPacer pacer;
  private final TransferContext context;
  private long offset;
  private boolean isComplete;

  PartitionScrub(
      OpenPartition file, PartitionInfo expected, DiskPacer pacer, TransferContext context) {
    this.file = file;
    this.pacer = pacer;
    this.context = context;
    verifier = new FileVerifier(expected);
  }

  boolean isComplete() {
    return isComplete;
  }

  @Override
  void runAttempt() throws IOException {
    try (PacedFile input =
        context.volumes().getVolume(file).openForReading(file.getPath(), pacer)) {
      while (!isPauseRequested() && !isComplete) {
        ByteBuffer chunk = input.readChunk(offset);
        verifier.addBytes(chunk);
        offset += chunk.remaining();
        context.statistics().scrubbedBytes.add(chunk.remaining());
        if (!chunk.hasRemaining()) {
          verifier.verifyFile(file.getPath().toString());
          isComplete = true;
          recordVerificationTime();
        }
      }
    } catch (IOException e) {
      if (OpenPartition.isDamage(e)) {
        file.markDamaged(offset, (int) context.settings().writeSize().bytes());
      }
      throw e;
    }
  }

  /** Does not wait, because the scrubs of all disks would stop behind one whose writes hang. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure only repeats the scrub after a restart.
  private void recordVerificationTime() {
    Volume volume = context.volumes().getVolume(file);
    if (volume.isHealthy()) {
      volume.submitChange(
          () -> Files.setLastModifiedTime(file.getPath(), FileTime.from(Instant.now())));
    }
  }
}
