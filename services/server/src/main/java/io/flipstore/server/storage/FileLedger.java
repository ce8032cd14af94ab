package io.flipstore.server.storage;

import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.pacing.DiskPacer.DiskOperation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The partitions of which one disk has a file, under any name. An entry without a file shows that
 * another program, such as {@code fsck}, has removed it. Thread-safe.
 *
 * <p>An entry is the empty file {@code ledger/TABLE@BUILD_ID/00000}, so a full disk can delete it.
 * It is created after its file is durable, and durably deleted before it, so no crash leaves an
 * entry without a file. Failures are only logged, because downloads and deletions must continue.
 */
final class FileLedger {
  private static final Pattern BUILD_NAME = Pattern.compile("(.+)@(.+)");
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{5})\\.partition.*");
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(FileLedger.class));

  private final Path directory;

  FileLedger(Path root) {
    directory = root.resolve("ledger");
  }

  /** Adds the entries of those {@code files} that exist. */
  void addEntries(BuildKey build, List<Path> files) {
    runLoggingFailure(() -> {
      Set<Path> syncedDirectories = new HashSet<>();
      for (Path file : files) {
        Path entry = findEntry(build, file);
        if (entry != null && Files.notExists(entry)) {
          Path parent = Objects.requireNonNull(file.getParent());
          if (syncedDirectories.add(parent)) {
            // This fails if the disk is unmounted, so nothing is created beneath its mount point.
            AtomicFiles.syncPath(parent);
            Files.createDirectories(getBuildDirectory(build));
          }
          Files.write(entry, new byte[0]);
          if (Files.notExists(file)) {
            // Another thread has deleted it.
            Files.deleteIfExists(entry);
          }
        }
      }
    });
  }

  /** Adds an entry that belongs to no file, so that it stays orphaned after a repair. */
  void addLossEntry(BuildKey build) {
    runLoggingFailure(() -> {
      Files.write(getBuildDirectory(build).resolve("lost"), new byte[0]);
      AtomicFiles.syncPath(getBuildDirectory(build));
    });
  }

  /** Deletes {@code file} and its entry. The entry stays if the deletion fails. */
  void deleteFile(BuildKey build, Path file) throws IOException {
    Path entry = findEntry(build, file);
    if (entry == null || !Files.exists(entry)) {
      Files.deleteIfExists(file);
      return;
    }
    deleteEntries(build, List.of(entry));
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      runLoggingFailure(() -> Files.write(entry, new byte[0]));
      throw e;
    }
  }

  /** Returns the builds that may have entries. */
  Set<BuildKey> listBuilds() {
    Set<BuildKey> builds = new HashSet<>();
    for (Path path : listEntries(directory)) {
      Matcher matcher = BUILD_NAME.matcher(path.getFileName().toString());
      try {
        if (matcher.matches()) {
          builds.add(new BuildKey(matcher.group(1), BuildId.parse(matcher.group(2))));
        }
      } catch (IllegalArgumentException e) {
        ERRORS.warn("Ignoring " + path, e);
      }
    }
    return builds;
  }

  /** Returns the entries of {@code build} that belong to none of {@code files}. */
  List<Path> findOrphanedEntries(BuildKey build, List<Path> files) {
    Set<Path> entries = new HashSet<>(listEntries(getBuildDirectory(build)));
    files.forEach(file -> entries.remove(findEntry(build, file)));
    return List.copyOf(entries);
  }

  void deleteEntries(BuildKey build, List<Path> entries) {
    if (!entries.isEmpty()) {
      runLoggingFailure(() -> {
        for (Path entry : entries) {
          Files.deleteIfExists(entry);
        }
        AtomicFiles.syncPath(getBuildDirectory(build));
      });
    }
  }

  /** Deletes all entries of {@code build}, and their directory. */
  void deleteBuild(BuildKey build) {
    deleteEntries(build, listEntries(getBuildDirectory(build)));
    runLoggingFailure(() -> Files.deleteIfExists(getBuildDirectory(build)));
  }

  /** Returns null unless {@code file} is a partition file, under its final or a temporary name. */
  private @Nullable Path findEntry(BuildKey build, Path file) {
    Matcher matcher = FILE_NAME.matcher(file.getFileName().toString());
    return matcher.matches() ? getBuildDirectory(build).resolve(matcher.group(1)) : null;
  }

  private Path getBuildDirectory(BuildKey build) {
    return directory.resolve(build.table() + "@" + build.buildId());
  }

  private List<Path> listEntries(Path path) {
    try {
      return DataDirectory.listEntries(path);
    } catch (IOException e) {
      ERRORS.warn("Cannot read " + directory, e);
      return List.of();
    }
  }

  private void runLoggingFailure(DiskOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      ERRORS.warn("Cannot update " + directory, e);
    }
  }
}
