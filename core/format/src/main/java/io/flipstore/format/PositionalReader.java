package io.flipstore.format;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads ranges of one file. */
@FunctionalInterface
public interface PositionalReader {
  /**
   * Fills the heap buffer {@code destination} with the bytes at {@code offset}. The offset and the
   * length are multiples of {@link PartitionIndex#ALIGNMENT_BYTES}.
   */
  void readFully(long offset, ByteBuffer destination) throws IOException;
}
