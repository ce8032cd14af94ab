package io.flipstore.client.internal;

import io.flipstore.protocol.wire.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered attempts of one connection. A request id holds a slot index in its low 16 bits and
 * a non-zero sequence number above them. Only a reply frees a slot, never a timeout, so a late
 * reply cannot be matched to another key.
 */
final class InFlightTable {
  private static final int INDEX_BITS = 16;
  static final int CAPACITY = 1 << INDEX_BITS;
  private static final int MAX_SEQUENCE = Short.MAX_VALUE;
  private static final int INITIAL_SLOT_COUNT = 4;

  private @Nullable Attempt[] slots = new Attempt[0];
  private int[] freeIndexes = new int[0];
  private int freeCount;
  private int sequence;

  boolean isFull() {
    return freeCount == 0 && slots.length == CAPACITY;
  }

  boolean isEmpty() {
    return freeCount == slots.length;
  }

  /** Stores {@code attempt} and assigns its request id. The table must not be full. */
  void addAttempt(Attempt attempt) {
    if (freeCount == 0) {
      growSlots();
    }
    int index = freeIndexes[--freeCount];
    sequence = sequence == MAX_SEQUENCE ? 1 : sequence + 1;
    attempt.requestId = (sequence << INDEX_BITS) | index;
    slots[index] = attempt;
  }

  Attempt removeAttempt(int requestId) {
    int index = requestId & (CAPACITY - 1);
    Attempt attempt = index < slots.length ? slots[index] : null;
    if (attempt == null || attempt.requestId != requestId) {
      throw new ProtocolException("Reply has request id " + requestId + ", which is not in flight");
    }

    slots[index] = null;
    freeIndexes[freeCount++] = index;
    return attempt;
  }

  List<Attempt> removeAll() {
    List<Attempt> attempts = new ArrayList<>();
    for (Attempt attempt : slots) {
      if (attempt != null) {
        attempts.add(removeAttempt(attempt.requestId));
      }
    }
    return attempts;
  }

  private void growSlots() {
    int oldLength = slots.length;
    slots = Arrays.copyOf(slots, Math.max(INITIAL_SLOT_COUNT, 2 * oldLength));
    freeIndexes = new int[slots.length];
    for (int index = slots.length - 1; index >= oldLength; index--) {
      freeIndexes[freeCount++] = index;
    }
  }
}
