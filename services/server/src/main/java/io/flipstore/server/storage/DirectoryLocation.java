package io.flipstore.server.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;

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
    Map<Path, DirectoryLocation> locations =
        PathTasks.readPaths(paths, deadlineNanos, DirectoryLocation::locatePath);
    paths.forEach(path -> locations.putIfAbsent(path, new DirectoryLocation(path, path)));
    return locations;
  }

  /**
   * Returns whether two existing paths lead to one directory. Unlike locations, this recognizes two
   * mounts of a network or FUSE file system too, if {@code first} is writable.
   */
  static boolean isSameDirectory(Path first, Path second) throws IOException {
    if (locatePath(first).equals(locatePath(second))) {
      return true;
    }
    Path probe;
    try {
      probe = Files.createTempFile(first, "alias-probe", null);
    } catch (IOException e) {
      return false;
    }
    try {
      return Files.exists(second.resolve(probe.getFileName()));
    } finally {
      Files.delete(probe);
    }
  }

  static DirectoryLocation locatePath(Path path) throws IOException {
    Path ancestor = path;
    while (Files.notExists(ancestor)) {
      ancestor = Objects.requireNonNull(ancestor.getParent());
    }
    Object key = Files.readAttributes(ancestor, BasicFileAttributes.class).fileKey();
    return new DirectoryLocation(
        key != null ? key : ancestor.toRealPath(), ancestor.relativize(path));
  }
}
