package io.flipstore.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of a service process. */
public final class Shutdown {
  private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

  private Shutdown() {}

  /** Blocks for the rest of the process's life, and closes {@code service} on SIGTERM or SIGINT. */
  public static void runUntilSignal(AutoCloseable service) throws InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeService(service), "shutdown"));
    Thread.currentThread().join();
  }

  private static void closeService(AutoCloseable service) {
    LOG.info("Shutting down");
    try {
      service.close();
    } catch (Exception e) {
      LOG.error("Shutdown failed", e);
    }
  }
}
