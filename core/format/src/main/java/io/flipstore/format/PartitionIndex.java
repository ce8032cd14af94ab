package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The in-memory part of a partition file. It maps a key hash to the one file range that can hold
 * the key; the caller reads that range and passes it to a {@link RecordSearcher}. Immutable.
 */
public final class PartitionIndex {
  /** File sizes, and the offsets and lengths of all reads, are multiples of this. */
  public static final int ALIGNMENT_BYTES = BLOCK_BYTES;

  private static final int MAX_INDEX_BYTES = 64 << 20;

  /** An upper estimate for object headers, fields and the file name. */
  private static final int FIXED_MEMORY_BYTES = 512;

  private final String fileName;
  private final long fileBytes;
  private final Footer footer;
  private final PositionMapper positions;
  private final Encoding encoding;
  private final EliasFanoSequence firstBuckets;

  private PartitionIndex(String fileName, long fileBytes, Footer footer, ByteBuffer section) {
    this.fileName = fileName;
    this.fileBytes = fileBytes;
    this.footer = footer;
    positions = new PositionMapper(footer.spec());
    encoding = Encoding.readFrom(section, footer.formatVersion());
    firstBuckets = EliasFanoSequence.readFrom(section, footer.blockCount());
  }

  /**
   * Reads and verifies the index of a partition file.
   *
   * @param fileName names the file in error messages
   * @throws CorruptFileException if the index is damaged, or belongs to another build or partition
   * @throws UnsupportedFormatException if the file has another format version
   */
  public static PartitionIndex load(
      PositionalReader reader, long fileBytes, String fileName, BuildId buildId, int partition)
      throws IOException {
    if (fileBytes <= 0 || fileBytes % BLOCK_BYTES != 0) {
      throw new CorruptFileException(
          fileName, "size", "a positive multiple of " + BLOCK_BYTES, fileBytes);
    }
    try {
      long footerOffset = fileBytes - Footer.BYTES;
      Footer footer = Footer.readFrom(readSection(reader, footerOffset, fileBytes), fileName);
      if (!footer.spec().buildId().equals(buildId)) {
        throw new CorruptFileException(fileName, "build id", buildId, footer.spec().buildId());
      }
      if (footer.spec().partition() != partition) {
        throw new CorruptFileException(fileName, "partition", partition, footer.spec().partition());
      }
      checkSections(footer, footerOffset);
      ByteBuffer section = readSection(reader, footer.indexOffset(), footerOffset);
      int actual = new Checksummer().checksumRange(section, 0, section.limit());
      if (actual != footer.indexChecksum()) {
        throw CorruptFileException.forChecksum(
            fileName, "the index", footer.indexChecksum(), actual);
      }
      return new PartitionIndex(fileName, fileBytes, footer, section);
    } catch (IllegalArgumentException e) {
      throw new CorruptFileException(fileName, String.valueOf(e.getMessage()));
    } catch (BufferUnderflowException e) {
      throw new CorruptFileException(fileName, "the index section is truncated");
    }
  }

  /** Returns the index section to store at {@code indexOffset}, padded to align the file's end. */
  static ByteBuffer encodeSection(
      Encoding encoding, EliasFanoSequence firstBuckets, long indexOffset) {
    long endOffset =
        indexOffset + encoding.getSerializedBytes() + firstBuckets.getSerializedBytes();
    long footerOffset = BlockLayout.alignUp(endOffset + Footer.BYTES) - Footer.BYTES;
    ByteBuffer section = Bytes.allocateBuffer((int) (footerOffset - indexOffset));
    encoding.writeTo(section);
    firstBuckets.writeTo(section);
    return section.clear();
  }

  /**
   * Returns the file range to read for a hash of this partition. Decode it with {@link
   * #getRangeOffset} and {@link #getRangeLength}.
   */
  public long findRange(long hash) {
    long equalRange = firstBuckets.findEqualRange(encoding.getBucket(getPosition(hash)));
    if ((int) equalRange != 0) {
      return equalRange;
    }
    // No block starts with the bucket, so it lies within the last block that starts before it.
    return ((long) Math.max(0, getFirstBlock(equalRange) - 1) << 32) | 1;
  }

  public static long getRangeOffset(long range) {
    return (long) getFirstBlock(range) * BLOCK_BYTES;
  }

