package io.flipstore.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reloads small files within a second of a change. It compares contents, because orchestrators
 * replace files through symbolic links.
 */
public final class WatchedFiles {
  /** Leaves the rest of the second to the reload, and to those who cache its results. */
  private static final long POLL_INTERVAL_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);
  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("file-reloader").daemon().factory());

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final String setting;
  private final List<Path> files;
  private List<ByteBuffer> loadedContents;

  /** Records the contents of {@code files}, which the caller loads afterward. */
  public WatchedFiles(String setting, List<Path> files) {
    this.setting = setting;
    this.files = files;
    loadedContents = readContents();
  }

  /**
   * Runs {@code reload} after each change, and again while it throws, until the result is
   * cancelled.
   */
  public Future<?> startPolling(Runnable reload) {
    return POLLER.scheduleWithFixedDelay(
        Shutdown.reportFailures(() -> reloadIfChanged(reload)),
        POLL_INTERVAL_MILLIS,
        POLL_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private void reloadIfChanged(Runnable reload) {
    try {
      List<ByteBuffer> contents = readContents();
      if (!contents.equals(loadedContents)) {
        reload.run();
        loadedContents = contents;
      }
    } catch (RuntimeException e) {
      errorLog.warn("Keeping the previous contents of " + files, e);
    }
  }

  private List<ByteBuffer> readContents() {
    try {
      List<ByteBuffer> contents = new ArrayList<>();
      for (Path file : files) {
        contents.add(ByteBuffer.wrap(Files.readAllBytes(file)));
      }
      return contents;
    } catch (IOException e) {
      throw new ConfigurationException("Cannot read " + setting + ": " + Errors.describe(e), e);
    }
  }
}
