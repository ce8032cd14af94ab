package io.flipstore.server.storage;

import io.flipstore.runtime.AtomicFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Replaces small files for a caller that must not hang with the disk, such as the heartbeat loop,
 * which has to report that disk. Thread-safe.
 */
public final class StateFileWriter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Volume volume;
  private final DiskHealth health;
  private @Nullable Thread lastThread;

  public StateFileWriter(Volume volume) {
    this.volume = volume;
    health = volume.getHealth();
  }

  /**
   * Waits for a durable write while the disk has no fault. After a failure the write may still
   * complete, but never after a later one.
   */
  public synchronized void writeFile(Path file, byte[] content) throws IOException {
    if (lastThread != null && lastThread.isAlive()) {
      throw new IOException("the previous write has not finished");
    }
    FutureTask<Boolean> write =
        new FutureTask<>(() -> {
          try (var _ = health.writes.beginOperation()) {
            volume.verifyIdentity();
            AtomicFiles.write(file, content);
            return true;
          }
        });
    Thread thread = Thread.ofPlatform().name("state-file").daemon().start(write);
    lastThread = thread;
    try {
      while (!thread.join(POLL_INTERVAL)) {
        String problem = health.getStatus().problem();
        if (problem != null) {
          throw new IOException(problem);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    Volume.awaitOperation(write);
  }
}
