package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;
import static io.flipstore.format.BlockLayout.FLAG_KEY_PACKED;
import static io.flipstore.format.BlockLayout.FLAG_VALUE_PACKED;
import static io.flipstore.format.BlockLayout.getColumnValue;
import static io.flipstore.format.BlockLayout.getColumnWidth;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Visits the stored records of a partition file that is read once, from start to end: those in
 * blocks, and then those in extents. Each sequence is in hash order. Not thread-safe.
 */
final class RecordCursor {
  private static final int READ_BYTES = 64 * 1024;

  /** Receives, in file order, the bytes that belong to no record. */
  @FunctionalInterface
  interface MetadataSink {
    void acceptMetadata(byte[] data, int offset, int length) throws IOException;
  }

  private final InputStream file;
  private final PartitionIndex index;
  private final MetadataSink metadata;
  private final Alphabet keyAlphabet;
  private final Alphabet valueAlphabet;
  private final KeyHasher hasher;
  private final Checksummer checksummer = new Checksummer();
  private final byte[] unpackedBytes = new byte[Alphabet.MAX_FIELD_BYTES + Bytes.PADDING];
  private final ByteBuffer unpackedField = ByteBuffer.wrap(unpackedBytes).order(LITTLE_ENDIAN);

  // A window of the file. Every int offset below is relative to it.
  private byte[] data = new byte[READ_BYTES + Bytes.PADDING];
  private ByteBuffer view = ByteBuffer.wrap(data);
  private long windowOffset;
  private int windowLength;

  // The current block.
  private int nextBlockNumber;
  private int blockEnd;
  private int recordCount;
  private int nextRecord;
  private int flagsColumn;
  private int keyColumn;
  private int valueColumn;
  private int descriptorBits;
  private int descriptorsOffset;

  // The current record.
  private int flags;
  private int keyLength;
  private int valueLength;
  private int recordStart;
  private int keyStart;
  private int keyEnd;
  private int recordEnd;

  /** Whether {@link #unpackedBytes} holds its key. */
  private boolean isKeyUnpacked;

  RecordCursor(InputStream file, PartitionIndex index, MetadataSink metadata) {
    this.file = file;
    this.index = index;
    this.metadata = metadata;
    keyAlphabet = index.getEncoding().keyAlphabet();
    valueAlphabet = index.getEncoding().valueAlphabet();
    hasher = new KeyHasher(index.getSpec().hashSeed());
  }

  /** Declares, before the first record is read, that the stream starts at {@code blockNumber}. */
  void setFirstBlock(int blockNumber) {
    nextBlockNumber = blockNumber;
    windowOffset = (long) blockNumber * BLOCK_BYTES;
  }

  /** Returns false after the last block, and must then not be called again. */
  boolean nextBlockRecord() throws IOException {
    while (nextRecord == recordCount) {
      if (!nextBlock()) {
        return false;
      }
    }
    long descriptor =
        descriptorBits == 0
            ? 0
            : Bytes.getBits(view, descriptorsOffset, nextRecord * descriptorBits);
    nextRecord++;
    flags = getColumnValue(flagsColumn, descriptor);
    descriptor >>>= getColumnWidth(flagsColumn);
    keyLength = getColumnValue(keyColumn, descriptor);
    recordStart = recordEnd;
    keyStart = recordStart;
    setFieldEnds(getColumnValue(valueColumn, descriptor >>> getColumnWidth(keyColumn)));
    index.checkBound("record end", recordEnd, blockEnd);
    return true;
  }

  /**
   * Advances both cursors over the following records that are equal, if both blocks hold records of
   * one size, and returns their total length. The current record is then undefined.
   */
  int skipEqualRecords(RecordCursor other) {
    int recordLength = getLength();
    int count = Math.min(recordCount - nextRecord, other.recordCount - other.nextRecord);
    int maxLength =
        Math.min(
            count * recordLength, Math.min(blockEnd - recordEnd, other.blockEnd - other.recordEnd));
    if ((descriptorBits | other.descriptorBits) != 0
        || recordLength != other.getLength()
        || maxLength <= 0) {
      return 0;
    }
    int mismatch =
        Arrays.mismatch(
            data,
            recordEnd,
            recordEnd + maxLength,
            other.data,
            other.recordEnd,
            other.recordEnd + maxLength);
    int equalCount = (mismatch < 0 ? maxLength : mismatch) / recordLength;
    nextRecord += equalCount;
    other.nextRecord += equalCount;
    recordEnd += equalCount * recordLength;
    other.recordEnd += equalCount * recordLength;
    return equalCount * recordLength;
  }

