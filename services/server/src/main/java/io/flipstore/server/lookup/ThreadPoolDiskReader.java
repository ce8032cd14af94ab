package io.flipstore.server.lookup;

import java.io.IOException;
import java.util.concurrent.Executor;

/** The portable reader: blocking reads on a thread pool. */
final class ThreadPoolDiskReader implements DiskReader {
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
        read.partition.readBlocking(read.fileOffset, read.data.clear().limit(read.length));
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
