package io.flipstore.server.storage;

import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.runtime.Errno;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives the {@link DiskState} of one disk from the results of its I/O. Nothing else evaluates a
 * disk. It does no I/O itself. Thread-safe.
 *
 * <p>Its clock advances only through {@link #advanceOneSecond}, so a pause of the whole process is
 * not taken for a hung disk.
 */
public final class DiskHealth {
  static final long HUNG_TIMEOUT_SECONDS = 10;

  /** The write probe may succeed on a disk that has bad blocks elsewhere, so it cannot end this. */
  static final long WRITE_BACKOFF_SECONDS = 60;

  private static final List<Errno> PROCESS_ERRORS =
      List.of(Errno.EMFILE, Errno.ENFILE, Errno.ENOMEM);
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);

  /** A snapshot, in the terms of {@link io.flipstore.adminapi.heartbeat.DiskReport}. */
  public record Status(DiskState state, long ageSeconds, @Nullable String problem) {}

  /** An operation in progress. Closing it records its end. */
  public interface Operation extends AutoCloseable {
    @Override
    void close();
  }

  /** The evidence about one direction of I/O. */
  final class Monitor {
    private final Queue<Long> startSeconds = new ArrayDeque<>();
    private final String operationName;
    private @Nullable String probeFailure;

    private Monitor(String operationName) {
      this.operationName = operationName;
    }

    Operation beginOperation() {
      synchronized (DiskHealth.this) {
        Long start = nowSeconds;
        startSeconds.add(start);
        return () -> applyChange(() -> startSeconds.remove(start));
      }
    }

    /** {@code failure} is null if the probe succeeded. */
    void recordProbe(@Nullable IOException failure) {
      if (failure == null || isDiskFault(failure)) {
        applyChange(() -> probeFailure = failure == null ? null : Errors.describe(failure));
      }
    }

    private @Nullable String findFault() {
      return !startSeconds.isEmpty() && nowSeconds - startSeconds.element() >= HUNG_TIMEOUT_SECONDS
          ? "no response to a %s for %d s".formatted(operationName, HUNG_TIMEOUT_SECONDS)
          : probeFailure;
    }
  }

  final Monitor reads = new Monitor("read");
  final Monitor writes = new Monitor("write");

  private final Path path;
  private volatile Status status = new Status(DiskState.LOADING, 0, null);
  private Runnable listener = () -> {};
  private long nowSeconds;
  private long stateStartSeconds;
  private boolean isLoaded;
  private @Nullable String loadFailure;
  private @Nullable String writeFailure;
  private long writeBackoffEndSeconds;

  DiskHealth(Path path) {
    this.path = path;
  }

  public Status getStatus() {
    return status;
  }

  /** {@code stateListener} is called after each change of the state, and must not block. */
  public synchronized void setListener(Runnable stateListener) {
    listener = stateListener;
  }

  /** Returns whether the disk responds to reads, but its files have not been loaded since. */
  public synchronized boolean needsLoad() {
    return !isLoaded && reads.findFault() == null;
  }

  /** Notes the start of a read that takes a short time on a working disk. */
  public Operation beginRead() {
    return reads.beginOperation();
  }

  /** {@code failure} is null if all files of the disk were listed and opened. */
  public void recordLoad(@Nullable Throwable failure) {
    applyChange(() -> {
      isLoaded = failure == null;
      loadFailure = failure == null ? null : Errors.describe(failure);
    });
  }

  /** Ignores a failure that describes one file, such as an invalid or missing one. */
  void recordWriteFailure(Throwable failure) {
    boolean isSystemError =
        failure.getClass() == IOException.class
            || (failure instanceof FileSystemException
                && !(failure instanceof NoSuchFileException));
    if (isSystemError && isDiskFault(failure)) {
      applyChange(() -> {
        writeFailure = Errors.describe(failure);
        writeBackoffEndSeconds = nowSeconds + WRITE_BACKOFF_SECONDS;
      });
    }
  }

  void advanceOneSecond() {
    applyChange(() -> nowSeconds++);
  }

  private static boolean isDiskFault(Throwable failure) {
    return failure instanceof IOException
        && !(failure instanceof InterruptedIOException || failure instanceof ClosedChannelException)
        && PROCESS_ERRORS.stream().noneMatch(error -> error.isCauseOf(failure));
  }

  private synchronized void applyChange(Runnable change) {
    change.run();
    String readFault = reads.findFault();
    if (readFault != null) {
      // The disk that returns is evaluated anew.
      isLoaded = false;
      writeBackoffEndSeconds = 0;
    }
    String fault;
    DiskState state;
    if (isLoaded) {
      fault = nowSeconds < writeBackoffEndSeconds ? writeFailure : writes.findFault();
      state = fault == null ? DiskState.HEALTHY : DiskState.READ_ONLY;
    } else {
      fault = readFault != null ? readFault : loadFailure;
      state = fault == null ? DiskState.LOADING : DiskState.UNAVAILABLE;
    }
    Status previous = status;
    if (state != previous.state()) {
      stateStartSeconds = nowSeconds;
    }
    String problem =
        fault == null
            ? null
            : "Disk %s is %s: %s".formatted(path, isLoaded ? "read-only" : "unavailable", fault);
    status = new Status(state, nowSeconds - stateStartSeconds, problem);
    if (state != previous.state()) {
      if (problem != null) {
        LOG.warn(problem);
      } else if (previous.problem() != null) {
        LOG.info("Disk {} has recovered", path);
      }
      listener.run();
    }
  }
}
