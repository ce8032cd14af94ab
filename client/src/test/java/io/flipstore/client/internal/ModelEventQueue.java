package io.flipstore.client.internal;

import java.util.Arrays;

/**
 * The events of a {@link QueueingModel}, ordered by time and then by insertion. It is a 4-ary heap
 * with its keys in one primitive array, because comparisons through references miss the CPU cache.
 */
final class ModelEventQueue {
  private static final int ARITY = 4;

  /** The time and the sequence number of the event at each index. */
  private long[] keys = new long[2 * 64];

  private Runnable[] actions = new Runnable[64];
  private int size;
  private long nextSequence;

  void addEvent(long timeNanos, Runnable action) {
    if (size == actions.length) {
      actions = Arrays.copyOf(actions, 2 * size);
      keys = Arrays.copyOf(keys, 4 * size);
    }
    int index = size++;
    while (index > 0 && getTimeNanos((index - 1) / ARITY) > timeNanos) {
      moveEvent((index - 1) / ARITY, index);
      index = (index - 1) / ARITY;
    }
    keys[2 * index] = timeNanos;
    keys[2 * index + 1] = nextSequence++;
    actions[index] = action;
  }

  boolean hasEventUntil(long endNanos) {
    return size > 0 && getFirstTimeNanos() <= endNanos;
  }

  long getFirstTimeNanos() {
    return getTimeNanos(0);
  }

  Runnable removeFirstAction() {
    Runnable first = actions[0];
    int lastIndex = --size;
    int index = 0;
    while (true) {
      int earliestIndex = lastIndex;
      int endIndex = Math.min(size, ARITY * index + ARITY + 1);
      for (int childIndex = ARITY * index + 1; childIndex < endIndex; childIndex++) {
        if (isEarlier(childIndex, earliestIndex)) {
          earliestIndex = childIndex;
        }
      }
      moveEvent(earliestIndex, index);
      if (earliestIndex == lastIndex) {
        actions[lastIndex] = null;
        return first;
      }
      index = earliestIndex;
    }
  }

  private long getTimeNanos(int index) {
    return keys[2 * index];
  }

  private boolean isEarlier(int index, int otherIndex) {
    return getTimeNanos(index) == getTimeNanos(otherIndex)
        ? keys[2 * index + 1] < keys[2 * otherIndex + 1]
        : getTimeNanos(index) < getTimeNanos(otherIndex);
  }

  private void moveEvent(int sourceIndex, int targetIndex) {
    keys[2 * targetIndex] = keys[2 * sourceIndex];
    keys[2 * targetIndex + 1] = keys[2 * sourceIndex + 1];
    actions[targetIndex] = actions[sourceIndex];
  }
}
