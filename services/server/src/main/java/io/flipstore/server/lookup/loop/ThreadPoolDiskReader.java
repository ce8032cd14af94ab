package io.flipstore.server.lookup.loop;

import io.flipstore.server.lookup.request.DiskRead;
import io.flipstore.server.lookup.request.DiskReader;
import java.io.IOException;
import java.util.concurrent.Executor;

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
    pool.execute(() -> {
      try {
        for (int offset = 0; offset < read.length; offset += MAX_READ_BYTES) {
          read.partition.readBlocking(
              read.fileOffset + offset,
              read.data.limit(Math.min(read.length, offset + MAX_READ_BYTES)).position(offset));
        }
        read.data.clear();
      } catch (IOException | RuntimeException e) {
        eventLoop.execute(() ->
            listener.completeRead(
                read, e instanceof IOException failure ? failure : new IOException(e)));
        return;
      }
      eventLoop.execute(() -> listener.completeRead(read, null));
    });
  }
}
