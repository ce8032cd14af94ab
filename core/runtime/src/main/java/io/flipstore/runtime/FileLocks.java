package io.flipstore.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Mutual exclusion between processes. */
public final class FileLocks {
  private FileLocks() {}

  /**
   * Waits for the lock on {@code file}, which is created if needed. Closing the result unlocks it.
   */
  public static FileChannel acquireLock(Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    return channel;
  }
}
