package io.flipstore.partitioner;

import io.flipstore.format.FileHandle;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Creates the temporary files of one build. Each is unlinked before it is written, so a killed
 * build leaves no data. Thread-safe.
 */
public final class TemporaryDirectory implements Closeable {
  private final Path path;
  private final List<FileHandle> files = new ArrayList<>();

  /** Keeps the JVM from halting between the creation of a file and its unlinking. */
  private final Thread shutdownHook = new Thread(this::stopCreatingFiles, "builder-cleanup");

  private boolean isShuttingDown;

  public TemporaryDirectory(Path path) throws IOException {
    this.path = path;
    try {
      FileHandle.createTemporary(Files.createDirectories(path)).close();
    } catch (IOException e) {
      throw new IOException("Cannot create a temporary file in " + path, e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getPath() {
    return path;
  }

  /** The caller closes the file. */
  synchronized SpillFile createSpillFile() throws IOException {
    checkRunning();
    return SpillFile.create(path);
  }

  /** Returns a file that {@link #close} closes, unless the caller has done so. */
  public synchronized FileHandle createFile() throws IOException {
    checkRunning();
    FileHandle file = FileHandle.createTemporary(path);
    files.add(file);
    return file;
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileHandle file : files) {
      file.close();
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void stopCreatingFiles() {
    isShuttingDown = true;
  }

  private void checkRunning() throws IOException {
    if (isShuttingDown) {
      throw new IOException("The builder is shutting down");
    }
  }
}
