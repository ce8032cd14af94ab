package io.flipstore.server.storage;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The content of {@code origin.json}, which detects a file-level copy of a disk's directory. No
 * copy preserves the birth time of {@code identity.json}, and no rename or remount changes it.
 *
 * @param path the directory's path at the server's last start on it
 * @param createdAtMillis the later of that birth time and the modification time, which the JDK
 *     reports in its place where the kernel or the file system has none
 * @param copyIds the birth time of each copy that leads from the original to this directory, oldest
 *     first; empty for the original
 * @param reportedBirthMillis the birth time as the JDK reported it; 0 if it is unknown
 */
record DirectoryOrigin(
    long diskId, Path path, long createdAtMillis, List<Long> copyIds, long reportedBirthMillis) {
  private static final String FILE_NAME = "origin.json";

  /** A lower bound on the time from a directory's initialization to its first download. */
  static final long MIN_STARTUP_MILLIS = 100;

  DirectoryOrigin {
    copyIds = List.copyOf(Objects.requireNonNullElse(copyIds, List.of()));
  }

  /**
   * Adds a marker for the original if {@code directory} is a copy, records its origin, and returns
   * its {@link #copyIds}.
   */
  static List<Long> checkOrigin(DataDirectory directory, long diskId) throws IOException {
    Path root = directory.getRoot().toAbsolutePath().normalize();
    Path file = root.resolve(FILE_NAME);
    long birthMillis = readBirthMillis(root);
    DirectoryOrigin stored = readOrigin(directory, diskId);
    List<Long> copyIds = new ArrayList<>();
    String source = null;
    if (stored != null) {
      if (!stored.isOfAnotherDirectory(root)) {
        if (!root.equals(stored.path)) {
          writeOrigin(
              file,
              new DirectoryOrigin(
                  diskId,
                  root,
                  stored.createdAtMillis,
                  stored.copyIds,
                  stored.reportedBirthMillis));
        }
        return stored.copyIds;
      }
      copyIds.addAll(stored.copyIds);
      source =
          "from %s at %s. That is the original's last known path, possibly on a previous disk or host"
              .formatted(stored.path, Instant.ofEpochMilli(birthMillis));
    } else if (isCopyOfEarlierRelease(directory)) {
      source =
          "at %s from the directory that the server used before, possibly on a previous disk or host"
              .formatted(Instant.ofEpochMilli(birthMillis));
    }
    if (source != null) {
      copyIds.add(birthMillis);
      String instruction =
          "Directory %s was copied %s. Keep %s and the server's other disks. Erase the original and any backup of it, unless the original is in service"
              .formatted(root, source, root);
      if (!directory.getMarkers().addMarker(null, instruction)) {
        // The next start must detect the copy again.
        return copyIds;
      }
    }
    recordOrigin(root, diskId, copyIds);
    return copyIds;
  }

  /** Writes the origin of the directory at the absolute path {@code root}. */
  static void recordOrigin(Path root, long diskId, List<Long> copyIds) throws IOException {
    long modifiedAtMillis =
        Files.getLastModifiedTime(DataDirectory.getIdentityFile(root)).toMillis();
    long birthMillis = readBirthMillis(root);
    long createdAtMillis = Math.max(birthMillis, modifiedAtMillis);
    writeOrigin(
        root.resolve(FILE_NAME),
        new DirectoryOrigin(diskId, root, createdAtMillis, copyIds, birthMillis));
  }

  static long readBirthMillis(Path root) throws IOException {
    return BirthTimes.readMillis(DataDirectory.getIdentityFile(root));
  }

  /** Returns whether {@link #checkOrigin} would add a marker for {@code directory}. */
  static boolean isNewCopy(DataDirectory directory, long diskId) throws IOException {
    DirectoryOrigin stored = readOrigin(directory, diskId);
    return stored == null
        ? isCopyOfEarlierRelease(directory)
        : stored.isOfAnotherDirectory(directory.getRoot());
  }

  /** Returns the {@link #copyIds} that are stored in {@code directory}. */
  static List<Long> readCopyIds(DataDirectory directory, long diskId) {
    DirectoryOrigin stored = readOrigin(directory, diskId);
    return stored == null ? List.of() : stored.copyIds;
  }

  /** Returns whether {@code copy} is a new copy of {@code original}. Both have {@code diskId}. */
  static boolean isNewCopyOf(DataDirectory copy, DataDirectory original, long diskId)
      throws IOException {
    if (!isNewCopy(copy, diskId) || isNewCopy(original, diskId)) {
      return false;
    }
    DirectoryOrigin copied = readOrigin(copy, diskId);
    DirectoryOrigin stored = readOrigin(original, diskId);
    return copied == null || (stored != null && stored.createdAtMillis == copied.createdAtMillis);
  }

  /** Returns whether a copy has brought this origin to {@code root}. */
  private boolean isOfAnotherDirectory(Path root) throws IOException {
    long birthMillis = readBirthMillis(root);
    if (birthMillis > createdAtMillis) {
      return true;
    }
    if (reportedBirthMillis == 0 || birthMillis == reportedBirthMillis) {
      return false;
    }
    // A copy over an existing file keeps its earlier birth time. The reported one also changes if
    // the kernel or the JDK starts to report the modification time in its place.
    long modifiedAtMillis =
        Files.getLastModifiedTime(DataDirectory.getIdentityFile(root)).toMillis();
    return modifiedAtMillis != birthMillis || BirthTimes.probeSupport(root.resolve(FILE_NAME));
  }

  /**
   * Returns whether {@code directory} is a copy that has builds, and on which no server has run. An
   * upgrade in place is therefore no copy, even if the directory was copied long ago. The exception
   * is a copy without modification times that release 0.2.0 has used.
   */
  private static boolean isCopyOfEarlierRelease(DataDirectory directory) {
    Path tablesDirectory = DataDirectory.getTablesDirectory(directory.getRoot());
    try {
      List<Path> tables = DataDirectory.listEntries(tablesDirectory);
      if (tables.isEmpty()) {
        return false;
      }
      if (Files.exists(directory.getWriteProbeFile())) {
        return WriteProbeFile.isUnchangedSinceCreation(directory.getWriteProbeFile());
      }
      // Release 0.2.0 has no probe, but each new build modifies its table's directory.
      for (Path table : tables) {
        if (!hasPreservedTime(table)) {
          return isCopyWithNewTimes(directory.getRoot(), tables);
        }
      }
      return true;
    } catch (IOException e) {
      logFailure("read the file times in", directory.getRoot(), e);
      return false;
    }
  }

  /**
   * Returns whether a copy without modification times has created {@code root}, at any time. A
   * server creates {@code tables} at its first start, and needs a routing before it creates a
   * table.
   */
  private static boolean isCopyWithNewTimes(Path root, List<Path> tables) throws IOException {
    if (hasPreservedTime(DataDirectory.getIdentityFile(root))) {
      return false;
    }
    Path tablesDirectory = DataDirectory.getTablesDirectory(root);
    long initializedAtMillis = BirthTimes.readMillis(tablesDirectory);
    for (Path table : tables) {
      if (BirthTimes.readMillis(table) - initializedAtMillis < MIN_STARTUP_MILLIS) {
        return BirthTimes.probeSupport(tablesDirectory);
      }
    }
    return false;
  }

  /** Returns whether {@code path} was modified before its birth, as after {@code cp -a}. */
  private static boolean hasPreservedTime(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return attributes.lastModifiedTime().compareTo(attributes.creationTime()) < 0;
  }

  private static void writeOrigin(Path file, DirectoryOrigin origin) {
    try {
      AtomicFiles.write(file, Json.toBytes(origin));
    } catch (IOException e) {
      // A server with a full disk must start, so that it can delete files.
      logFailure("write", file, e);
    }
  }

  /** Returns null for a new directory, one of release 0.3.0, a damaged file or another disk id. */
  private static @Nullable DirectoryOrigin readOrigin(DataDirectory directory, long diskId) {
    Path file = directory.getRoot().resolve(FILE_NAME);
    try {
      if (Files.notExists(file)) {
        return null;
      }
      DirectoryOrigin stored = Json.parse(Files.readAllBytes(file), DirectoryOrigin.class);
      return stored.diskId == diskId ? stored : null;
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
