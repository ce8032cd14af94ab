package io.flipstore.promisecheck.check;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Assertions for the steps of a scenario. */
public final class Conditions {
  /** Limit of every wait for progress. It is many times the duration on an idle machine. */
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private Conditions() {}

  public static void expectTrue(boolean condition, String expectation) {
    if (!condition) {
      throw new AssertionError("Expected " + expectation);
    }
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    waitUntil(description, TIMEOUT, condition);
  }

  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      expectTrue(
          System.nanoTime() - startNanos < timeout.toNanos(),
          "within %d s: %s".formatted(timeout.toSeconds(), description));
      sleepFor(Duration.ofMillis(100));
    }
  }

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
