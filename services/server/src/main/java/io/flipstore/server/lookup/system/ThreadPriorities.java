package io.flipstore.server.lookup.system;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.slf4j.LoggerFactory;

/**
 * Lets the threads that lookups wait for preempt others, on Linux and as far as the process is
 * permitted to. See journal/swap-tail-causes.md.
 */
public final class ThreadPriorities {
  /** The shortest that Linux allows, so that a lookup preempts transfers and the JIT compiler. */
  private static final long TIME_SLICE_NANOS = 100_000;

  /**
   * At equal weights, a loop that has used its share of a core waits for the next timer tick, up to
   * 4 ms. This leaves a competing thread 10% of the core.
   */
  private static final int NICE_OFFSET = -10;

  private static final String SAFEPOINT_THREAD_NAME = "VM Thread";

  private ThreadPriorities() {}

  public static void raiseCurrentThread() {
    if (Libc.IS_AVAILABLE) {
      raiseThread(Libc.CURRENT_THREAD);
    }
  }

  /**
   * Raises HotSpot's thread that stops all others for the garbage collector. Its work takes
   * microseconds, but the loops stay stopped while it waits for a core.
   */
  public static void raiseSafepointThread() {
    try {
      if (Libc.IS_AVAILABLE) {
        findSafepointThread().ifPresent(ThreadPriorities::raiseThread);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(ThreadPriorities.class).debug("Cannot list /proc/self/task", e);
    }
  }

  static OptionalInt findSafepointThread() throws IOException {
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path task : tasks) {
        if (readName(task).equals(SAFEPOINT_THREAD_NAME)) {
          return OptionalInt.of(Integer.parseInt(task.getFileName().toString()));
        }
      }
    }
    return OptionalInt.empty();
  }

  private static String readName(Path task) {
    try {
      return Files.readString(task.resolve("comm")).strip();
    } catch (IOException _) {
      return ""; // The thread has ended.
    }
  }

  private static void raiseThread(int threadId) {
    Libc.setThreadNiceOffset(threadId, NICE_OFFSET);
    Libc.setThreadScheduling(threadId, Libc.SCHED_OTHER, TIME_SLICE_NANOS);
  }
}
