package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * Patches a valid partition file and repairs its checksums, so that malformed content reaches the
 * parsers. Any exception other than the two documented ones is a bug.
 */
public final class PartitionFuzzTarget {
  static final int PATCH_BYTES = 3;
  static final PartitionFuzzTarget FORMAT_1 =
      new PartitionFuzzTarget(TestRecords.generateRecordsOfEveryKind(), ValueDictionary.NONE);
  static final PartitionFuzzTarget FORMAT_2 =
      new PartitionFuzzTarget(
          TestRecords.generateCompressibleRecordsOfEveryKind(), TestRecords.trainDictionary());
  private static final RecordSearcher SEARCHER = new RecordSearcher();

  final InMemoryPartition intact;
  private final List<HashedRecord> records;

  private PartitionFuzzTarget(List<HashedRecord> records, ValueDictionary dictionary) {
    this.records = records;
    try {
      intact = InMemoryPartition.of(InMemoryPartition.SPEC, records, dictionary);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The entry point for Jazzer. */
  public static void fuzzerTestOneInput(byte[] patches) throws IOException {
    FORMAT_1.tryReadPatchedFile(patches);
    FORMAT_2.tryReadPatchedFile(patches);
  }

  /** Returns false if the file is rejected. A patch is a big-endian u16 offset and a byte. */
  boolean tryReadPatchedFile(byte[] patches) throws IOException {
    InMemoryPartition partition = intact.withBytes(applyPatches(intact.bytes, patches));
    repairChecksums(partition.bytes, intact.loadIndex());
    try {
      PartitionIndex index = partition.loadIndex();
      for (HashedRecord record : records) {
        searchRecord(index, ByteBuffer.wrap(partition.bytes), record);
      }
      return true;
    } catch (CorruptFileException | UnsupportedFormatException e) {
      return false;
    }
  }

  static byte[] applyPatches(byte[] original, byte[] patches) {
    byte[] bytes = original.clone();
    ByteBuffer input = ByteBuffer.wrap(patches);
    while (input.remaining() >= PATCH_BYTES) {
      bytes[input.getChar() % bytes.length] = input.get();
    }
    return bytes;
  }

  static void repairFooterChecksum(byte[] bytes) {
    ByteBuffer file = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    int offset = bytes.length - Footer.BYTES;
    file.putInt(
        offset + Footer.CHECKSUM_OFFSET,
        new Checksummer().checksumRange(file, offset, Footer.CHECKSUM_OFFSET));
  }

  private static void repairChecksums(byte[] bytes, PartitionIndex layout) {
    ByteBuffer file = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    Checksummer checksummer = new Checksummer();
    for (int offset = 0; offset < layout.getBlockBytes(); offset += BLOCK_BYTES) {
      file.putInt(
          offset + BlockLayout.CHECKSUM_OFFSET,
          checksummer.checksumBlock(layout.getSpec(), offset / BLOCK_BYTES, file, offset));
    }
    int indexOffset = (int) (layout.getBlockBytes() + layout.getOutOfLineBytes());
    int footerOffset = bytes.length - Footer.BYTES;
    file.putInt(
        footerOffset + Footer.CHECKSUM_OFFSET - Integer.BYTES,
        checksummer.checksumRange(file, indexOffset, footerOffset - indexOffset));
    repairFooterChecksum(bytes);
  }

  private static void searchRecord(PartitionIndex index, ByteBuffer file, HashedRecord record)
      throws IOException {
    byte[] key = record.getKey();
    long range = index.findRange(record.getHash());
    ByteBuffer data =
        file.slice(
            (int) PartitionIndex.getRangeOffset(range), PartitionIndex.getRangeLength(range));
    SearchResult result =
        SEARCHER.searchBlocks(index, range, data, 0, key, key.length, record.getHash());
    if (result == SearchResult.OUT_OF_LINE) {
      Extent extent = repairExtentChecksum(index, file, SEARCHER.getExtent());
      data = file.slice((int) extent.getReadOffset(), extent.getReadLength());
      result = SEARCHER.searchExtent(index, extent, data, 0, key, key.length);
    }
    if (result == SearchResult.FOUND) {
      Objects.checkFromIndexSize(
          SEARCHER.getValueOffset(), SEARCHER.getValueLength(), SEARCHER.getValueBuffer().limit());
    }
  }

  private static Extent repairExtentChecksum(PartitionIndex index, ByteBuffer file, Extent extent)
      throws IOException {
    byte[] reference = new byte[Extent.SERIALIZED_BYTES];
    int checksum =
        new Checksummer().checksumRange(file, (int) extent.getFileOffset(), extent.getLength());
    Extent.writeReference(
        extent.getFileOffset() - index.getBlockBytes(), extent.getLength(), checksum, reference, 0);
    return Extent.readReference(index, ByteBuffer.wrap(reference), 0);
  }
}
