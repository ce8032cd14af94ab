package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;
import static io.flipstore.format.BlockLayout.FLAG_KEY_PACKED;
import static io.flipstore.format.BlockLayout.FLAG_OUT_OF_LINE;
import static io.flipstore.format.BlockLayout.FLAG_VALUE_PACKED;
import static io.flipstore.format.BlockLayout.RESTART_INTERVAL;
import static io.flipstore.format.BlockLayout.getColumnValue;
import static io.flipstore.format.BlockLayout.getColumnWidth;
import static io.flipstore.format.BlockLayout.getRestartOffset;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.flipstore.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Verifies and searches ranges that the caller has read from a partition file. It does no I/O, and
 * allocates only the {@link Extent} of an out-of-line record.
 *
 * <p>Not thread-safe: use one per thread, for any number of partitions. A result is valid until the
 * next search. A data buffer's limit must cover the range; its byte order and position are ignored
 * and preserved.
 */
public final class RecordSearcher {
  private final Checksummer checksummer = new Checksummer();
  private final byte[] rawKey = new byte[Limits.MAX_KEY_BYTES + Bytes.PADDING];
  private final byte[] packedKey = new byte[Limits.MAX_KEY_BYTES + Bytes.PADDING];
  private final ByteBuffer unpackedValue =
      ByteBuffer.allocateDirect(Alphabet.MAX_FIELD_BYTES + Bytes.PADDING).order(LITTLE_ENDIAN);

  private int keyLength;
  private boolean isKeyPacked;
  private ByteBuffer valueBuffer = unpackedValue;
  private int valueOffset;
  private int valueLength;
  private @Nullable Extent extent;

  /**
   * Searches for the first {@code keyLength} bytes of {@code key}.
   *
   * @param range the result of {@code index.findRange(hash)}
   * @param data holds that range of the file at {@code dataOffset}
   */
  public SearchResult searchBlocks(
      PartitionIndex index,
      long range,
      ByteBuffer data,
      int dataOffset,
      byte[] key,
      int keyLength,
      long hash)
      throws CorruptFileException {
    extent = null;
    setKey(key, keyLength);
    isKeyPacked = index.getEncoding().keyAlphabet().tryPack(key, 0, keyLength, packedKey, 0);
    int blockNumber = PartitionIndex.getFirstBlock(range);
    int endOffset = dataOffset + PartitionIndex.getRangeLength(range);
    for (int blockOffset = dataOffset; blockOffset < endOffset; blockOffset += BLOCK_BYTES) {
      checksummer.verifyBlock(index, blockNumber++, data, blockOffset);
      if (searchBlock(index, data, blockOffset, hash)) {
        return SearchResult.FOUND;
      }
    }
    return extent == null ? SearchResult.ABSENT : SearchResult.OUT_OF_LINE;
  }

  /**
   * Completes an {@link SearchResult#OUT_OF_LINE} search; returns FOUND or ABSENT.
   *
   * @param data holds the extent's read range at {@code dataOffset}
   */
  public SearchResult searchExtent(
      PartitionIndex index,
      Extent extent,
      ByteBuffer data,
      int dataOffset,
      byte[] key,
      int keyLength)
      throws CorruptFileException {
    int offset = dataOffset + (int) (extent.getFileOffset() - extent.getReadOffset());
    checksummer.verifyExtent(index, extent, data, offset);
    setKey(key, keyLength);
    Alphabet alphabet = index.getEncoding().valueAlphabet();
    int endOffset = offset + extent.getLength();
    while (offset < endOffset) {
      int flags = Bytes.getUnsignedShort(data, offset + Extent.FLAGS_OFFSET);
      boolean isPacked = (flags & FLAG_VALUE_PACKED) != 0;
      int recordKeyLength = Bytes.getUnsignedShort(data, offset + Extent.KEY_LENGTH_OFFSET);
      int recordValueLength = Bytes.getInt(data, offset + Extent.VALUE_LENGTH_OFFSET);
      int maxValueLength = isPacked ? Alphabet.MAX_FIELD_BYTES : Limits.MAX_VALUE_BYTES;
      index.checkBound("value length", recordValueLength, maxValueLength);
      int keyOffset = offset + Extent.KEY_OFFSET;
      offset = keyOffset + recordKeyLength + alphabet.getStoredLength(recordValueLength, isPacked);
      index.checkBound("record end", offset, endOffset);
      if (recordKeyLength == keyLength && Bytes.isEqual(data, keyOffset, rawKey, keyLength)) {
        setValue(index, isPacked, data, keyOffset + keyLength, recordValueLength);
        return SearchResult.FOUND;
      }
    }
    return SearchResult.ABSENT;
  }

  /** Returns the buffer that holds a found value: the caller's, or this searcher's direct one. */
  public ByteBuffer getValueBuffer() {
    return valueBuffer;
  }

