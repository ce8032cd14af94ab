package io.flipstore.server.transfer;

import io.flipstore.server.lookup.Libc;
import io.flipstore.server.lookup.OpenPartition;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.SourceException;
import io.flipstore.server.source.SourceStream;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.PacedDisk;
import io.flipstore.storage.PartitionInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Downloads one partition file: write, verify, sync, rename, open. A later attempt resumes after
 * the last written chunk, from any source.
 */
final class PartitionDownload extends Transfer {
  private final CRC32C checksum = new CRC32C();
  private final FileKey file;
  private final PartitionInfo expected;
  private final FileSources.RemoteFile remoteFile;
  private final TransferContext context;
  private final PartitionOpener opener;
  private final Path partialFile;
  private volatile long writtenBytes;
  private long attemptStartBytes;
  private @Nullable OpenPartition result;

  PartitionDownload(
      FileKey file,
      PartitionInfo expected,
      FileSources sources,
      TransferContext context,
      PartitionOpener opener) {
    this.file = file;
    this.expected = expected;
    this.context = context;
    this.opener = opener;
    remoteFile = sources.locateFile(file);
    partialFile = context.directory().createTemporaryPath(file, "partial");
  }

  Path getPartialFile() {
    return partialFile;
  }

  long getSizeBytes() {
    return expected.sizeBytes();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the open file, or null if the last attempt did not complete it. */
  @Nullable OpenPartition getResult() {
    return result;
  }

  @Override
  boolean hasMadeProgress() {
    return writtenBytes > attemptStartBytes;
  }

  @Override
  boolean isRetryDeferred() {
    return remoteFile.isWaitingForPeer();
  }

  @Override
  void runAttempt() throws IOException {
    if (Files.notExists(partialFile)) {
      resetProgress();
    }
    attemptStartBytes = writtenBytes;
    context.statistics().beginDownload();
    try {
      remoteFile.readFrom(writtenBytes, this::writeFile);
      if (writtenBytes == expected.sizeBytes()) {
        commitFile();
      }
    } finally {
      if (result == null && writtenBytes == expected.sizeBytes()) {
        // The checksum, sync or rename failed. A failed sync may have dropped any of the writes.
        resetProgress();
      }
      context.statistics().endDownload();
    }
  }

  private void writeFile(SourceStream stream) throws IOException {
    context.directory().createBuildDirectory(file.build());
    try (PacedDisk.PacedFile output =
        context.disk().openFile(partialFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (output.getSizeBytes() == 0) {
        preallocateFile();
      }
      copyChunks(stream, output);
      if (writtenBytes == expected.sizeBytes()) {
        if ((int) checksum.getValue() != expected.crc32c()) {
          throw new SourceException(
              "checksum is %08x, expected %08x".formatted(checksum.getValue(), expected.crc32c()));
        }
        output.syncData();
      }
    }
  }

  /** Keeps concurrent downloads from fragmenting each other. Writes work without it too. */
  private void preallocateFile() throws IOException {
    if (Libc.IS_AVAILABLE && Libc.preallocateFile(partialFile, expected.sizeBytes()) != 0) {
      // A call that runs out of space keeps the blocks that it got.
      Files.write(partialFile, new byte[0]);
    }
  }

  private void copyChunks(SourceStream stream, PacedDisk.PacedFile output) throws IOException {
    byte[] chunk = new byte[(int) Math.min(context.disk().getChunkBytes(), expected.sizeBytes())];
    for (long offset = writtenBytes; offset < expected.sizeBytes(); offset = writtenBytes) {
      int length = (int) Math.min(chunk.length, expected.sizeBytes() - offset);
      int byteCount = stream.readNBytes(chunk, 0, length);
      if (byteCount < length) {
        throw new SourceException(
            "the file ends at %d bytes, expected %d"
                .formatted(offset + byteCount, expected.sizeBytes()));
      }
      if (isPauseRequested()) {
        return;
      }
      output.writeChunk(offset, chunk, length);
      checksum.update(chunk, 0, length);
      writtenBytes = offset + length;
    }
  }

  private void commitFile() throws IOException {
    Path path = context.directory().getFile(file);
    try {
      context.directory().commitFile(partialFile, file);
      result = opener.openPartition(path, file.build().buildId(), file.partition());
    } catch (IOException e) {
      Files.deleteIfExists(path);
      throw e;
    }
  }

  private void resetProgress() {
    writtenBytes = 0;
    checksum.reset();
  }
}
