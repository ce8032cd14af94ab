package io.flipstore.client.internal.support;

import org.jspecify.annotations.Nullable;

/**
 * An intrusive doubly linked list of entries that all expire after the same delay, so that
 * insertion order is expiry order. Adding and removing take constant time and allocate nothing.
 */
public final class TimerQueue<T extends TimerQueue.Entry> {
  /** A member of at most one queue. */
  public static class Entry {
    private Entry previous = this;
    private Entry next = this;
    private long startNanos;
    private @Nullable TimerQueue<?> queue;

    public final boolean isQueued() {
      return queue != null;
    }

    public final void cancelTimer() {
      previous.next = next;
      next.previous = previous;
      previous = this;
      next = this;
      queue = null;
    }
  }

  private final Entry sentinel = new Entry();

  /** Moves {@code element} to the tail of this queue. */
  public void startTimer(T element, long nowNanos) {
    Entry entry = element;
    entry.cancelTimer();
    entry.queue = this;
    entry.startNanos = nowNanos;
    entry.previous = sentinel.previous;
    entry.next = sentinel;
    sentinel.previous.next = entry;
    sentinel.previous = entry;
  }

  /** Returns whether {@code element} is in this queue, and was added with {@code startNanos}. */
  public boolean hasTimer(T element, long startNanos) {
    Entry entry = element;
    return equals(entry.queue) && entry.startNanos == startNanos;
  }

  /**
   * Returns the time until the oldest entry expires, or {@link Long#MAX_VALUE} if there is none.
   */
  public long getRemainingNanos(long delayNanos, long nowNanos) {
    Entry oldest = sentinel.next;
    return oldest.equals(sentinel) ? Long.MAX_VALUE : oldest.startNanos + delayNanos - nowNanos;
  }

  public @Nullable T pollExpired(long delayNanos, long nowNanos) {
    return getRemainingNanos(delayNanos, nowNanos) <= 0 ? pollOldest() : null;
  }

  private @Nullable T pollOldest() {
    T oldest = peekOldest();
    if (oldest != null) {
      oldest.cancelTimer();
    }
    return oldest;
  }

  public @Nullable T peekOldest() {
    return toElement(sentinel.next);
  }

  /** Takes time in proportion to {@code count}. */
  public boolean hasMoreThan(int count) {
    Entry entry = sentinel.next;
    for (int index = 0; index < count && !entry.equals(sentinel); index++) {
      entry = entry.next;
    }
    return !entry.equals(sentinel);
  }

  @SuppressWarnings("unchecked") // Every entry except the sentinel was added as a T.
  private @Nullable T toElement(Entry entry) {
    return entry.equals(sentinel) ? null : (T) entry;
  }
}
