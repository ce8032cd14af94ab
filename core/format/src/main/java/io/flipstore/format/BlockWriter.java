package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;
import static io.flipstore.format.BlockLayout.RESTART_INTERVAL;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Packs records, given in hash order, into the blocks of {@link BlockLayout}. */
final class BlockWriter {
  // Every record but the one with an empty key occupies at least one byte.
  private static final int MAX_PENDING_RECORDS = BLOCK_BYTES;

  private final FileOutput output;
  private final PartitionSpec spec;
  private final PositionMapper positionMapper;
  private final Encoding encoding;
  private final Checksummer checksummer = new Checksummer();
  private final byte[] blockBytes = new byte[BLOCK_BYTES];
  private final ByteBuffer block = ByteBuffer.wrap(blockBytes).order(LITTLE_ENDIAN);

  // The pending records: at most one block, plus the record that overflows it.
  private final byte[] records = new byte[BLOCK_BYTES + BlockLayout.MAX_INLINE_BYTES];
  private final int[] recordOffsets = new int[MAX_PENDING_RECORDS + 1];
  private final int[] positions = new int[MAX_PENDING_RECORDS];
  private final ColumnBuilder flagsColumn = new ColumnBuilder(MAX_PENDING_RECORDS);
  private final ColumnBuilder keyColumn = new ColumnBuilder(MAX_PENDING_RECORDS);
  private final ColumnBuilder valueColumn = new ColumnBuilder(MAX_PENDING_RECORDS);
  private int pendingCount;

  private final IntStream.Builder firstBuckets = IntStream.builder();
  private int blockCount;
  private int rangeBucket = -1;
  private int rangeBlockCount;

  BlockWriter(FileOutput output, PartitionSpec spec, Encoding encoding) {
    this.output = output;
    this.spec = spec;
    this.encoding = encoding;
    positionMapper = new PositionMapper(spec);
  }

  /** Adds a record whose key and value are adjacent in {@code source}. */
  void addRecord(
      long hash, byte[] source, int offset, int keyLength, int valueLength, boolean isCompressed)
      throws IOException {
    int end = recordOffsets[pendingCount];
    if (encoding.isRaw()) {
      System.arraycopy(source, offset, records, end, keyLength + valueLength);
      commitRecord(
          hash,
          isCompressed ? BlockLayout.FLAG_VALUE_PACKED : 0,
          keyLength,
          valueLength,
          end + keyLength + valueLength);
      return;
    }
    boolean isKeyPacked =
        encoding.keyAlphabet().storeField(source, offset, keyLength, records, end);
    end += encoding.keyAlphabet().getStoredLength(keyLength, isKeyPacked);
    boolean isValuePacked =
        encoding.valueAlphabet().storeField(source, offset + keyLength, valueLength, records, end);
    end += encoding.valueAlphabet().getStoredLength(valueLength, isValuePacked);
    int flags =
        (isKeyPacked ? BlockLayout.FLAG_KEY_PACKED : 0)
            | (isValuePacked || isCompressed ? BlockLayout.FLAG_VALUE_PACKED : 0);
    commitRecord(hash, flags, keyLength, valueLength, end);
  }

  /** Adds the reference to the extent that holds the out-of-line records of {@code hash}. */
  void addReference(long hash, long extentOffset, int extentLength, int extentChecksum)
      throws IOException {
    int start = recordOffsets[pendingCount];
    Bytes.putLong(records, start, hash);
    Extent.writeReference(extentOffset, extentLength, extentChecksum, records, start + Long.BYTES);
    int end = start + BlockLayout.REFERENCE_BYTES;
    commitRecord(hash, BlockLayout.FLAG_OUT_OF_LINE, Long.BYTES, Extent.SERIALIZED_BYTES, end);
  }

  /** Writes the last block, empty only in an empty partition, and returns the block index. */
  EliasFanoSequence finish() throws IOException {
    flushBlock(pendingCount);
    return EliasFanoSequence.of(firstBuckets.build().toArray());
  }

  int getBlockCount() {
    return blockCount;
  }

  private void commitRecord(long hash, int flags, int keyLength, int valueLength, int endOffset)
      throws IOException {
    positions[pendingCount] = positionMapper.getPosition(hash);
    flagsColumn.setValue(pendingCount, flags);
    keyColumn.setValue(pendingCount, keyLength);
    valueColumn.setValue(pendingCount, valueLength);
    recordOffsets[++pendingCount] = endOffset;
    while (getPendingBytes() > BlockLayout.PAYLOAD_BYTES) {
      flushBlock(findBlockEnd());
    }
  }

