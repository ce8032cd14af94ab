package io.flipstore.builder;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.file.PathUtils;

/**
 * A hidden directory beside an output file, which holds the file until it is complete. It is
 * deleted on {@link #close}, and when a signal shuts the JVM down.
 */
final class StagingDirectory implements Closeable {
  private final Path path;
  private final Thread shutdownHook = new Thread(this::deleteOnShutdown, "export-cleanup");

  StagingDirectory(Path output) throws IOException {
    Path parent = output.toAbsolutePath().resolveSibling("");
    try {
      path = Files.createTempDirectory(parent, ".flipstore-export-");
    } catch (IOException e) {
      throw new IOException(
          "Cannot create " + output + ": " + parent + " is not a writable directory", e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    deleteDirectory();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void deleteDirectory() throws IOException {
    if (Files.exists(path)) {
      PathUtils.deleteDirectory(path);
    }
  }

  private void deleteOnShutdown() {
    try {
      deleteDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
