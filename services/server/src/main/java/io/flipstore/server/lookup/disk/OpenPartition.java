package io.flipstore.server.lookup.disk;

import io.flipstore.format.PartitionIndex;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Errno;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A partition file with its verified index, from {@code LookupServer.openPartition}. It holds a
 * descriptor while the {@link DescriptorCache} lets it. Thread-safe.
 */
public final class OpenPartition implements AutoCloseable {
  private static final int CLOSED_BIT = Integer.MIN_VALUE;

  private static final AtomicLong LAST_FILE_ID = new AtomicLong();
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(OpenPartition.class));

  /** Where and how a file is opened. */
  public record Access(
      Disk disk, boolean isDirect, boolean needsDescriptor, DescriptorCache cache) {}

  /** The bytes of one read. */
  public record Range(long offset, int length) {
    public static final Range EMPTY = new Range(0, 0);
  }

  private final long fileId = LAST_FILE_ID.incrementAndGet();
  private final Path path;
  private final @Nullable Object inodeKey;
  private final PartitionIndex index;
  private final Access access;

  /** The count of running reads, plus {@link #CLOSED_BIT}. */
  private final AtomicInteger state = new AtomicInteger();

  private final AtomicReference<@Nullable Range> failedRange = new AtomicReference<>();
  private volatile @Nullable FileHandle handle;
  private volatile @Nullable ResidentData residentData;

  /** A hint for eviction, so a lost update is harmless. */
  private boolean wasRead;

  private OpenPartition(
      Path path,
      @Nullable Object inodeKey,
      PartitionIndex index,
      Access access,
      FileHandle handle) {
    this.inodeKey = inodeKey;
    this.path = path;
    this.index = index;
    this.access = access;
    this.handle = handle;
  }

  public static OpenPartition open(Path path, BuildId buildId, int partition, Access access)
      throws IOException {
    FileHandle handle = openHandle(path, access);
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      PartitionIndex index =
          PartitionIndex.load(
              (offset, destination) -> readIntoHeap(handle, offset, destination),
              attributes.size(),
              path.toString(),
              buildId,
              partition);
      OpenPartition file = new OpenPartition(path, attributes.fileKey(), index, access, handle);
      access.cache().addFile(file);
      return file;
    } catch (IOException | RuntimeException | Error e) {
      handle.close();
      throw e;
    }
  }

  /**
   * Returns whether {@code failure} shows that a file is corrupt, unreadable or missing. A lack of
   * descriptors, memory or permissions says nothing about the file. Only a {@link
   * io.flipstore.format.CorruptFileException} proves that its content is wrong.
   */
  public static boolean isDamage(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException _ -> true;
      case FileSystemException _ ->
          Errno.EIO.isCauseOf(failure)
              || Errno.EBADMSG.isCauseOf(failure)
              || Errno.EUCLEAN.isCauseOf(failure);
      case ClosedChannelException _, InterruptedIOException _ -> false;
      default -> failure instanceof IOException;
    };
  }

  private static FileHandle openHandle(Path path, Access access) throws IOException {
    try {
      return FileHandle.open(path, access.isDirect(), access.needsDescriptor());
    } catch (FileSystemException e) {
      if (!Errno.EMFILE.isCauseOf(e) && !Errno.ENFILE.isCauseOf(e)) {
        throw e;
      }
      access.cache().halveCapacity();
      return FileHandle.open(path, access.isDirect(), access.needsDescriptor());
    }
  }

  // Given a heap buffer, a direct FileChannel of JDK 25 leaks the thread's cached native buffer.
  private static void readIntoHeap(FileHandle handle, long offset, ByteBuffer destination)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer aligned =
          arena.allocate(destination.remaining(), PartitionIndex.ALIGNMENT_BYTES).asByteBuffer();
      handle.readFully(offset, aligned);
      destination.put(aligned.flip());
    }
  }

  /** Returns a positive number that no other file opened by this process has. */
  public long getFileId() {
    return fileId;
  }

  public Path getPath() {
    return path;
  }

  public boolean hasSameInode(OpenPartition other) {
    return inodeKey != null && inodeKey.equals(other.inodeKey);
  }

  public PartitionIndex getIndex() {
    return index;
  }

  public @Nullable ResidentData findResidentData() {
    return residentData;
  }

  /** The caller closes {@code data}. */
  public void setResidentData(@Nullable ResidentData data) {
    residentData = data;
  }

  public Disk getDisk() {
    return access.disk();
  }

  /**
   * Returns a descriptor that is valid until {@link #endRead()}, or {@link
   * FileHandle#NO_DESCRIPTOR} if the read must use {@link #readBlocking}.
   */
  public int getDescriptor() {
    FileHandle current = handle;
    return current == null ? FileHandle.NO_DESCRIPTOR : current.getDescriptor();
  }

  /** Reads between {@link #beginRead()} and {@link #endRead()}, and opens the file if needed. */
  public void readBlocking(long offset, ByteBuffer destination) throws IOException {
    FileHandle current = handle;
    (current == null ? reopenHandle() : current).readFully(offset, destination);
  }

  /** Keeps the file open until {@link #endRead()}, or returns false if it is closing. */
  public boolean beginRead() {
    wasRead = true;
    return state.getAndUpdate(count -> count < 0 ? count : count + 1) >= 0;
  }

  public void endRead() {
    if (state.decrementAndGet() == CLOSED_BIT) {
      releaseResources();
    }
  }

  /** Returns whether the file is closed and its last read has ended. */
  public boolean isClosed() {
    return state.get() == CLOSED_BIT;
  }

  /** Records a failed read. Returns true for the first call only. */
  public boolean markDamaged(long offset, int length) {
    return failedRange.compareAndSet(null, new Range(offset, length));
  }

  public Range getFailedRange() {
    return Objects.requireNonNullElse(failedRange.get(), Range.EMPTY);
  }

  /** Closes the descriptor, unless a read is running or began since the last call. */
  synchronized boolean releaseHandleIfUnused() {
    if (wasRead) {
      wasRead = false;
      return false;
    }
    // A reader increments state and then loads handle, so it either is counted here or finds null.
    FileHandle current = handle;
    handle = null;
    if ((state.get() & ~CLOSED_BIT) != 0) {
      handle = current;
      return false;
    }
    closeHandle(current);
    return true;
  }

  /** Refuses new reads. The descriptor closes when the last running read ends. Does not block. */
  @Override
  public void close() {
    if (state.getAndUpdate(count -> count | CLOSED_BIT) == 0) {
      releaseResources();
    }
  }

  /** Holds no lock during the open, which blocks on a hung disk. */
  private FileHandle reopenHandle() throws IOException {
    FileHandle opened = openHandle(path, access);
    synchronized (this) {
      FileHandle current = handle;
      if (current != null) {
        closeHandle(opened);
        return current;
      }
      handle = opened;
    }
    access.cache().addFile(this);
    return opened;
  }

  private void releaseResources() {
    synchronized (this) {
      closeHandle(handle);
      handle = null;
    }
    access.cache().removeFile(this);
  }

  private static void closeHandle(@Nullable FileHandle handle) {
    try {
      if (handle != null) {
        handle.close();
      }
    } catch (IOException e) {
      ERRORS.warn("Cannot close a partition file", e);
    }
  }
}
