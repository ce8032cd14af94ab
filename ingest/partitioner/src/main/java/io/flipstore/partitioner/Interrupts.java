package io.flipstore.partitioner;

import java.io.InterruptedIOException;

/** Lets long loops stop when their thread is interrupted. */
public final class Interrupts {
  private Interrupts() {}

  /** Throws if another worker has failed, or Spark has cancelled the task. */
  public static void checkInterrupt() throws InterruptedIOException {
    if (Thread.currentThread().isInterrupted()) {
      throw convertInterrupt();
    }
  }

  public static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("The operation was interrupted");
  }
}
