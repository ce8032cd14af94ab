package io.flipstore.objectstore;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;

/** Creates single-threaded schedulers that do not keep the JVM alive. */
final class DaemonTimers {
  private DaemonTimers() {}

  static ScheduledExecutorService createTimer(String threadName) {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(1, createThreadFactory(threadName));
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }

  static ThreadFactory createThreadFactory(String threadName) {
    return task -> {
      Thread thread = new Thread(task, threadName);
      thread.setDaemon(true);
      return thread;
    };
  }
}
