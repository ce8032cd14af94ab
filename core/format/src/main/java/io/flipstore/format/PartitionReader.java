package io.flipstore.format;

import static io.flipstore.format.BlockLayout.BLOCK_BYTES;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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
    FileChannel channel = FileChannel.open(path);
    try {
      PositionalReader file =
          (offset, destination) -> readFully(channel, path, offset, destination);
      PartitionIndex index =
          PartitionIndex.load(file, channel.size(), path.toString(), buildId, partition);
      return new PartitionReader(file, index, channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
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

  private static void readFully(FileChannel channel, Path path, long offset, ByteBuffer destination)
      throws IOException {
    long endOffset = offset + destination.remaining();
    while (destination.hasRemaining()) {
      if (channel.read(destination, endOffset - destination.remaining()) < 0) {
        throw new CorruptFileException(
            path.toString(), "size", "at least " + endOffset, channel.size());
      }
    }
  }
}
