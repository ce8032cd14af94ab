package io.flipstore.builder;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private directory that is deleted on close or when the JVM shuts down. Thread-safe. */
final class TemporaryDirectory implements Closeable {
  private final Path path;
  private final Thread shutdownHook = new Thread(this::deleteOnShutdown, "builder-cleanup");
  private long fileCount;

  TemporaryDirectory(Path parent) throws IOException {
    try {
      path = Files.createTempDirectory(Files.createDirectories(parent), "flipstore-build-");
    } catch (IOException e) {
      throw new IOException("Cannot create a temporary directory in " + parent, e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Returns an unused path in the directory. */
  synchronized Path allocatePath() {
    return path.resolve(fileCount++ + ".tmp");
  }

  @Override
  public void close() throws IOException {
    deleteDirectory();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void deleteOnShutdown() {
    try {
      deleteDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void deleteDirectory() throws IOException {
    while (Files.exists(path)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
        for (Path file : files) {
          Files.deleteIfExists(file);
        }
        Files.delete(path);
      } catch (DirectoryNotEmptyException _) {
        // During shutdown, a worker can still create a file at a path that it allocated earlier.
      }
    }
  }
}
