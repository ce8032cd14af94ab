package io.flipstore.objectstore;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileHandle;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PartitionScanner;
import io.flipstore.format.PatchEncoder;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition file of a {@link BaseBuild}, against which a builder counts changes and writes a
 * patch. Not thread-safe.
 */
public final class BasePartition implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BasePartition.class);
  private static final int BUFFER_BYTES = 64 * 1024;

  /** A smaller file costs about as much to download as any patch. */
  private static final int MIN_FILE_BYTES = 16 * 1024;

  private final BlobReader file;
  private final PartitionIndex index;
  private @Nullable FileHandle localCopy;

  BasePartition(BlobReader file, PartitionIndex index) {
    this.file = file;
    this.index = index;
  }

  public PartitionIndex getIndex() {
    return index;
  }

  /** Streams the records from about {@code minHash}, a hash of this partition. */
  public PartitionScanner openScanner(long minHash) throws IOException {
    return PartitionScanner.openAtHash(file::openRange, index, minHash);
  }

  /**
   * Returns all records, from a copy in {@code directory} that {@link #tryWritePatch} also uses.
   */
  public PartitionScanner downloadRecords(Path directory) throws IOException {
    FileHandle copy = downloadFile(directory);
    return PartitionScanner.openAtHash(
        (offset, length) -> copy.openStream(offset), index, index.getSpec().getMinHash());
  }

  /**
   * Writes the patch that produces {@code targetFile} to the empty temporary {@code patchFile}, and
   * proves it by applying it. The base is downloaded once, into another temporary file.
   *
   * @return false if a patch would save little or cannot be made
   */
  public boolean tryWritePatch(
      FileHandle targetFile, PartitionIndex targetIndex, FileHandle patchFile) throws IOException {
    if (targetIndex.getFileBytes() < MIN_FILE_BYTES) {
      return false;
    }
    try {
      FileHandle baseCopy = downloadFile(patchFile.getDirectory());
      if (tryEncodePatch(targetFile, targetIndex, baseCopy, patchFile)) {
        provePatch(patchFile, PatchSpec.between(index, targetIndex), baseCopy, targetFile);
        return true;
      }
    } catch (IOException e) {
      LOG.warn("Partition {} gets no patch: {}", index.getSpec().partition(), e.getMessage());
    }
    return false;
  }

  /** Returns the temporary copy of the file, which the first call creates in {@code directory}. */
  private FileHandle downloadFile(Path directory) throws IOException {
    if (localCopy == null) {
      FileHandle copy = FileHandle.createTemporary(directory);
      try (InputStream download = file.openStream();
          OutputStream output = Channels.newOutputStream(copy.getWriteChannel())) {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count; (count = download.readNBytes(buffer, 0, BUFFER_BYTES)) > 0; ) {
          output.write(buffer, 0, count);
        }
      } catch (IOException e) {
        copy.close();
        throw e;
      }
      localCopy = copy;
    }
    return localCopy;
  }

  private boolean tryEncodePatch(
      FileHandle targetFile, PartitionIndex targetIndex, FileHandle baseCopy, FileHandle patchFile)
      throws IOException {
    try (OutputStream patch = Channels.newOutputStream(patchFile.getWriteChannel())) {
      return new PatchEncoder(
              index, baseCopy.openStream(0), targetIndex, targetFile.openStream(0), patch)
          .tryEncodePatch();
    }
  }

  /** Compares bytes, which is stricter and several times faster than comparing SHA-256 digests. */
  private static void provePatch(
      FileHandle patchFile, PatchSpec spec, FileHandle baseCopy, FileHandle targetFile)
      throws IOException {
    byte[] baseBytes = new byte[BUFFER_BYTES];
    ByteBuffer targetBytes = ByteBuffer.allocate(BUFFER_BYTES);
    byte[] expectedBytes = new byte[BUFFER_BYTES];
    try (InputStream patch = patchFile.openStream(0);
        InputStream expected = targetFile.openStream(0);
        InputStream base = baseCopy.openStream(0)) {
      PatchReader reader =
          new PatchReader(
              patch,
              patchFile.getPath().toString(),
              spec,
              () -> ByteBuffer.wrap(baseBytes, 0, base.readNBytes(baseBytes, 0, BUFFER_BYTES)));
      do {
        reader.readTarget(targetBytes.clear());
        int length = expected.readNBytes(expectedBytes, 0, BUFFER_BYTES);
        if (!targetBytes.flip().equals(ByteBuffer.wrap(expectedBytes, 0, length))) {
          throw new CorruptFileException(
              patchFile.getPath().toString(), "it does not produce " + targetFile.getPath());
        }
      } while (targetBytes.hasRemaining());
    }
  }

  @Override
  public void close() throws IOException {
    if (localCopy != null) {
      localCopy.close();
    }
  }
}
