package io.flipstore.objectstore;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.PartitionIndex;
import io.flipstore.format.PatchEncoder;
import io.flipstore.format.PatchReader;
import io.flipstore.format.PatchSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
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
   * Writes the patch that produces {@code targetFile}, and proves it by applying it. The base is
   * downloaded once, into a temporary file beside {@code targetFile}.
   *
   * @return a new file beside {@code targetFile}, which the caller deletes; or empty if a patch
   *     would save little or cannot be made
   */
  public Optional<Path> createPatch(Path targetFile, PartitionIndex targetIndex)
      throws IOException {
    if (targetIndex.getFileBytes() < MIN_FILE_BYTES) {
      return Optional.empty();
    }
    Path directory = requireNonNull(targetFile.toAbsolutePath().getParent());
    Path baseCopy = Files.createTempFile(directory, "flipstore", ".base");
    Path patchFile = Files.createTempFile(directory, "flipstore", ".patch");
    try {
      if (tryEncodePatch(targetFile, targetIndex, baseCopy, patchFile)) {
        provePatch(patchFile, PatchSpec.between(index, targetIndex), baseCopy, targetFile);
        return Optional.of(patchFile);
      }
    } catch (IOException e) {
      LOG.warn("Partition {} gets no patch: {}", index.getSpec().partition(), e.getMessage());
    } finally {
      Files.delete(baseCopy);
    }
    Files.delete(patchFile);
    return Optional.empty();
  }

  private boolean tryEncodePatch(
      Path targetFile, PartitionIndex targetIndex, Path baseCopy, Path patchFile)
      throws IOException {
    // The default options truncate a file, after which ext4 flushes it when it is closed.
    try (InputStream download = file.openStream();
        OutputStream copy = Files.newOutputStream(baseCopy, StandardOpenOption.WRITE);
        InputStream target = Files.newInputStream(targetFile);
        OutputStream patch = Files.newOutputStream(patchFile, StandardOpenOption.WRITE)) {
      return new PatchEncoder(
              index, new CopyingInputStream(download, copy), targetIndex, target, patch)
          .tryEncodePatch();
    }
  }

  /** Compares bytes, which is stricter and several times faster than comparing SHA-256 digests. */
  private static void provePatch(Path patchFile, PatchSpec spec, Path baseCopy, Path targetFile)
      throws IOException {
    ByteBuffer baseBytes = ByteBuffer.allocate(BUFFER_BYTES);
    ByteBuffer targetBytes = ByteBuffer.allocate(BUFFER_BYTES);
    byte[] expectedBytes = new byte[BUFFER_BYTES];
    try (InputStream patch = Files.newInputStream(patchFile);
        InputStream expected = Files.newInputStream(targetFile);
        FileChannel base = FileChannel.open(baseCopy)) {
      PatchReader reader =
          new PatchReader(
              patch,
              patchFile.toString(),
              spec,
              () -> {
                base.read(baseBytes.clear());
                return baseBytes.flip();
              });
      do {
        reader.readTarget(targetBytes.clear());
        int length = expected.readNBytes(expectedBytes, 0, BUFFER_BYTES);
        if (!targetBytes.flip().equals(ByteBuffer.wrap(expectedBytes, 0, length))) {
          throw new CorruptFileException(patchFile.toString(), "it does not produce " + targetFile);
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
