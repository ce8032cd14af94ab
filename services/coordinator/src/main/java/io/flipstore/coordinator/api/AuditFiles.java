package io.flipstore.coordinator.api;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit log, in order and on one thread, so that a full or hung disk never blocks a
 * rollback. The log is opened for each line, so it can be rotated by renaming. Thread-safe.
 *
 * <p>While a change runs, a file in {@code audit.pending} holds a line for it, which the next
 * process appends if this one crashes.
 */
final class AuditFiles {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);

  /** Below the request timeout of {@code CoordinatorClient}. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_QUEUED_WRITES = 1024;
  private static final String PENDING_SUFFIX = ".json";

  @FunctionalInterface
  private interface Write {
    void writeFiles() throws IOException;
  }

  private final Path logFile;
  private final Path pendingDirectory;
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITES),
          Thread.ofPlatform().name("audit-log").daemon().factory());

  /** Set from a write's timeout until the next write ends. Meanwhile no caller waits. */
  private volatile boolean isStalled;

  AuditFiles(Path dataDirectory) {
    logFile = dataDirectory.resolve("audit.log");
    pendingDirectory = dataDirectory.resolve("audit.pending");
    runWrite(this::appendPendingLines, "the lines in " + pendingDirectory);
  }

  void appendLine(String line) {
    runWrite(() -> writeLine(line), line);
  }

  /** Stores {@code line} until {@link #deletePendingLine} is called with the result. */
  Path addPendingLine(String line) {
    Path file = pendingDirectory.resolve(UUID.randomUUID() + PENDING_SUFFIX);
    runWrite(() -> AtomicFiles.writeString(file, line), file.toString());
    return file;
  }

  void deletePendingLine(Path file) {
    runWrite(() -> Files.deleteIfExists(file), "the deletion of " + file);
  }

  private void appendPendingLines() throws IOException {
    if (Files.isDirectory(pendingDirectory)) {
      try (Stream<Path> files = Files.list(pendingDirectory)) {
        for (Path file : files.toList()) {
          if (file.toString().endsWith(PENDING_SUFFIX)) {
            writeLine(Files.readString(file));
          }
          Files.delete(file);
        }
      }
    }
  }

  private void writeLine(String line) throws IOException {
    Files.writeString(
        logFile,
        (removePartialLine() ? "" : "\n") + line + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND,
        StandardOpenOption.DSYNC);
  }

  /**
   * Removes what a failed write has left after the last line. Returns false if that remains, as in
   * an append-only file.
   */
  private boolean removePartialLine() {
    if (!Files.isRegularFile(logFile)) {
      return true;
    }
    boolean hasPartialLine = false;
    try (RandomAccessFile input = new RandomAccessFile(logFile.toFile(), "r")) {
      long endOffset = input.length();
      for (; endOffset > 0; endOffset--) {
        input.seek(endOffset - 1);
        if (input.read() == '\n') {
          break;
        }
        hasPartialLine = true;
      }
      if (hasPartialLine) {
        try (FileChannel output = FileChannel.open(logFile, StandardOpenOption.WRITE)) {
          output.truncate(endOffset);
        }
      }
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot check or repair the last line of {}: {}", logFile, Errors.describe(e));
      return !hasPartialLine;
    }
  }

  private void runWrite(Write write, String description) {
    try {
      Future<?> result =
          writer.submit(() -> {
            try {
              write.writeFiles();
            } catch (IOException e) {
              logFailure(Errors.describe(e), description);
            } finally {
              isStalled = false;
            }
          });
      result.get(isStalled ? 0 : WRITE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | RejectedExecutionException e) {
      isStalled = true;
      logFailure("the disk is too slow", description);
    } catch (ExecutionException e) {
      logFailure(Errors.describe(e), description);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void logFailure(String reason, String description) {
    LOG.error("Cannot append to {} ({}). The entry was: {}", logFile, reason, description);
  }
}
