package io.flipstore.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a service process. */
public final class Shutdown {
  private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

  private static volatile boolean isShuttingDown;

  private Shutdown() {}

  /**
   * Makes the process exit if one of its threads ends with an {@link Error}, such as a failure to
   * create a thread. A process without that thread would look healthy and never recover.
   */
  public static void haltOnUncaughtErrors() {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      if (failure instanceof Error) {
        haltProcess(thread, failure);
      } else {
        LOG.error("A task of thread {} failed", thread.getName(), failure);
      }
    });
  }

  /**
   * Returns a task that passes a failure of {@code task} to the thread's uncaught exception handler
   * and then returns. A scheduled executor would hide the failure, and cancel all later runs.
   */
  public static Runnable reportFailures(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    };
  }

  private static void haltProcess(Thread thread, Throwable failure) {
    try {
      LOG.error("Exiting because thread {} failed", thread.getName(), failure);
    } finally {
      if (!isShuttingDown) {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  /** Blocks for the rest of the process's life, and closes {@code service} on SIGTERM or SIGINT. */
  public static void runUntilSignal(AutoCloseable service) throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeService(service), "shutdown"));
    Thread.currentThread().join();
  }

  private static void closeService(AutoCloseable service) {
    isShuttingDown = true;
    LOG.info("Shutting down");
    try {
      service.close();
    } catch (Exception e) {
      LOG.error("Shutdown failed", e);
    }
  }
}
