package io.flipstore.spark;

import java.io.EOFException;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.io.compress.BlockDecompressorStream;
import org.apache.hadoop.io.compress.Decompressor;

/**
 * Decompresses Hadoop's Snappy and LZ4 blocks. Hadoop's own stream reports a normal end at a
 * truncated block, and at any failure to read a block's header.
 */
final class CheckedBlockStream extends BlockDecompressorStream {
  private final FSDataInputStream stored;
  private final long sizeBytes;
  private long chunkEndOffset;

  CheckedBlockStream(FSDataInputStream stored, long sizeBytes, Decompressor decompressor)
      throws IOException {
    super(stored, decompressor);
    this.stored = stored;
    this.sizeBytes = sizeBytes;
  }

  @Override
  protected int getCompressedData() throws IOException {
    try {
      int length = super.getCompressedData();
      chunkEndOffset = stored.getPos();
      return length;
    } catch (EOFException e) {
      throw new IOException("it is truncated", e);
    }
  }

  @Override
  protected int decompress(byte[] target, int offset, int length) throws IOException {
    int count = super.decompress(target, offset, length);
    // A writer may end with the header of an empty block.
    long unusedBytes = sizeBytes - chunkEndOffset;
    if (count < 0
        && unusedBytes != 0
        && (unusedBytes != Integer.BYTES || stored.getPos() != sizeBytes)) {
      throw new IOException("it is truncated, or unreadable from offset " + chunkEndOffset);
    }
    return count;
  }
}