  private int getPendingBytes() {
    return BlockLayout.getRecordsOffset(pendingCount, getDescriptorBits())
        + recordOffsets[pendingCount];
  }

  private int getDescriptorBits() {
    return flagsColumn.getBitWidth() + keyColumn.getBitWidth() + valueColumn.getBitWidth();
  }

  /** Ends the block before the overflowing record's bucket, unless that bucket fills the block. */
  private int findBlockEnd() {
    int last = pendingCount - 1;
    int bucket = encoding.getBucket(positions[last]);
    int end = last;
    while (end > 0 && encoding.getBucket(positions[end - 1]) == bucket) {
      end--;
    }
    return end == 0 ? last : end;
  }

  private void flushBlock(int recordCount) throws IOException {
    addIndexEntry(encoding.getBucket(positions[0]));
    selectDescriptors(0, recordCount);
    encodeBlock(recordCount);
    output.writeBuffer(block);
    blockCount++;

    int flushedBytes = recordOffsets[recordCount];
    System.arraycopy(records, flushedBytes, records, 0, recordOffsets[pendingCount] - flushedBytes);
    pendingCount -= recordCount;
    for (int index = 0; index < pendingCount; index++) {
      positions[index] = positions[recordCount + index];
      recordOffsets[index + 1] = recordOffsets[recordCount + index + 1] - flushedBytes;
    }
    selectDescriptors(recordCount, pendingCount);
  }

  private void selectDescriptors(int start, int count) {
    flagsColumn.selectValues(start, count);
    keyColumn.selectValues(start, count);
    valueColumn.selectValues(start, count);
  }

  private void addIndexEntry(int bucket) throws IOException {
    rangeBlockCount = bucket == rangeBucket ? rangeBlockCount + 1 : 1;
    rangeBucket = bucket;
    if (rangeBlockCount > BlockLayout.MAX_RANGE_BLOCKS) {
      throw new IOException(
          "Colliding key hashes fill more than %d blocks of partition %d: use another hash seed"
              .formatted(BlockLayout.MAX_RANGE_BLOCKS, spec.partition()));
    }
    if (blockCount == BlockLayout.MAX_BLOCK_COUNT) {
      throw new IOException(
          "Partition %d needs more than %d blocks: use more than %d partitions"
              .formatted(spec.partition(), BlockLayout.MAX_BLOCK_COUNT, spec.partitionCount()));
    }
    firstBuckets.add(bucket);
  }

  private void encodeBlock(int recordCount) {
    Arrays.fill(blockBytes, (byte) 0);
    for (int restart = 1; restart <= BlockLayout.getRestartCount(recordCount); restart++) {
      int offset = BlockLayout.getRestartOffset(restart);
      int index = restart * RESTART_INTERVAL;
      block.putInt(offset, positions[index]);
      block.putShort(offset + BlockLayout.RESTART_RECORD_OFFSET, (short) recordOffsets[index]);
    }
    int descriptorBits = getDescriptorBits();
    int descriptorsOffset = BlockLayout.getDescriptorsOffset(recordCount);
    for (int index = 0; descriptorBits > 0 && index < recordCount; index++) {
      long descriptor = valueColumn.getDelta(index);
      descriptor = (descriptor << keyColumn.getBitWidth()) | keyColumn.getDelta(index);
      descriptor = (descriptor << flagsColumn.getBitWidth()) | flagsColumn.getDelta(index);
      Bytes.putBits(blockBytes, descriptorsOffset, index * descriptorBits, descriptor);
    }
    int recordsOffset = BlockLayout.getRecordsOffset(recordCount, descriptorBits);
    block
        .put(recordsOffset, records, 0, recordOffsets[recordCount])
        .putShort(BlockLayout.RECORD_COUNT_OFFSET, (short) recordCount)
        .putShort(BlockLayout.FLAGS_COLUMN_OFFSET, flagsColumn.encodeColumn())
        .putShort(BlockLayout.KEY_COLUMN_OFFSET, keyColumn.encodeColumn())
        .putShort(BlockLayout.VALUE_COLUMN_OFFSET, valueColumn.encodeColumn());
    block.putInt(
        BlockLayout.CHECKSUM_OFFSET, checksummer.checksumBlock(spec, blockCount, block, 0));
  }
}
