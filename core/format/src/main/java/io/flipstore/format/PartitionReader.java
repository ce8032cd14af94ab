package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reads one partition file with blocking I/O, for tools and tests. Not thread-safe. */
public final class PartitionReader implements Closeable {
  private static final int VERIFY_READ_BYTES = 4 << 20;

  private final PositionalReader file;
  private final Closeable resource;
  private final PartitionIndex index;
  private final KeyHasher hasher;
  private final RecordSearcher searcher = new RecordSearcher();

  /** Reads through {@code file}, which stays owned by the caller. */
  public PartitionReader(PositionalReader file, PartitionIndex index) {
    this(file, index, () -> {});
  }

  private PartitionReader(PositionalReader file, PartitionIndex index, Closeable resource) {
    this.file = file;
    this.index = index;
    this.resource = resource;
    hasher = new KeyHasher(index.getSpec().hashSeed());
  }

  /** Opens a local file; fails as {@link PartitionIndex#load} does. */
  public static PartitionReader open(Path path, BuildId buildId, int partition) throws IOException {
    FileHandle handle = FileHandle.open(path);
    try {
      PartitionReader reader = open(handle, buildId, partition);
      return new PartitionReader(reader.file, reader.index, handle);
    } catch (IOException | RuntimeException e) {
      handle.close();
      throw e;
    }
  }

  /** Reads through {@code handle}, which stays owned by the caller. */
  public static PartitionReader open(FileHandle handle, BuildId buildId, int partition)
      throws IOException {
    PositionalReader file = (offset, destination) -> readFully(handle, offset, destination);
    String name = handle.getPath().toString();
    return new PartitionReader(
        file, PartitionIndex.load(file, handle.getSizeBytes(), name, buildId, partition));
  }

  public PartitionIndex getIndex() {
    return index;
  }

  /** Returns the value of {@code key}, or null if this partition does not hold it. */
  public byte @Nullable [] get(byte[] key) throws IOException {
    return get(key, hasher.hashKey(key));
  }

  byte @Nullable [] get(byte[] key, long hash) throws IOException {
    long range = index.findRange(hash);
    ByteBuffer data =
        readRange(PartitionIndex.getRangeOffset(range), PartitionIndex.getRangeLength(range));
    SearchResult result = searcher.searchBlocks(index, range, data, 0, key, key.length, hash);
    if (result == SearchResult.OUT_OF_LINE) {
      Extent extent = searcher.getExtent();
      data = readRange(extent.getReadOffset(), extent.getReadLength());
      result = searcher.searchExtent(index, extent, data, 0, key, key.length);
    }
    if (result == SearchResult.ABSENT) {
      return null;
    }
    byte[] value = new byte[searcher.getValueLength()];
    searcher.getValueBuffer().get(searcher.getValueOffset(), value);
    return value;
  }

  /**
   * Reads the whole file and checks it against {@code manifest}: identity, record count, every
   * block checksum and the file checksum.
   *
   * @throws CorruptFileException on any mismatch
   */
  public void verifyFile(Manifest manifest) throws IOException {
    PartitionSpec spec = index.getSpec();
    checkField(
        "format version", manifest.formatVersion(), index.getDictionary().getFormatVersion());
    checkField("hash seed", manifest.hashSeed(), spec.hashSeed());
    checkField("partition count", manifest.getPartitionCount(), spec.partitionCount());
    PartitionInfo expected = manifest.partitions().get(spec.partition());
    checkField("size", expected.sizeBytes(), index.getFileBytes());
    checkField("record count", expected.recordCount(), index.getRecordCount());
    Checksummer checksummer = new Checksummer();
    FileVerifier verifier = new FileVerifier(expected);
    for (long offset = 0; offset < expected.sizeBytes(); offset += VERIFY_READ_BYTES) {
      int length = (int) Math.min(VERIFY_READ_BYTES, expected.sizeBytes() - offset);
      ByteBuffer data = readRange(offset, length);
      long blocksEnd = Math.min(length, index.getBlockBytes() - offset);
      for (int blockOffset = 0; blockOffset < blocksEnd; blockOffset += BLOCK_BYTES) {
        checksummer.verifyBlock(
            index, (int) ((offset + blockOffset) / BLOCK_BYTES), data, blockOffset);
      }
      verifier.addBytes(data);
    }
    verifier.verifyFile(index.getFileName());
  }

  @Override
  public void close() throws IOException {
    resource.close();
  }

  private void checkField(String field, long expected, long actual) throws CorruptFileException {
    if (actual != expected) {
      throw new CorruptFileException(index.getFileName(), field, expected, actual);
    }
  }

  private ByteBuffer readRange(long offset, int length) throws IOException {
    ByteBuffer data = ByteBuffer.allocate(length);
    file.readFully(offset, data);
    return data.clear();
  }

  private static void readFully(FileHandle handle, long offset, ByteBuffer destination)
      throws IOException {
    byte[] bytes = new byte[destination.remaining()];
    if (handle.openStream(offset).readNBytes(bytes, 0, bytes.length) < bytes.length) {
      throw new CorruptFileException(
          handle.getPath().toString(),
          "size",
          "at least " + (offset + bytes.length),
          handle.getSizeBytes());
    }
    destination.put(bytes);
  }
}