  /** Continues after the last block. Returns false after the last extent. */
  boolean nextExtentRecord() throws IOException {
    if (windowOffset + recordEnd >= index.getBlockBytes() + index.getOutOfLineBytes()) {
      return false;
    }
    loadBytes(Extent.KEY_OFFSET);
    flags = Bytes.getUnsignedShort(view, recordEnd + Extent.FLAGS_OFFSET) & FLAG_VALUE_PACKED;
    keyLength = Bytes.getUnsignedShort(view, recordEnd + Extent.KEY_LENGTH_OFFSET);
    int valueLength = Bytes.getInt(view, recordEnd + Extent.VALUE_LENGTH_OFFSET);
    index.checkBound(
        "value length",
        valueLength,
        flags != 0 ? Alphabet.MAX_FIELD_BYTES : Limits.MAX_VALUE_BYTES);
    loadBytes(
        Extent.KEY_OFFSET + keyLength + valueAlphabet.getStoredLength(valueLength, flags != 0));
    recordStart = recordEnd;
    keyStart = recordStart + Extent.KEY_OFFSET;
    setFieldEnds(valueLength);
    return true;
  }

  /** After the last extent, passes the next {@code length} bytes to the metadata sink. */
  void passMetadata(int length) throws IOException {
    skipBytes(length);
    metadata.acceptMetadata(data, recordEnd - length, length);
  }

  /** After the last extent, reads and discards the next {@code length} bytes. */
  void skipBytes(int length) throws IOException {
    loadBytes(length);
    recordEnd += length;
  }

  /** Passes everything after the last extent to the metadata sink. */
  void finishFile() throws IOException {
    while (windowOffset + recordEnd < index.getFileBytes()) {
      loadBytes(1);
      metadata.acceptMetadata(data, recordEnd, windowLength - recordEnd);
      recordEnd = windowLength;
    }
  }

  /** Returns the array that holds the current record at {@link #getStart}. */
  byte[] getData() {
    return data;
  }

  int getStart() {
    return recordStart;
  }

  int getLength() {
    return recordEnd - recordStart;
  }

  /** Returns the number of the record's bytes that precede its value. */
  int getValueOffset() {
    return keyEnd - recordStart;
  }

  long getFileOffset() {
    return windowOffset + recordStart;
  }

  boolean isReference() {
    return flags == BlockLayout.FLAG_OUT_OF_LINE && getLength() == BlockLayout.REFERENCE_BYTES;
  }

  /** Returns the extent of a record for which {@link #isReference} holds. */
  Extent getExtent() throws CorruptFileException {
    return Extent.readReference(index, view, recordStart + Long.BYTES);
  }

  boolean hasSameBytes(RecordCursor other) {
    return Arrays.equals(
        data, recordStart, recordEnd, other.data, other.recordStart, other.recordEnd);
  }

  boolean hasSameKey(RecordCursor other) {
    return Arrays.equals(data, keyStart, keyEnd, other.data, other.keyStart, other.keyEnd);
  }

  long computeHash() throws CorruptFileException {
    if (isReference()) {
      return Bytes.getLong(data, keyStart);
    }
    if ((flags & FLAG_KEY_PACKED) == 0) {
      return hasher.hashKey(data, keyStart, keyLength);
    }
    return hasher.hashKey(unpackKey(), 0, keyLength);
  }

  /** Copies the current record, which must not be a reference. */
  HashedRecord decodeRecord(long hash) throws CorruptFileException {
    byte[] key =
        (flags & FLAG_KEY_PACKED) == 0
            ? Arrays.copyOfRange(data, keyStart, keyEnd)
            : Arrays.copyOf(unpackKey(), keyLength);
    return new HashedRecord(
        hash, key, decodeValue((flags & FLAG_VALUE_PACKED) != 0, view, keyEnd, valueLength));
  }

