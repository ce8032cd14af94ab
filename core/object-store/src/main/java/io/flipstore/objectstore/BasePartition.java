package io.flipstore.objectstore;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileHandle;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PatchEncoder;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One partition file of a {@link BaseBuild}, against which a builder writes a patch. */
public final class BasePartition {
  private static final Logger LOG = LoggerFactory.getLogger(BasePartition.class);
  private static final int BUFFER_BYTES = 64 * 1024;

  /** A smaller file costs about as much to download as any patch. */
  private static final int MIN_FILE_BYTES = 16 * 1024;

  private final BlobReader file;
  private final PartitionIndex index;

  BasePartition(BlobReader file, PartitionIndex index) {
    this.file = file;
    this.index = index;
  }

  public PartitionIndex getIndex() {
    return index;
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
    FileHandle baseCopy = FileHandle.createTemporary(patchFile.getDirectory());
    try (baseCopy) {
      if (tryEncodePatch(targetFile, targetIndex, baseCopy, patchFile)) {
        provePatch(patchFile, PatchSpec.between(index, targetIndex), baseCopy, targetFile);
        return true;
      }
    } catch (IOException e) {
      LOG.warn("Partition {} gets no patch: {}", index.getSpec().partition(), e.getMessage());
    }
    return false;
  }

  private boolean tryEncodePatch(
      FileHandle targetFile, PartitionIndex targetIndex, FileHandle baseCopy, FileHandle patchFile)
      throws IOException {
    try (InputStream download = file.openStream();
        OutputStream copy = Channels.newOutputStream(baseCopy.getWriteChannel());
        InputStream target = targetFile.openStream(0);
        OutputStream patch = Channels.newOutputStream(patchFile.getWriteChannel())) {
      return new PatchEncoder(
              index, new CopyingInputStream(download, copy), targetIndex, target, patch)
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

  /** Writes every byte that is read to {@code copy}. */
  private static final class CopyingInputStream extends InputStream {
    private final InputStream source;
    private final OutputStream copy;

    CopyingInputStream(InputStream source, OutputStream copy) {
      this.source = source;
      this.copy = copy;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int count = source.read(target, offset, length);
      if (count > 0) {
        copy.write(target, offset, count);
      }
      return count;
    }

    @Override
    public int read() throws IOException {
      int value = source.read();
      if (value >= 0) {
        copy.write(value);
      }
      return value;
    }
  }
}
