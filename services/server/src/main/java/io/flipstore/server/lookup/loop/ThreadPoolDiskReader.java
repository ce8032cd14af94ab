package io.flipstore.server.lookup.loop;

import io.flipstore.server.lookup.request.DiskRead;
import io.flipstore.server.lookup.request.DiskReader;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The portable reader: blocking reads on a thread pool. */
final class ThreadPoolDiskReader implements DiskReader {
  /** Lets small reads reach the device between the parts of a large one. */
  private static final int MAX_READ_BYTES = 256 << 10;

  private final Executor pool;
  private final Executor eventLoop;
  private final Listener listener;

  ThreadPoolDiskReader(Executor pool, Executor eventLoop, Listener listener) {
    this.pool = pool;
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  @Override
  public void submitRead(DiskRead read) {
    try {
      pool.execute(() -> completeRead(read, runRead(read)));
    } catch (OutOfMemoryError e) {
      completeRead(read, createMemoryFailure(read, e));
    }
  }

  private void completeRead(DiskRead read, @Nullable IOException failure) {
    eventLoop.execute(() -> listener.completeRead(read, failure));
  }

  private static @Nullable IOException runRead(DiskRead read) {
    try {
      for (int offset = 0; offset < read.length; offset += MAX_READ_BYTES) {
        read.partition.readBlocking(
            read.fileOffset + offset,
            read.data.limit(Math.min(read.length, offset + MAX_READ_BYTES)).position(offset));
      }
      read.data.clear();
      return null;
    } catch (IOException e) {
      return e;
    } catch (RuntimeException e) {
      return new IOException(e);
    } catch (OutOfMemoryError e) {
      return createMemoryFailure(read, e);
    }
  }

  /** A lack of threads or native memory must free the read's slot, and is no damage of its file. */
  private static IOException createMemoryFailure(DiskRead read, OutOfMemoryError error) {
    return new FileSystemException(read.partition.getPath().toString(), null, error.toString());
  }
}