  /** Copies a value from the heap buffer {@code source}; {@code length} is its descriptor's. */
  byte[] decodeValue(boolean isPacked, ByteBuffer source, int offset, int length)
      throws CorruptFileException {
    if (!isPacked) {
      int start = source.arrayOffset() + offset;
      return Arrays.copyOfRange(source.array(), start, start + length);
    }
    isKeyUnpacked = false;
    return Arrays.copyOf(unpackedBytes, index.unpackValue(source, offset, length, unpackedField));
  }

  /** Returns an array that starts with the current record's key, which must be packed. */
  private byte[] unpackKey() throws CorruptFileException {
    index.checkBound(
        "packed key length", keyLength, keyAlphabet.getSize() == 0 ? 0 : Limits.MAX_KEY_BYTES);
    if (!isKeyUnpacked) {
      keyAlphabet.unpackField(view, keyStart, keyLength, unpackedField);
      isKeyUnpacked = true;
    }
    return unpackedBytes;
  }

  private void setFieldEnds(int valueLength) {
    isKeyUnpacked = false;
    this.valueLength = valueLength;
    keyEnd = keyStart + keyAlphabet.getStoredLength(keyLength, (flags & FLAG_KEY_PACKED) != 0);
    recordEnd =
        keyEnd + valueAlphabet.getStoredLength(valueLength, (flags & FLAG_VALUE_PACKED) != 0);
  }

  private boolean nextBlock() throws IOException {
    metadata.acceptMetadata(data, recordEnd, blockEnd - recordEnd);
    recordEnd = blockEnd;
    if (windowOffset + blockEnd == index.getBlockBytes()) {
      return false;
    }
    loadBytes(BLOCK_BYTES);
    int blockOffset = recordEnd;
    checksummer.verifyBlock(index, nextBlockNumber++, view, blockOffset);
    blockEnd = blockOffset + BLOCK_BYTES;
    nextRecord = 0;
    recordCount = Bytes.getUnsignedShort(view, blockOffset + BlockLayout.RECORD_COUNT_OFFSET);
    flagsColumn = Bytes.getUnsignedShort(view, blockOffset + BlockLayout.FLAGS_COLUMN_OFFSET);
    keyColumn = Bytes.getUnsignedShort(view, blockOffset + BlockLayout.KEY_COLUMN_OFFSET);
    valueColumn = Bytes.getUnsignedShort(view, blockOffset + BlockLayout.VALUE_COLUMN_OFFSET);
    descriptorBits =
        getColumnWidth(flagsColumn) + getColumnWidth(keyColumn) + getColumnWidth(valueColumn);
    descriptorsOffset = blockOffset + BlockLayout.getDescriptorsOffset(recordCount);
    recordEnd = blockOffset + BlockLayout.getRecordsOffset(recordCount, descriptorBits);
    index.checkBound("descriptor end", recordEnd, blockEnd);
    metadata.acceptMetadata(data, blockOffset, recordEnd - blockOffset);
    return true;
  }

  /**
   * Moves the window, if necessary, so that it holds {@code length} bytes from {@link #recordEnd}.
   */
  private void loadBytes(int length) throws IOException {
    int keptLength = windowLength - recordEnd;
    if (keptLength >= length) {
      return;
    }
    byte[] previousData = data;
    if (length + Bytes.PADDING > data.length) {
      data = new byte[length + READ_BYTES];
      view = ByteBuffer.wrap(data);
    }
    System.arraycopy(previousData, recordEnd, data, 0, keptLength);
    windowOffset += recordEnd;
    recordEnd = 0;
    windowLength =
        keptLength + file.readNBytes(data, keptLength, Math.max(length, READ_BYTES) - keptLength);
    if (windowLength < length) {
      throw new CorruptFileException(
          index.getFileName(),
          "size",
          "at least " + (windowOffset + length),
          windowOffset + windowLength);
    }
  }
}
