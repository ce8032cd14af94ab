package io.flipstore.client.internal;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Limits the number of concurrent {@link ModelTest}s by the heap size, whatever the core count. */
final class ModelHeapLimiter implements BeforeEachCallback, AfterEachCallback {
  /** About twice the live heap of the largest model, which has 2,001 clients. */
  private static final long HEAP_BYTES_PER_TEST = 256L << 20;

  private static final Semaphore PERMITS =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TEST));

  @Override
  public void beforeEach(ExtensionContext context) {
    PERMITS.acquireUninterruptibly();
  }

  @Override
  public void afterEach(ExtensionContext context) {
    PERMITS.release();
  }
}
