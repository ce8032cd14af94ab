package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * Where a directory is or would be created. It is equal for all paths that lead there, through
 * symbolic links and bind mounts too.
 *
 * @param ancestorKey the device and inode of the nearest existing ancestor, or of the directory
 */
record DirectoryLocation(Object ancestorKey, Path relativePath) {
  /**
   * Locates each absolute path. One whose disk fails, or hangs until {@code deadlineNanos}, gets a
   * location of its own.
   */
  static Map<Path, DirectoryLocation> locatePaths(List<Path> paths, long deadlineNanos)
      throws InterruptedIOException {
    Map<Path, FutureTask<DirectoryLocation>> tasks = new HashMap<>();
    paths.forEach(path -> tasks.put(path, new FutureTask<>(() -> locatePath(path))));
    tasks.values().forEach(Thread.ofPlatform().name("volume-locate").daemon()::start);
    Map<Path, DirectoryLocation> locations = new HashMap<>();
    for (Map.Entry<Path, FutureTask<DirectoryLocation>> task : tasks.entrySet()) {
      Path path = task.getKey();
      try {
        locations.put(path, task.getValue().get(deadlineNanos - System.nanoTime(), NANOSECONDS));
      } catch (ExecutionException | TimeoutException e) {
        locations.put(path, new DirectoryLocation(path, path));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return locations;
  }

  private static DirectoryLocation locatePath(Path path) throws IOException {
    Path ancestor = path;
    while (Files.notExists(ancestor)) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
    }
    Object key = Files.readAttributes(ancestor, BasicFileAttributes.class).fileKey();
    return new DirectoryLocation(
        key != null ? key : ancestor.toRealPath(), ancestor.relativize(path));
  }
}
