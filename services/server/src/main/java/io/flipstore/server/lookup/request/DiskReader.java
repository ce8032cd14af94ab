package io.flipstore.server.lookup.request;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs the reads of one event loop without blocking it. */
public interface DiskReader {
  /** Receives each finished read on the event loop, never from inside {@link #submitRead}. */
  interface Listener {
    void completeRead(DiskRead read, @Nullable IOException failure);
  }

  /**
   * Starts to fill {@code read.data} with {@code read.length} bytes from {@code read.fileOffset}.
   */
  void submitRead(DiskRead read);
}