  /** Returns the absolute index of a found value in {@link #getValueBuffer()}. */
  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** Returns the extent of an {@link SearchResult#OUT_OF_LINE} result. */
  public Extent getExtent() {
    return Objects.requireNonNull(extent, "The last result is not OUT_OF_LINE");
  }

  /** Returns whether the key is inline in the block; sets {@link #extent} if its hash has one. */
  private boolean searchBlock(PartitionIndex index, ByteBuffer data, int blockOffset, long hash)
      throws CorruptFileException {
    int recordCount = Bytes.getUnsignedShort(data, blockOffset + BlockLayout.RECORD_COUNT_OFFSET);
    int flagsColumn = Bytes.getUnsignedShort(data, blockOffset + BlockLayout.FLAGS_COLUMN_OFFSET);
    int keyColumn = Bytes.getUnsignedShort(data, blockOffset + BlockLayout.KEY_COLUMN_OFFSET);
    int valueColumn = Bytes.getUnsignedShort(data, blockOffset + BlockLayout.VALUE_COLUMN_OFFSET);
    int keyShift = getColumnWidth(flagsColumn);
    int valueShift = keyShift + getColumnWidth(keyColumn);
    int descriptorBits = valueShift + getColumnWidth(valueColumn);
    int descriptorsOffset = blockOffset + BlockLayout.getDescriptorsOffset(recordCount);
    int offset = blockOffset + BlockLayout.getRecordsOffset(recordCount, descriptorBits);
    int endOffset = blockOffset + BlockLayout.PAYLOAD_BYTES;
    index.checkBound("descriptor end", offset, endOffset);

    // Only the records between the last restart point below the hash and the first above can match.
    int position = index.getPosition(hash);
    int restartCount = BlockLayout.getRestartCount(recordCount);
    int firstRestart = findLastRestart(data, blockOffset, 0, restartCount, position - 1);
    int lastRestart = findLastRestart(data, blockOffset, firstRestart, restartCount, position);
    if (firstRestart > 0) {
      int restartOffset = blockOffset + getRestartOffset(firstRestart);
      offset += Bytes.getUnsignedShort(data, restartOffset + BlockLayout.RESTART_RECORD_OFFSET);
    }
    int endRecord = Math.min(recordCount, (lastRestart + 1) * RESTART_INTERVAL);

    Alphabet keyAlphabet = index.getEncoding().keyAlphabet();
    Alphabet valueAlphabet = index.getEncoding().valueAlphabet();
    byte[] storedKey = isKeyPacked ? packedKey : rawKey;
    int keyFlags = isKeyPacked ? FLAG_KEY_PACKED : 0;
    int storedKeyLength = keyAlphabet.getStoredLength(keyLength, isKeyPacked);
    long prefix = Bytes.getLong(storedKey, 0);
    long prefixMask = Bytes.getMask(Math.min(storedKeyLength * Byte.SIZE, Long.SIZE - 1));

    for (int record = firstRestart * RESTART_INTERVAL; record < endRecord; record++) {
      long descriptor = Bytes.getBits(data, descriptorsOffset, record * descriptorBits);
      int flags = getColumnValue(flagsColumn, descriptor);
      int recordKeyLength = getColumnValue(keyColumn, descriptor >>> keyShift);
      int recordValueLength = getColumnValue(valueColumn, descriptor >>> valueShift);
      boolean isValuePacked = (flags & FLAG_VALUE_PACKED) != 0;
      int keyOffset = offset;
      int keyEnd =
          offset + keyAlphabet.getStoredLength(recordKeyLength, (flags & FLAG_KEY_PACKED) != 0);
      offset = keyEnd + valueAlphabet.getStoredLength(recordValueLength, isValuePacked);
      index.checkBound("record end", offset, endOffset);
      // The prefix is tested before the length because its branch is the more predictable one.
      long firstWord = Bytes.getLong(data, keyOffset);
      if (((firstWord ^ prefix) & prefixMask) == 0
          && recordKeyLength == keyLength
          && (flags & ~FLAG_VALUE_PACKED) == keyFlags
          && Bytes.isEqual(data, keyOffset, storedKey, storedKeyLength)) {
        setValue(index, isValuePacked, data, keyEnd, recordValueLength);
        return true;
      }
      if (firstWord == hash && flags == FLAG_OUT_OF_LINE) {
        index.checkBound("reference end", keyOffset + BlockLayout.REFERENCE_BYTES, endOffset);
        extent = Extent.readReference(index, data, keyOffset + Long.BYTES);
      }
    }
    return false;
  }

  /** Returns the last restart point from {@code restart} on with at most {@code maxPosition}. */
  private static int findLastRestart(
      ByteBuffer data, int blockOffset, int restart, int restartCount, int maxPosition) {
    while (restart < restartCount
        && Bytes.getInt(data, blockOffset + getRestartOffset(restart + 1)) <= maxPosition) {
      restart++;
    }
    return restart;
  }

  private void setKey(byte[] key, int length) {
    RecordLimits.checkKeyLength(length);
    System.arraycopy(key, 0, rawKey, 0, length);
    keyLength = length;
  }

  private void setValue(
      PartitionIndex index, boolean isPacked, ByteBuffer data, int offset, int length)
      throws CorruptFileException {
    valueBuffer = isPacked ? unpackedValue : data;
    valueOffset = isPacked ? 0 : offset;
    valueLength =
        isPacked ? index.unpackValue(data, offset, length, unpackedValue.clear()) : length;
  }
}
