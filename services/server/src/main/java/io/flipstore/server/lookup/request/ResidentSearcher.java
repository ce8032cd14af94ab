package io.flipstore.server.lookup.request;

import io.flipstore.format.PartitionIndex;
import io.flipstore.format.RecordSearcher;
import io.flipstore.format.SearchResult;
import io.flipstore.server.lookup.disk.ResidentData;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a file's {@link ResidentData}. It works on a copy of the block, so the data may be
 * released at any time. Confined to one event loop.
 */
final class ResidentSearcher {
  private static final int BLOCK_BYTES = PartitionIndex.ALIGNMENT_BYTES;
  private static final byte[] EMPTY_BLOCK = new byte[BLOCK_BYTES];

  private final MemorySegment block = Arena.ofAuto().allocate(BLOCK_BYTES, BLOCK_BYTES);
  private final ByteBuffer blockBuffer = block.asByteBuffer();
  private boolean hasBlock;

  /**
   * Returns null if only the disk can tell. After any other result, {@code read.data} is valid
   * until the caller calls {@link #eraseBlock}.
   */
  @Nullable SearchResult searchKey(DiskRead read, ResidentData data, RecordSearcher searcher) {
    read.data = blockBuffer;
    if (data.excludesHash(read.hash)) {
      return SearchResult.ABSENT;
    }
    if (read.length != BLOCK_BYTES || data.getKind() != ResidentData.Kind.BLOCKS) {
      return null;
    }
    hasBlock = true;
    try {
      if (data.copyBlocks(read.fileOffset, block)) {
        return searcher.searchBlocks(
            read.partition.getIndex(),
            read.blockRange,
            blockBuffer,
            0,
            read.key,
            read.keyLength,
            read.hash);
      }
    } catch (IOException _) {
      // The disk read shows whether the file is damaged too.
    }
    eraseBlock();
    return null;
  }

  /** A purged record must not stay in memory until a later lookup overwrites it. */
  void eraseBlock() {
    if (hasBlock) {
      blockBuffer.put(0, EMPTY_BLOCK);
      hasBlock = false;
    }
  }
}
