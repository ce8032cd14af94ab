package io.flipstore.server.storage;

import io.flipstore.format.PartitionIndex;
import io.flipstore.server.lookup.system.Libc;
import io.flipstore.server.pacing.DiskPacer;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * A file that is read or written in chunks, at the pace of its {@link Volume}. For one thread.
 * Offsets and lengths are multiples of {@link PartitionIndex#ALIGNMENT_BYTES}.
 */
public final class PacedFile implements Closeable {
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long MIN_FILE_BYTES_FOR_HUGE_PAGE = 16 << 20;

  private final Arena arena = Arena.ofConfined();
  private final FileChannel channel;
  private final DiskPacer pacer;
  private final DiskHealth health;
  private final ByteBuffer buffer;
  private final long maxUnsyncedBytes;
  private long unsyncedBytes;

  PacedFile(
      FileChannel channel,
      DiskPacer pacer,
      DiskHealth health,
      long fileBytes,
      long maxChunkBytes,
      long maxUnsyncedBytes) {
    this.channel = channel;
    this.pacer = pacer;
    this.health = health;
    this.maxUnsyncedBytes = maxUnsyncedBytes;
    // A damaged file may have any size.
    long blockCount = Math.max(1, Math.ceilDiv(fileBytes, PartitionIndex.ALIGNMENT_BYTES));
    long chunkBytes = Math.min(maxChunkBytes, blockCount * PartitionIndex.ALIGNMENT_BYTES);
    if (Libc.IS_AVAILABLE && fileBytes >= MIN_FILE_BYTES_FOR_HUGE_PAGE) {
      // A chunk in contiguous memory is one disk request. On small pages, 1 MiB may be split in
      // two.
      MemorySegment memory = arena.allocate(Math.max(chunkBytes, HUGE_PAGE_BYTES), HUGE_PAGE_BYTES);
      Libc.requestHugePages(memory);
      buffer = memory.asSlice(0, chunkBytes).asByteBuffer();
    } else {
      buffer = arena.allocate(chunkBytes, PartitionIndex.ALIGNMENT_BYTES).asByteBuffer();
    }
  }

  public long getSizeBytes() throws IOException {
    return channel.size();
  }

  /** Returns the file's one buffer, with room for the next chunk of at most {@code maxBytes}. */
  public ByteBuffer prepareChunk(long maxBytes) {
    return buffer
        .clear()
        .limit((int) Math.min(Math.min(maxBytes, buffer.capacity()), pacer.getOperationBytes()));
  }

  /** Returns the chunk at {@code offset}, which is empty at the end. The next call reuses it. */
  public ByteBuffer readChunk(long offset) throws IOException {
    return readChunk(offset, /* usesBudget= */ true);
  }

  /** Without {@code usesBudget}, the caller's writes must pace the reads. */
  public ByteBuffer readChunk(long offset, boolean usesBudget) throws IOException {
    prepareChunk(Long.MAX_VALUE);
    pacer.runOperation(
        usesBudget ? Math.clamp(channel.size() - offset, 0, buffer.limit()) : 0,
        () -> {
          try (var _ = health.reads.beginOperation()) {
            channel.read(buffer, offset);
          }
        });
    return buffer.flip();
  }

  /** Writes the buffer of {@link #prepareChunk}, which the caller has filled and flipped. */
  public void writeChunk(long offset, ByteBuffer chunk) throws IOException {
    pacer.runOperation(chunk.limit(), () -> writeFully(offset, chunk));
  }

  public void syncData() throws IOException {
    try (var _ = health.writes.beginOperation()) {
      channel.force(false);
    }
    unsyncedBytes = 0;
  }

  @Override
  public void close() throws IOException {
    try (arena) {
      channel.close();
    }
  }

  private void writeFully(long offset, ByteBuffer chunk) throws IOException {
    try (var _ = health.writes.beginOperation()) {
      while (chunk.hasRemaining()) {
        unsyncedBytes += channel.write(chunk, offset + chunk.position());
      }
    }
    if (unsyncedBytes >= maxUnsyncedBytes) {
      syncData();
    }
  }
}
