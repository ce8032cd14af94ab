package io.flipstore.runtime.auth;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the number of virtual threads that serve callers who have not authenticated. Beyond the
 * limit it interrupts the oldest, which closes that thread's socket, so stalled callers never lock
 * out a new one. Thread-safe.
 */
public final class UnauthenticatedThreads {
  private final int maxCount;
  private final SequencedSet<Thread> threads = new LinkedHashSet<>();

  public UnauthenticatedThreads(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Runs {@code task} on the current thread, which must be virtual and must end afterward. */
  public void runTask(Runnable task) {
    addCurrentThread();
    try {
      task.run();
    } finally {
      removeCurrentThread();
    }
  }

  /** Exempts the current thread from the limit. Returns false if it was interrupted already. */
  public synchronized boolean removeCurrentThread() {
    return threads.remove(Thread.currentThread());
  }

  private synchronized void addCurrentThread() {
    threads.add(Thread.currentThread());
    if (threads.size() > maxCount) {
      threads.removeFirst().interrupt();
    }
  }
}
