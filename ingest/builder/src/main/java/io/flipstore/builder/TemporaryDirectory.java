package io.flipstore.builder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A private directory that is deleted on close, when the JVM shuts down or, after SIGKILL, by the
 * next build with the same parent directory. A lock on a file in it shows that its process is
 * alive. Thread-safe.
 */
final class TemporaryDirectory implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectory.class);
  private static final String NAME_PREFIX = "flipstore-build-";
  private static final String LOCK_FILE_NAME = "lock";

  /**
   * Closing any channel of a file releases this process's lock on it, so these are never probed.
   */
  private static final Set<Path> OPEN_DIRECTORY_NAMES = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;
  private final Thread shutdownHook = new Thread(this::deleteOnShutdown, "builder-cleanup");
  private long fileCount;

  TemporaryDirectory(Path parent) throws IOException {
    try {
      path = Files.createTempDirectory(Files.createDirectories(parent), NAME_PREFIX);
      OPEN_DIRECTORY_NAMES.add(path.getFileName());
      lockChannel = createLockFile(path);
    } catch (IOException e) {
      throw new IOException("Cannot create a temporary directory in " + parent, e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    deleteAbandonedDirectories(parent);
  }

  /** Returns an unused path in the directory. */
  synchronized Path allocatePath() {
    return path.resolve(fileCount++ + ".tmp");
  }

  @Override
  public void close() throws IOException {
    try (lockChannel) {
      deleteOwnDirectory();
    }
    OPEN_DIRECTORY_NAMES.remove(path.getFileName());
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** The file gets its name only once it is locked, so no other build sees it unlocked. */
  private static FileChannel createLockFile(Path directory) throws IOException {
    Path unlockedFile = directory.resolve(LOCK_FILE_NAME + ".tmp");
    FileChannel channel = FileChannel.open(unlockedFile, CREATE_NEW, WRITE);
    try {
      channel.lock();
      Files.move(unlockedFile, directory.resolve(LOCK_FILE_NAME));
    } catch (IOException e) {
      LOG.warn("Cannot lock {}, so it stays if this build is killed: {}", directory, e.toString());
    }
    return channel;
  }

  private void deleteAbandonedDirectories(Path parent) {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent, NAME_PREFIX + "*")) {
      directories.forEach(this::deleteIfAbandoned);
    } catch (IOException | DirectoryIteratorException e) {
      LOG.debug("Cannot list {}", parent, e);
    }
  }

  private void deleteIfAbandoned(Path directory) {
    // Two builds in one JVM must not lock the same file at once.
    synchronized (OPEN_DIRECTORY_NAMES) {
      try {
        if (OPEN_DIRECTORY_NAMES.contains(directory.getFileName())
            || !Files.isDirectory(directory, NOFOLLOW_LINKS)
            || !Files.getOwner(directory, NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
          return;
        }
        try (FileChannel channel = FileChannel.open(directory.resolve(LOCK_FILE_NAME), WRITE)) {
          if (channel.tryLock() != null) {
            deleteDirectory(directory);
          }
        }
      } catch (IOException e) {
        LOG.debug("Skipping the temporary directory {}", directory, e);
      }
    }
  }

  private void deleteOnShutdown() {
    try {
      deleteOwnDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void deleteOwnDirectory() throws IOException {
    while (Files.exists(path)) {
      try {
        deleteDirectory(path);
      } catch (DirectoryNotEmptyException _) {
        // During shutdown, a worker can still create a file at a path that it allocated earlier.
      }
    }
  }

  /** Deletes the lock file last, so that the next build resumes an interrupted deletion. */
  private static void deleteDirectory(Path directory) throws IOException {
    Path lockFile = directory.resolve(LOCK_FILE_NAME);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, file -> !file.equals(lockFile))) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
    Files.deleteIfExists(lockFile);
    Files.delete(directory);
  }
}
