package io.flipstore.server.lookup;

import io.flipstore.protocol.BuildId;
import io.flipstore.storage.PartitionIndex;
import io.netty.channel.unix.FileDescriptor;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A partition file with its verified index, from {@link LookupServer#openPartition}. Thread-safe.
 */
public final class OpenPartition implements Closeable {
  private static final int CLOSED_BIT = Integer.MIN_VALUE;

  private static final AtomicLong LAST_FILE_ID = new AtomicLong();

  private final long fileId = LAST_FILE_ID.incrementAndGet();
  private final Path path;
  private final PartitionIndex index;
  private final boolean isDirect;
  // io_uring needs a raw descriptor, which a FileChannel hides. Only one of the two stays open.
  private final FileChannel channel;
  private final @Nullable FileDescriptor descriptor;

  /** The count of running reads, plus {@link #CLOSED_BIT}. */
  private final AtomicInteger state = new AtomicInteger();

  private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
  private final AtomicBoolean isDamaged = new AtomicBoolean();

  private OpenPartition(
      Path path,
      PartitionIndex index,
      boolean isDirect,
      FileChannel channel,
      @Nullable FileDescriptor descriptor) {
    this.path = path;
    this.index = index;
    this.isDirect = isDirect;
    this.channel = channel;
    this.descriptor = descriptor;
  }

  static OpenPartition open(
      Path path, BuildId buildId, int partition, boolean prefersDirect, boolean needsDescriptor)
      throws IOException {
    FileChannel directChannel = prefersDirect ? DirectFiles.openIfSupported(path) : null;
    boolean isDirect = directChannel != null;
    FileChannel channel = directChannel != null ? directChannel : FileChannel.open(path);
    try {
      PartitionIndex index =
          PartitionIndex.load(
              (offset, destination) -> readIntoHeap(channel, offset, destination),
              channel.size(),
              path.toString(),
              buildId,
              partition);
      if (!needsDescriptor) {
        return new OpenPartition(path, index, isDirect, channel, null);
      }
      channel.close();
      return new OpenPartition(
          path, index, isDirect, channel, new FileDescriptor(Libc.openForReading(path, isDirect)));
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  // Given a heap buffer, a direct FileChannel of JDK 25 leaks the thread's cached native buffer.
  private static void readIntoHeap(FileChannel channel, long offset, ByteBuffer destination)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer aligned =
          arena.allocate(destination.remaining(), PartitionIndex.ALIGNMENT_BYTES).asByteBuffer();
      readFully(channel, offset, aligned);
      destination.put(aligned.flip());
    }
  }

  private static void readFully(FileChannel channel, long offset, ByteBuffer destination)
      throws IOException {
    for (long position = offset; destination.hasRemaining(); ) {
      int byteCount = channel.read(destination, position);
      if (byteCount < 0) {
        throw new EOFException("File ends at offset " + position);
      }
      position += byteCount;
    }
  }

  /** Returns a positive number that no other file opened by this process has. */
  long getFileId() {
    return fileId;
  }

  public Path getPath() {
    return path;
  }

  public PartitionIndex getIndex() {
    return index;
  }

  /** Returns whether reads bypass the page cache. */
  public boolean isDirect() {
    return isDirect;
  }

  int getDescriptor() {
    return Objects.requireNonNull(descriptor).intValue();
  }

  void readBlocking(long offset, ByteBuffer destination) throws IOException {
    if (descriptor == null) {
      readFully(channel, offset, destination);
    } else {
      Libc.readFully(descriptor.intValue(), offset, destination);
    }
  }

  /** Keeps the file open until {@link #endRead()}, or returns false if it is closing. */
  boolean beginRead() {
    return state.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
  }

  void endRead() {
    if (state.decrementAndGet() == CLOSED_BIT) {
      drained.complete(null);
    }
  }

  /** Returns true for the first call only. */
  boolean markDamaged() {
    return !isDamaged.getAndSet(true);
  }

  /** Refuses new reads, waits for the running ones and closes the file. */
  @Override
  public void close() throws IOException {
    if (state.updateAndGet(count -> count | CLOSED_BIT) != CLOSED_BIT) {
      drained.join();
    }
    channel.close();
    if (descriptor != null) {
      descriptor.close();
    }
  }
}
