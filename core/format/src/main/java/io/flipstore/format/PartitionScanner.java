package io.flipstore.format;

import io.flipstore.protocol.Limits;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams the records of one partition file in {@link HashedRecord#FILE_ORDER}. It verifies each
 * block and extent before it returns their records, and the manifest's record count and content
 * digest at the end. It holds the records of two hashes at a time. Not thread-safe.
 */
public final class PartitionScanner implements Closeable {
  /** Streams a range of the partition file. */
  @FunctionalInterface
  public interface RangeOpener {
    InputStream openRange(long offset, long length) throws IOException;
  }

  private final RangeOpener file;
  private final PartitionIndex index;
  private final @Nullable PartitionInfo expected;
  private final InputStream blocks;
  private final RecordCursor cursor;
  private final ContentDigest digest = new ContentDigest();
  private final Checksummer checksummer = new Checksummer();
  private @Nullable InputStream extents;
  private boolean isStarted;
  private boolean isCursorOnRecord;
  private long cursorHash;

  /** The unread records of one hash, in descending order. */
  private final List<HashedRecord> pendingRecords = new ArrayList<>();

  public PartitionScanner(RangeOpener file, PartitionIndex index, PartitionInfo expected)
      throws IOException {
    this(file, index, expected, /* firstBlock= */ 0);
  }

  private PartitionScanner(
      RangeOpener file, PartitionIndex index, @Nullable PartitionInfo expected, int firstBlock)
      throws IOException {
    this.file = file;
    this.index = index;
    this.expected = expected;
    long startOffset = (long) firstBlock * BlockLayout.BLOCK_BYTES;
    blocks = file.openRange(startOffset, index.getBlockBytes() - startOffset);
    cursor = new RecordCursor(blocks, index, (data, offset, length) -> {});
    cursor.setFirstBlock(firstBlock);
  }

  /**
   * Starts at the block that holds {@code minHash}, a hash of the partition, so the first records
   * can have lower hashes. The totals are not verified.
   */
  public static PartitionScanner openAtHash(RangeOpener file, PartitionIndex index, long minHash)
      throws IOException {
    return new PartitionScanner(
        file, index, /* expected= */ null, PartitionIndex.getFirstBlock(index.findRange(minHash)));
  }

  /** Returns null after the last record. */
  public @Nullable HashedRecord readRecord() throws IOException {
    if (pendingRecords.isEmpty()) {
      readNextHash();
    }
    if (pendingRecords.isEmpty()) {
      verifyTotals();
      return null;
    }
    HashedRecord record = pendingRecords.remove(pendingRecords.size() - 1);
    if (expected != null) {
      digest.addRecord(record);
    }
    return record;
  }

  @Override
  public void close() throws IOException {
    try (blocks) {
      if (extents != null) {
        extents.close();
      }
    }
  }

  private void readNextHash() throws IOException {
    if (!isStarted) {
      isStarted = true;
      advanceCursor();
    }
    long hash = cursorHash;
    while (isCursorOnRecord && cursorHash == hash) {
      if (cursor.isReference()) {
        readExtent(hash, cursor.getExtent());
      } else {
        pendingRecords.add(cursor.decodeRecord(hash));
      }
      advanceCursor();
    }
    if (pendingRecords.size() > 1) {
      pendingRecords.sort(HashedRecord.FILE_ORDER.reversed());
    }
  }

  private void advanceCursor() throws IOException {
    isCursorOnRecord = cursor.nextBlockRecord();
    if (isCursorOnRecord) {
      cursorHash = cursor.computeHash();
    }
  }

  /** Extents are stored in the order of their references, so one stream serves them all. */
  private void readExtent(long hash, Extent extent) throws IOException {
    if (extents == null) {
      long endOffset = index.getBlockBytes() + index.getOutOfLineBytes();
      extents =
          new BufferedInputStream(
              file.openRange(extent.getFileOffset(), endOffset - extent.getFileOffset()));
    }
    byte[] data = new byte[extent.getLength() + Bytes.PADDING];
    int length = extents.readNBytes(data, 0, extent.getLength());
    if (length < extent.getLength()) {
      throw new CorruptFileException(
          index.getFileName(), "extent length", extent.getLength(), length);
    }
    ByteBuffer view = ByteBuffer.wrap(data);
    checksummer.verifyExtent(index, extent, view, 0);
    Alphabet alphabet = index.getEncoding().valueAlphabet();
    for (int offset = 0; offset < length; ) {
      index.checkBound("extent header end", offset + Extent.KEY_OFFSET, length);
      int flags = Bytes.getUnsignedShort(view, offset + Extent.FLAGS_OFFSET);
      boolean isPacked = (flags & BlockLayout.FLAG_VALUE_PACKED) != 0;
      int keyStart = offset + Extent.KEY_OFFSET;
      int keyEnd = keyStart + Bytes.getUnsignedShort(view, offset + Extent.KEY_LENGTH_OFFSET);
      int valueLength = Bytes.getInt(view, offset + Extent.VALUE_LENGTH_OFFSET);
      index.checkBound("value length", valueLength, Limits.MAX_VALUE_BYTES);
      offset = keyEnd + alphabet.getStoredLength(valueLength, isPacked);
      index.checkBound("record end", offset, length);
      pendingRecords.add(
          new HashedRecord(
              hash,
              Arrays.copyOfRange(data, keyStart, keyEnd),
              cursor.decodeValue(isPacked, view, keyEnd, valueLength)));
    }
  }

  private void verifyTotals() throws CorruptFileException {
    if (expected == null) {
      return;
    }
    if (digest.getRecordCount() != expected.recordCount()) {
      throw new CorruptFileException(
          index.getFileName(), "record count", expected.recordCount(), digest.getRecordCount());
    }
    Long expectedSum = expected.contentDigest();
    if (expectedSum != null && expectedSum != digest.getSum()) {
      throw new CorruptFileException(
          index.getFileName(),
          "content digest",
          Long.toHexString(expectedSum),
          Long.toHexString(digest.getSum()));
    }
  }
}
