package io.flipstore.server.lookup.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * The threads of HotSpot's compilers, for which the JVM has no API. Without Linux's {@code /proc},
 * there are none. See journal/warm-start.md.
 */
public final class CompilerThreads {
  private static final String TASK_DIRECTORY = "/proc/self/task";

  /** Linux keeps 15 characters of a thread's name, which starts with "C1" or "C2". */
  private static final String NAME = " CompilerThre)";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private CompilerThreads() {}

  /** Returns once no method is being compiled, or after {@code timeout}. */
  public static void waitUntilIdle(Duration timeout) {
    long startNanos = System.nanoTime();
    List<Integer> threadIds = listThreadIds();
    // A busy thread is also idle for a moment, when it waits for a lock or a safepoint.
    for (int idleCount = 0; idleCount < 2 && System.nanoTime() - startNanos < timeout.toNanos(); ) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      boolean isBusy = threadIds.stream().anyMatch(id -> readStat(id).contains(NAME + " R"));
      idleCount = isBusy ? 0 : idleCount + 1;
    }
  }

  static List<Integer> listThreadIds() {
    String[] names = new File(TASK_DIRECTORY).list();
    List<Integer> threadIds = new ArrayList<>();
    for (String name : names == null ? new String[0] : names) {
      int threadId = Integer.parseInt(name);
      if (readStat(threadId).contains(NAME)) {
        threadIds.add(threadId);
      }
    }
    return threadIds;
  }

  /** Returns the thread's line in the format of proc_pid_stat(5), or nothing if it has ended. */
  private static String readStat(int threadId) {
    try {
      return Files.readString(
          Path.of(TASK_DIRECTORY, Integer.toString(threadId), "stat"), ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
