package io.flipstore.server.transfer;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileVerifier;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PartitionInfo;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.PartitionSource;
import io.flipstore.server.source.SourceException;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.PacedFile;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Downloads one partition file: write, verify, sync, rename, open. A later attempt resumes after
 * the last written chunk, from any source. A patch is tried first; its failure only costs the full
 * download.
 */
final class PartitionDownload extends Transfer {
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(PartitionDownload.class));

  private enum Phase {
    WRITING,
    COMMITTING,
    CANCELLED
  }

  final Volume volume;

  private final AtomicReference<Phase> phase = new AtomicReference<>(Phase.WRITING);
  private final FileKey file;
  private final PartitionInfo expected;
  private final FileSources.RemoteFile remoteFile;
  private final TransferStatistics statistics;
  private final PartitionOpener opener;
  private final Path partialFile;

  private volatile @Nullable PartitionSource patch;

  /** Whether the written bytes come from {@link #patch}. They are wrong if the base is damaged. */
  private boolean isPatching;

  private FileVerifier verifier;
  private volatile long writtenBytes;
  private volatile boolean isAllocated;
  private long attemptStartBytes;
  private @Nullable Path committedPath;
  private @Nullable OpenPartition result;

  PartitionDownload(
      FileKey file,
      PartitionInfo expected,
      FileSources.RemoteFile remoteFile,
      @Nullable PartitionSource patch,
      Volume volume,
      TransferStatistics statistics,
      PartitionOpener opener) {
    this.file = file;
    this.expected = expected;
    this.remoteFile = remoteFile;
    this.patch = patch;
    this.volume = volume;
    this.statistics = statistics;
    this.opener = opener;
    partialFile = volume.getDirectory().createTemporaryPath(file, "partial");
    verifier = new FileVerifier(expected);
  }

  FileDeletion createDeletion() {
    return new FileDeletion(volume, file.build(), partialFile, getSizeBytes());
  }

  long getSizeBytes() {
    return expected.sizeBytes();
  }

  /** Stops the download for good. Unless it {@link #isCommitting}, its file never gets a name. */
  void cancel() {
    phase.compareAndSet(Phase.WRITING, Phase.CANCELLED);
    requestPause();
  }

  boolean isCommitting(int partition) {
    return file.partition() == partition && phase.get() == Phase.COMMITTING;
  }

  /** Returns whether it may be reading the base of a patch, which can be on any disk. */
  boolean hasPatch() {
    return patch != null;
  }

  /** Returns the space that it needs and that the file system still reports as free. */
  long getUnallocatedBytes() {
    return isAllocated ? 0 : getSizeBytes();
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the open file, or null if the last attempt did not complete it. */
  @Nullable OpenPartition getResult() {
    return result;
  }

  /** Returns the final path that the last attempt gave the file, even if it then failed. */
  @Nullable Path findCommittedPath() {
    return committedPath;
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
    committedPath = null;
    statistics.beginDownload();
    try {
      if (!tryApplyPatch()) {
        remoteFile.readFrom(writtenBytes, this::writeFile);
      }
      if (writtenBytes == expected.sizeBytes()
          && (phase.compareAndExchange(Phase.WRITING, Phase.COMMITTING) != Phase.CANCELLED)) {
        commitFile();
      }
    } finally {
      if (result == null && writtenBytes == expected.sizeBytes()) {
        // The checksum, sync or rename failed. A failed sync may have dropped any of the writes.
        resetProgress();
      }
      statistics.endDownload();
    }
  }

  /** Returns false if the file must be downloaded in full. */
  private boolean tryApplyPatch() throws IOException {
    if (patch == null || (!isPatching && (writtenBytes > 0 || remoteFile.isBlobStoreAvoided()))) {
      return false;
    }
    try (ReadableByteChannel source = patch.openFile(file, writtenBytes)) {
      if (source != null) {
        isPatching = true;
        writeFile(source);
        if (writtenBytes == expected.sizeBytes()) {
          statistics.patchSavedBytes.add(expected.sizeBytes() - expected.patchBytes());
        }
        return true;
      }
    } catch (SourceException e) {
      statistics.patchFailures.increment();
      ERRORS.warn(
          "Downloading a file of table "
              + file.build().table()
              + " in full, because "
              + patch.getName()
              + " failed",
          e);
      if (writtenBytes > 0) {
        // One that failed at once, as in an outage of the blob store, is tried again with the file.
        patch = null;
      }
    }
    resetProgress();
    return false;
  }

  private void writeFile(ReadableByteChannel source) throws IOException {
    volume.getDirectory().createBuildDirectory(file.build());
    try (PacedFile output = volume.openForWriting(partialFile, expected.sizeBytes())) {
      isAllocated = true;
      volume.getDirectory().registerFile(file.build(), partialFile);
      while (writtenBytes < expected.sizeBytes()) {
        if (isPauseRequested()) {
          return;
        }
        copyChunk(source, output);
      }
      try {
        verifier.verifyFile(file.getFileName());
      } catch (CorruptFileException e) {
        throw new SourceException(e);
      }
      output.syncData();
    }
  }

  private void copyChunk(ReadableByteChannel source, PacedFile output) throws IOException {
    long offset = writtenBytes;
    ByteBuffer chunk = output.prepareChunk(expected.sizeBytes() - offset);
    try {
      while (chunk.hasRemaining()) {
        if (source.read(chunk) < 0) {
          throw new SourceException(
              "the file ends at %d bytes, expected %d"
                  .formatted(offset + chunk.position(), expected.sizeBytes()));
        }
      }
    } finally {
      // A source that always fails within one chunk must still make progress.
      chunk.flip().limit(chunk.limit() - chunk.limit() % PartitionIndex.ALIGNMENT_BYTES);
      output.writeChunk(offset, chunk);
      verifier.addBytes(chunk.rewind());
      statistics.writtenBytes.add(chunk.limit());
      writtenBytes = offset + chunk.limit();
    }
  }

  private void commitFile() throws IOException {
    Path path = volume.commitFile(partialFile, file);
    committedPath = path;
    volume.getDirectory().syncBuildDirectory(file.build());
    // The deletion of a damaged file of this partition may have removed the entry.
    volume.getDirectory().registerFile(file.build(), path);
    result = opener.openPartition(volume, file, path);
  }

  private void resetProgress() {
    isPatching = false;
    writtenBytes = 0;
    verifier = new FileVerifier(expected);
  }
}