  /** Returns 4096 unless colliding hashes overflow a block; at most 16 MiB. */
  public static int getRangeLength(long range) {
    return Math.min((int) range, BlockLayout.MAX_RANGE_BLOCKS) * BLOCK_BYTES;
  }

  public PartitionSpec getSpec() {
    return footer.spec();
  }

  public String getFileName() {
    return fileName;
  }

  public long getFileBytes() {
    return fileBytes;
  }

  public long getRecordCount() {
    return footer.recordCount();
  }

  /** Returns the size of the file's block section. */
  public long getBlockBytes() {
    return footer.getBlockBytes();
  }

  /** Returns the size of the file's section of out-of-line records. */
  public long getOutOfLineBytes() {
    return footer.indexOffset() - footer.getBlockBytes();
  }

  /** Returns the number of symbols that keys are packed with, or 0 if they are stored raw. */
  public int getKeyAlphabetSize() {
    return encoding.keyAlphabet().getSize();
  }

  /** Returns the number of symbols that values are packed with, or 0 if they are stored raw. */
  public int getValueAlphabetSize() {
    return encoding.valueAlphabet().getSize();
  }

  /** Returns {@link ValueDictionary#NONE} for a file of format 1. */
  public ValueDictionary getDictionary() {
    return encoding.dictionary();
  }

  /** Returns the heap memory that this index retains, with its share of the build's dictionary. */
  public long getMemoryBytes() {
    return (long) FIXED_MEMORY_BYTES
        + firstBuckets.getMemoryBytes()
        + encoding.keyAlphabet().getMemoryBytes()
        + encoding.valueAlphabet().getMemoryBytes()
        + getDictionary().getMemoryBytes() / getSpec().partitionCount();
  }

  static int getFirstBlock(long range) {
    return (int) (range >>> 32);
  }

  int getPosition(long hash) {
    return positions.getPosition(hash);
  }

  Encoding getEncoding() {
    return encoding;
  }

  /**
   * Decodes a packed value to the start of the little-endian {@code destination}, which holds
   * {@link Alphabet#MAX_FIELD_BYTES}, and returns its length. Both buffers need {@link
   * Bytes#PADDING}.
   *
   * @param length the value length in the record's descriptor
   */
  int unpackValue(ByteBuffer source, int offset, int length, ByteBuffer destination)
      throws CorruptFileException {
    if (getDictionary().isEmpty()) {
      checkBound(
          "packed value length",
          length,
          getValueAlphabetSize() == 0 ? 0 : Alphabet.MAX_FIELD_BYTES);
      encoding.valueAlphabet().unpackField(source, offset, length, destination);
      return length;
    }
    int valueLength = getDictionary().getDecoder().decodeValue(source, offset, length, destination);
    if (valueLength == ValueDecoder.MALFORMED) {
      throw new CorruptFileException(fileName, "a value does not match the dictionary");
    }
    return valueLength;
  }

  /** Throws unless a number that was read from the file is between 0 and {@code maximum}. */
  void checkBound(String field, int actual, int maximum) throws CorruptFileException {
    if (actual < 0 || actual > maximum) {
      throw new CorruptFileException(fileName, field, "0 to " + maximum, actual);
    }
  }

  private static void checkSections(Footer footer, long footerOffset) {
    if (footer.blockCount() < 1
        || footer.blockCount() > BlockLayout.MAX_BLOCK_COUNT
        || footer.indexOffset() < Math.max(footer.getBlockBytes(), footerOffset - MAX_INDEX_BYTES)
        || footer.indexOffset() >= footerOffset) {
      throw new IllegalArgumentException(
          "block count %d and index offset %d are invalid for footer offset %d"
              .formatted(footer.blockCount(), footer.indexOffset(), footerOffset));
    }
  }

  private static ByteBuffer readSection(PositionalReader reader, long start, long end)
      throws IOException {
    long readOffset = BlockLayout.alignDown(start);
    ByteBuffer buffer = ByteBuffer.allocate((int) (BlockLayout.alignUp(end) - readOffset));
    reader.readFully(readOffset, buffer);
    return buffer
        .clear()
        .slice((int) (start - readOffset), (int) (end - start))
        .order(LITTLE_ENDIAN);
  }
}
