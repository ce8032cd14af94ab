package io.flipstore.lookup;

import io.flipstore.protocol.Limits;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;

/**
 * Loads the cache entries of pipelined lookups together. One after the other, each lookup would
 * wait for main memory twice. Confined to one event loop.
 */
final class CachePrefetcher {
  static final int BATCH_SIZE = 32;

  private final SharedState shared;
  private final byte[] key = new byte[Limits.MAX_KEY_BYTES];
  private final long[] hashes = new long[BATCH_SIZE];

  @SuppressWarnings(
      "UnusedVariable") // Storing the loaded bytes keeps the compiler from removing the loads.
  private int loadedSum;

  CachePrefetcher(SharedState shared) {
    this.shared = shared;
  }

  /**
   * Prefetches for up to {@link #BATCH_SIZE} LOOKUP frames at the reader index, without consuming
   * them.
   */
  void prefetchFrames(ByteBuf in) {
    int firstIndex = in.readerIndex();
    int count = 0;
    for (int frameSize;
        count < BATCH_SIZE
            && (frameSize = Frames.getCompleteFrameSize(in, Frames.MAX_REQUEST_BYTES)) != 0;
        in.skipBytes(frameSize)) {
      int frameIndex = in.readerIndex();
      if (Frames.getType(in, frameIndex) != FrameType.LOOKUP) {
        break;
      }
      int keyLength = Frames.getLookupKeyLength(frameSize);
      CatalogEntry entry = shared.catalog.findEntry(in, frameIndex);
      if (entry == null) {
        break;
      }
      in.getBytes(frameIndex + Frames.LOOKUP_KEY_OFFSET, key, 0, keyLength);
      hashes[count++] = entry.hasher.hashKey(key, 0, keyLength);
    }
    in.readerIndex(firstIndex);
    loadedSum = shared.cache.loadEntries(hashes, count);
  }
}
