package io.flipstore.server.lookup.memory;

import io.flipstore.format.HashScanner;
import io.flipstore.format.PartitionIndex;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.disk.ResidentData;
import io.flipstore.server.lookup.disk.ResidentData.Kind;
import io.flipstore.server.pacing.DiskPacer;
import io.flipstore.server.pacing.RateLimiter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Reads one file's {@link ResidentData}, and owns it until {@link #close}. Thread-safe. */
public final class FileLoad implements AutoCloseable {
  private static final int CHUNK_BYTES = DiskPacer.MIN_OPERATION_BYTES;
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(FileLoad.class));

  final Kind kind;

  private final OpenPartition file;
  private final RateLimiter limiter;
  private @Nullable ResidentData published;
  private volatile long allocatedBytes;
  private volatile boolean hasEnded;
  private volatile boolean isClosed;

  public FileLoad(OpenPartition file, Kind kind, RateLimiter limiter) {
    this.file = file;
    this.kind = kind;
    this.limiter = limiter;
  }

  /** Blocks until lookups use the data, or the load has failed. Call it once. */
  public void loadData() {
    try {
      if (!isClosed) {
        fillAndPublish(new ResidentData(kind, file.getIndex()));
      }
    } catch (ClosedChannelException _) {
      // The file or this load was closed.
    } catch (IOException e) {
      // Lookups and the scrub report damage.
      ERRORS.warn("Cannot load a file into memory, so its lookups read the disk", e);
    } finally {
      hasEnded = true;
    }
  }

  /** Returns whether {@link #loadData} has returned, also after a failure. */
  boolean hasEnded() {
    return hasEnded;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Erases the data. It does not wait for a running read, which a hung disk may block. */
  @Override
  public synchronized void close() {
    isClosed = true;
    if (published != null) {
      file.setResidentData(null);
      published.close();
      published = null;
    }
  }

  private void fillAndPublish(ResidentData data) throws IOException {
    boolean isPublished = false;
    try {
      if (kind == Kind.BLOCKS) {
        readBlocks(data);
      } else {
        buildFilter(data);
      }
      isPublished = tryPublish(data);
    } finally {
      if (!isPublished) {
        data.close(allocatedBytes);
        allocatedBytes = 0;
      }
    }
  }

  private synchronized boolean tryPublish(ResidentData data) {
    if (!isClosed) {
      published = data;
      file.setResidentData(data);
    }
    return !isClosed;
  }

  /** Each lookup verifies the checksum of its block, as it does after a disk read. */
  private void readBlocks(ResidentData data) throws IOException {
    for (long offset = 0; offset < file.getIndex().getBlockBytes(); offset += CHUNK_BYTES) {
      allocatedBytes = offset + getChunkLength(offset);
      readChunk(offset, data.getBlockBuffer(offset, getChunkLength(offset)));
    }
  }

  private void buildFilter(ResidentData data) throws IOException {
    allocatedBytes = kind.getSizeBytes(file.getIndex());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment chunk = arena.allocate(CHUNK_BYTES, PartitionIndex.ALIGNMENT_BYTES);
      try {
        HashScanner.scanHashes(
            new BlockStream(chunk.asByteBuffer().limit(0)), file.getIndex(), data::addHash);
      } finally {
        chunk.fill((byte) 0);
      }
    }
  }

  private int getChunkLength(long offset) {
    return (int) Math.min(CHUNK_BYTES, file.getIndex().getBlockBytes() - offset);
  }

  private void readChunk(long offset, ByteBuffer destination) throws IOException {
    limiter.acquireBytes(destination.remaining());
    if (isClosed || !file.beginRead()) {
      throw new ClosedChannelException();
    }
    try {
      file.readBlocking(offset, destination);
    } finally {
      file.endRead();
    }
  }

  private final class BlockStream extends InputStream {
    private final ByteBuffer chunk;
    private long nextOffset;

    BlockStream(ByteBuffer chunk) {
      this.chunk = chunk;
    }

    @Override
    public int read() throws IOException {
      return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (!fillChunk()) {
        return -1;
      }
      int byteCount = Math.min(length, chunk.remaining());
      chunk.get(target, offset, byteCount);
      return byteCount;
    }

    private boolean fillChunk() throws IOException {
      if (!chunk.hasRemaining()) {
        readChunk(nextOffset, chunk.clear().limit(getChunkLength(nextOffset)));
        nextOffset += chunk.flip().limit();
      }
      return chunk.hasRemaining();
    }
  }
}
