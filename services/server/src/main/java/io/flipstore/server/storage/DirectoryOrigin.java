package io.flipstore.server.storage;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The content of {@code origin.json}, which detects a file-level copy of a disk's directory. No
 * copy preserves the birth time of {@code identity.json}, and no rename or remount changes it.
 *
 * @param path the directory's path at the server's last start on it
 * @param createdAtMillis the later of that birth time and the modification time, which the JDK
 *     reports in its place where the kernel or the file system has none
 */
record DirectoryOrigin(long diskId, Path path, long createdAtMillis) {
  /** Adds a marker for the original if {@code directory} is a copy, and records its origin. */
  static void checkOrigin(DataDirectory directory, long diskId) throws IOException {
    Path root = directory.getRoot().toAbsolutePath().normalize();
    Path file = root.resolve("origin.json");
    BasicFileAttributes attributes =
        Files.readAttributes(directory.getIdentityFile(), BasicFileAttributes.class);
    long birthMillis = attributes.creationTime().toMillis();
    DirectoryOrigin stored = readOrigin(file);
    if (stored != null && stored.diskId == diskId) {
      if (birthMillis <= stored.createdAtMillis) {
        if (!root.equals(stored.path)) {
          writeOrigin(file, new DirectoryOrigin(diskId, root, stored.createdAtMillis));
        }
        return;
      }
      String instruction =
          ("Directory %s was copied from %s at %s. That is the original's last known path,"
                  + " possibly on a previous disk or host. Keep %s and the server's other disks."
                  + " Erase the original and any backup of it")
              .formatted(root, stored.path, Instant.ofEpochMilli(birthMillis), root);
      if (!directory.getMarkers().addMarker(null, instruction)) {
        // The next start must detect the copy again.
        return;
      }
    }
    long createdAtMillis = Math.max(birthMillis, attributes.lastModifiedTime().toMillis());
    writeOrigin(file, new DirectoryOrigin(diskId, root, createdAtMillis));
  }

  private static void writeOrigin(Path file, DirectoryOrigin origin) {
    try {
      AtomicFiles.write(file, Json.toBytes(origin));
    } catch (IOException e) {
      // A server with a full disk must start, so that it can delete files.
      logFailure("write", file, e);
    }
  }

  /** Returns null for a new directory, for one of release 0.3.0, and for a damaged file. */
  private static @Nullable DirectoryOrigin readOrigin(Path file) {
    try {
      return Files.notExists(file)
          ? null
          : Json.parse(Files.readAllBytes(file), DirectoryOrigin.class);
    } catch (IOException e) {
      logFailure("read", file, e);
      return null;
    }
  }

  private static void logFailure(String operation, Path file, IOException failure) {
    LoggerFactory.getLogger(DirectoryOrigin.class)
        .warn("Cannot {} {}: {}", operation, file, Errors.describe(failure));
  }
}
