package io.flipstore.format;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.flipstore.protocol.Digests;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes the sections of a partition file from distinct, ordered records and a chosen encoding.
 *
 * <pre>
 * +--------+---------+-----------------+-------+--------+
 * | blocks | extents | encoding, index | zeros | footer |
 * +--------+---------+-----------------+-------+--------+
 * </pre>
 */
final class SectionWriter implements Closeable {
  private final Path path;
  private final ChannelOpener opener;
  private final PartitionSpec spec;
  private final Encoding encoding;
  private final FileOutput output;
  private final BlockWriter blocks;
  private final ValueCompressor compressor;
  private final CRC32C crc32c = new CRC32C();
  private final MessageDigest sha256 = Digests.createSha256();
  private @Nullable ExtentWriter extents;

  SectionWriter(Path path, ChannelOpener opener, PartitionSpec spec, Encoding encoding)
      throws IOException {
    this.path = path;
    this.opener = opener;
    this.spec = spec;
    this.encoding = encoding;
    output =
        new FileOutput(
            opener.openChannel(path, CREATE, TRUNCATE_EXISTING, WRITE), this::updateChecksums);
    blocks = new BlockWriter(output, spec, encoding);
    compressor = new ValueCompressor(encoding.dictionary());
  }

  /** Adds a record whose key and value are adjacent in {@code source}. */
  void addRecord(long hash, byte[] source, int offset, int keyLength, int valueLength)
      throws IOException {
    if (extents != null) {
      extents.advanceToHash(hash);
    }
    int compressedLength = compressor.tryCompress(source, offset, keyLength, valueLength);
    if (compressedLength == ValueEncoder.NOT_ENCODED) {
      storeRecord(hash, source, offset, keyLength, valueLength, /* isCompressed= */ false);
    } else {
      storeRecord(
          hash, compressor.getRecord(), 0, keyLength, compressedLength, /* isCompressed= */ true);
    }
  }

  private void storeRecord(
      long hash, byte[] source, int offset, int keyLength, int valueLength, boolean isCompressed)
      throws IOException {
    if (keyLength + valueLength <= BlockLayout.MAX_INLINE_BYTES) {
      blocks.addRecord(hash, source, offset, keyLength, valueLength, isCompressed);
    } else {
      openExtents().addRecord(hash, source, offset, keyLength, valueLength, isCompressed);
    }
  }

  PartitionInfo finish(long recordCount, long rawBytes, long contentDigest) throws IOException {
    if (extents != null) {
      extents.closeExtent();
    }
    EliasFanoSequence firstBuckets = blocks.finish();
    if (extents != null) {
      extents.getOutput().transferTo(output);
    }
    long indexOffset = output.getSizeBytes();
    ByteBuffer index = PartitionIndex.encodeSection(encoding, firstBuckets, indexOffset);
    int indexChecksum = new Checksummer().checksumRange(index, 0, index.limit());
    output.writeBuffer(index);
    output.writeBuffer(
        new Footer(
                encoding.dictionary().getFormatVersion(),
                spec,
                recordCount,
                blocks.getBlockCount(),
                indexOffset,
                indexChecksum)
            .toBuffer());
    output.flush();
    return new PartitionInfo(
        output.getSizeBytes(),
        recordCount,
        rawBytes,
        (int) crc32c.getValue(),
        Sha256.fromDigest(sha256),
        contentDigest,
        0);
  }

  @Override
  public void close() throws IOException {
    try (output) {
      if (extents != null) {
        extents.getOutput().close();
      }
    }
  }

  private void updateChecksums(ByteBuffer data) {
    crc32c.update(data.duplicate());
    sha256.update(data);
  }

  /** Extents follow the last block, so they are buffered in a temporary file until then. */
  private ExtentWriter openExtents() throws IOException {
    if (extents == null) {
      Path extentPath =
          FileHandle.createTemporaryPath(requireNonNull(path.toAbsolutePath().getParent()));
      FileOutput extentOutput =
          new FileOutput(opener.openChannel(extentPath, READ, WRITE, DELETE_ON_CLOSE), data -> {});
      extents = new ExtentWriter(extentOutput, blocks, encoding.valueAlphabet());
    }
    return extents;
  }
}
