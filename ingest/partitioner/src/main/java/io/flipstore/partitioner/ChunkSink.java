package io.flipstore.partitioner;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Divides hashes among buckets, and receives each bucket's {@link SpillRecord}s in chunks. */
public interface ChunkSink {
  int getBucketCount();

  /** Returns the index of the bucket that holds {@code hash}. */
  int getIndex(long hash);

  /**
   * Receives whole records in a heap buffer.
   *
   * @param mayRetain whether the caller will not modify {@code chunk} again
   */
  void appendChunk(int index, ByteBuffer chunk, int recordCount, boolean mayRetain)
      throws IOException;
}
