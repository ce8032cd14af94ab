package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.netty.buffer.ByteBuf;

/**
 * Consecutive lookup frames of one connection, with the hashes of their keys. Reused for every
 * batch, and confined to one event loop.
 */
final class LookupBatch {
  static final int MAX_LOOKUP_COUNT = 32;

  final ScratchBuffer frames = new ScratchBuffer(Frames.MAX_REQUEST_BYTES);
  final int[] frameIndexes = new int[MAX_LOOKUP_COUNT];
  final int[] keyLengths = new int[MAX_LOOKUP_COUNT];

  /** Undefined for a lookup whose version is not in the catalog. */
  final long[] hashes = new long[MAX_LOOKUP_COUNT];

  int lookupCount;

  /** Consumes frames from {@code in}, which must start with a complete lookup frame. */
  void readFrames(ByteBuf in, Catalog catalog) {
    int byteCount = Math.min(in.readableBytes(), frames.capacity());
    in.getBytes(in.readerIndex(), frames.array(), 0, byteCount);
    frames.setIndex(0, byteCount);
    lookupCount = 0;
    int frameSize;
    while (lookupCount < MAX_LOOKUP_COUNT
        && (frameSize = Frames.getCompleteFrameSize(frames, Frames.MAX_REQUEST_BYTES)) != 0
        && Frames.getType(frames, frames.readerIndex()) == FrameType.TIMED_LOOKUP) {
      addLookup(
          frames.readerIndex(), Frames.getLookupKeyLength(frames, frames.readerIndex()), catalog);
      frames.skipBytes(frameSize);
    }
    in.skipBytes(frames.readerIndex());
  }

  private void addLookup(int frameIndex, int keyLength, Catalog catalog) {
    CatalogEntry entry = catalog.findEntry(frames, frameIndex);
    if (entry != null) {
      hashes[lookupCount] =
          entry.hasher.hashKey(frames.array(), frameIndex + Frames.LOOKUP_KEY_OFFSET, keyLength);
    }
    frameIndexes[lookupCount] = frameIndex;
    keyLengths[lookupCount++] = keyLength;
  }
}
