package io.flipstore.server.lookup.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.flipstore.format.PartitionIndex;
import io.flipstore.server.lookup.system.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * What a server keeps of one file in native memory, to save disk reads. One thread fills it before
 * it is published. After that it is thread-safe: a read that overlaps {@link #close} has no result.
 */
public final class ResidentData implements AutoCloseable {
  /** Under 1% of absent keys then pass the filter. */
  private static final int FILTER_BYTES_PER_KEY = 2;

  private static final int BITS_SET_PER_KEY = 5;

  /** The content of the memory. */
  public enum Kind {
    /** A copy of the block section, which has all records but the out-of-line ones. */
    BLOCKS,
    /** A Bloom filter of the key hashes, with all bits of a key in one word. */
    KEY_FILTER;

    public long getSizeBytes(PartitionIndex index) {
      return this == BLOCKS
          ? index.getBlockBytes()
          : Math.ceilDiv(
                  Math.max(1, index.getRecordCount() * FILTER_BYTES_PER_KEY),
                  PartitionIndex.ALIGNMENT_BYTES)
              * PartitionIndex.ALIGNMENT_BYTES;
    }
  }

  @FunctionalInterface
  interface PageSource {
    MemorySegment reservePages(long sizeBytes, Arena arena) throws IOException;
  }

  private final Arena arena = Arena.ofShared();
  private final Kind kind;
  private final MemorySegment memory;
  private volatile boolean isClosed;

  public ResidentData(Kind kind, PartitionIndex index) throws IOException {
    this(kind, kind.getSizeBytes(index), Libc::reservePages);
  }

  ResidentData(Kind kind, long sizeBytes, PageSource pages) throws IOException {
    this.kind = kind;
    memory = pages.reservePages(sizeBytes, arena);
    try {
      Libc.commitPages(memory);
    } catch (IOException e) {
      arena.close();
      throw e;
    }
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns the memory that must receive the given range of the block section. */
  public ByteBuffer getBlockBuffer(long offset, int length) {
    return memory.asSlice(offset, length).asByteBuffer();
  }

  public void addHash(long hash) {
    long offset = getWordOffset(hash);
    memory.set(JAVA_LONG, offset, memory.get(JAVA_LONG, offset) | computeBits(hash));
  }

  /** Returns true only if the file has no key with {@code hash}. */
  public boolean excludesHash(long hash) {
    try {
      return kind == Kind.KEY_FILTER
          && (~memory.get(JAVA_LONG, getWordOffset(hash)) & computeBits(hash)) != 0
          && isStillOpen();
    } catch (IllegalStateException _) {
      return false; // The arena is closed.
    }
  }

  /** Fills {@code destination} from {@code offset} of the file, or returns false. */
  public boolean copyBlocks(long offset, MemorySegment destination) {
    if (kind != Kind.BLOCKS || offset + destination.byteSize() > memory.byteSize()) {
      return false;
    }
    try {
      MemorySegment.copy(memory, offset, destination, 0, destination.byteSize());
      return isStillOpen();
    } catch (IllegalStateException _) {
      return false; // The arena is closed.
    }
  }

  /** Overwrites the memory, as a purge requires, and returns it to the system. */
  @Override
  public void close() {
    close(memory.byteSize());
  }

  /** Overwrites only the first {@code usedBytes}, because a write allocates an unused page. */
  public void close(long usedBytes) {
    isClosed = true;
    VarHandle.fullFence();
    memory.asSlice(0, usedBytes).fill((byte) 0);
    arena.close();
  }

  private boolean isStillOpen() {
    VarHandle.acquireFence();
    return !isClosed;
  }

  // The high bits of a hash select the partition, so they are equal within a file.
  private long getWordOffset(long hash) {
    return (((hash & 0xFFFF_FFFFL) * (memory.byteSize() / Long.BYTES)) >>> 32) * Long.BYTES;
  }

  private static long computeBits(long hash) {
    long mixed = hash * 0x9E37_79B9_7F4A_7C15L;
    long bits = 0;
    for (int index = 1; index <= BITS_SET_PER_KEY; index++) {
      bits |= 1L << (mixed >>> (Long.SIZE - 6 * index));
    }
    return bits;
  }
}
