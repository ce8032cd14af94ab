package io.flipstore.server.storage;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.DirectFiles;
import io.flipstore.service.Errors;
import io.flipstore.storage.PartitionIndex;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads and writes whole files in small chunks, within the transfer budget. Thread-safe. */
public final class PacedDisk {
  public static final int ALIGNMENT_BYTES = PartitionIndex.ALIGNMENT_BYTES;

  /** Without direct I/O, this bounds the dirty pages that the kernel writes back at once. */
  private static final long FALLBACK_SYNC_BYTES = 1 << 20;

  private final RateLimiter budget;
  private final int chunkBytes;
  private final boolean isDirect;
  private final long maxUnsyncedBytes;

  public PacedDisk(ServerSettings settings, boolean supportsDirectIo, RateLimiter budget) {
    this.budget = budget;
    chunkBytes = Math.toIntExact(settings.writeSize().bytes());
    isDirect = settings.directIo() && supportsDirectIo;
    maxUnsyncedBytes =
        settings.directIo() && !supportsDirectIo ? FALLBACK_SYNC_BYTES : Long.MAX_VALUE;
  }

  /** Returns why an aligned direct read of {@code file} fails, or null if it succeeds. */
  public static @Nullable String probeDirectIo(Path file) {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file, DirectFiles.DIRECT)) {
      channel.read(arena.allocate(ALIGNMENT_BYTES, ALIGNMENT_BYTES).asByteBuffer(), 0);
      return null;
    } catch (IOException | UnsupportedOperationException e) {
      return Errors.describe(e);
    }
  }

  public int getChunkBytes() {
    return chunkBytes;
  }

  public PacedFile openFile(Path file, StandardOpenOption... modes) throws IOException {
    Set<OpenOption> options = new HashSet<>(List.of(modes));
    if (isDirect) {
      options.add(DirectFiles.DIRECT);
    }
    return new PacedFile(FileChannel.open(file, options));
  }

  /** An open file, for one thread. Offsets and lengths are multiples of the alignment. */
  public final class PacedFile implements Closeable {
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer = arena.allocate(chunkBytes, ALIGNMENT_BYTES).asByteBuffer();
    private final FileChannel channel;
    private long unsyncedBytes;

    private PacedFile(FileChannel channel) {
      this.channel = channel;
    }

    public long getSizeBytes() throws IOException {
      return channel.size();
    }

    /** Returns the chunk at {@code offset}, which is empty at the end. The next call reuses it. */
    public ByteBuffer readChunk(long offset) throws IOException {
      channel.read(buffer.clear(), offset);
      budget.acquireBytes(buffer.position());
      return buffer.flip();
    }

    public void writeChunk(long offset, byte[] chunk, int length) throws IOException {
      buffer.clear().put(chunk, 0, length).flip();
      budget.acquireBytes(length);
      while (buffer.hasRemaining()) {
        channel.write(buffer, offset + buffer.position());
      }
      unsyncedBytes += length;
      if (unsyncedBytes >= maxUnsyncedBytes) {
        syncData();
      }
    }

    public void syncData() throws IOException {
      channel.force(false);
      unsyncedBytes = 0;
    }

    @Override
    public void close() throws IOException {
      try (arena) {
        channel.close();
      }
    }
  }
}
