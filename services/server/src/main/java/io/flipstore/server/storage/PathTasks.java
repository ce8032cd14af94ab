package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/** Reads from several disks, any of which may fail or hang, with one thread for each. */
final class PathTasks {
  @FunctionalInterface
  interface PathReader<T> {
    T readPath(Path path) throws IOException;
  }

  private PathTasks() {}

  /** Omits the paths for which {@code reader} fails, or hangs until {@code deadlineNanos}. */
  static <T> Map<Path, T> readPaths(List<Path> paths, long deadlineNanos, PathReader<T> reader)
      throws InterruptedIOException {
    Map<Path, FutureTask<T>> tasks = new LinkedHashMap<>();
    paths.forEach(path -> tasks.put(path, new FutureTask<>(() -> reader.readPath(path))));
    tasks.values().forEach(Thread.ofPlatform().name("volume-locate").daemon()::start);
    Map<Path, T> results = new LinkedHashMap<>();
    for (Map.Entry<Path, FutureTask<T>> task : tasks.entrySet()) {
      try {
        results.put(
            task.getKey(), task.getValue().get(deadlineNanos - System.nanoTime(), NANOSECONDS));
      } catch (ExecutionException | TimeoutException e) {
        // The disk's own probe reports the fault.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return results;
  }
}
