package io.flipstore.load.generator;

/**
 * Checks P2 for one client instance and one table. Thread-safe.
 *
 * <p>An answer is a regression if a higher version was delivered before its request was sent, or
 * earlier by the same client thread. Deliveries on different threads have no order, and neither has
 * a callback that the sender runs itself because the future was already complete.
 */
final class VersionOrderChecker {
  private record Delivery(long version, long threadId) {}

  private static final long NO_THREAD = -1;

  private volatile Delivery highest = new Delivery(0, NO_THREAD);

  long getHighestVersion() {
    return highest.version();
  }

  /** Records a delivery on the current thread and returns false if it is a regression. */
  boolean acceptVersion(long version, long highestVersionAtSend, boolean isRunBySender) {
    Delivery current = highest;
    if (version == current.version()) {
      return true;
    }
    long threadId = isRunBySender ? NO_THREAD : Thread.currentThread().threadId();
    if (version > current.version()) {
      raiseHighest(new Delivery(version, threadId));
      return true;
    }
    return version >= highestVersionAtSend && (isRunBySender || threadId != current.threadId());
  }

  private synchronized void raiseHighest(Delivery delivery) {
    if (delivery.version() > highest.version()) {
      highest = delivery;
    }
  }
}
