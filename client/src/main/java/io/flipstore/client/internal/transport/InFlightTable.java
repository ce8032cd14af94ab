package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.wire.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered frames of one connection. A request id holds a slot index in its low 16 bits and a
 * non-zero sequence number above them. Only a reply frees a slot, never a timeout, so a late reply
 * cannot be matched to another key.
 */
final class InFlightTable {
  private static final int INDEX_BITS = 16;
  static final int CAPACITY = 1 << INDEX_BITS;
  private static final int MAX_SEQUENCE = Short.MAX_VALUE;
  private static final int INITIAL_SLOT_COUNT = 4;

  private @Nullable LookupFrame[] slots = new LookupFrame[0];
  private int[] requestIds = new int[0];
  private int[] freeIndexes = new int[0];
  private int freeCount;
  private int sequence;

  boolean isFull() {
    return freeCount == 0 && slots.length == CAPACITY;
  }

  boolean isEmpty() {
    return freeCount == slots.length;
  }

  /** Stores {@code frame} and returns its request id. The table must not be full. */
  int addFrame(LookupFrame frame) {
    if (freeCount == 0) {
      growSlots();
    }
    int index = freeIndexes[--freeCount];
    sequence = sequence == MAX_SEQUENCE ? 1 : sequence + 1;
    requestIds[index] = (sequence << INDEX_BITS) | index;
    slots[index] = frame;
    return requestIds[index];
  }

  LookupFrame removeFrame(int requestId) {
    int index = requestId & (CAPACITY - 1);
    LookupFrame frame = index < slots.length ? slots[index] : null;
    if (frame == null || requestIds[index] != requestId) {
      throw new ProtocolException("Reply has request id " + requestId + ", which is not in flight");
    }

    slots[index] = null;
    freeIndexes[freeCount++] = index;
    return frame;
  }

  List<LookupFrame> removeAll() {
    List<LookupFrame> frames = new ArrayList<>();
    for (int index = 0; index < slots.length; index++) {
      if (slots[index] != null) {
        frames.add(removeFrame(requestIds[index]));
      }
    }
    return frames;
  }

  private void growSlots() {
    int oldLength = slots.length;
    slots = Arrays.copyOf(slots, Math.max(INITIAL_SLOT_COUNT, 2 * oldLength));
    requestIds = Arrays.copyOf(requestIds, slots.length);
    freeIndexes = new int[slots.length];
    for (int index = slots.length - 1; index >= oldLength; index--) {
      freeIndexes[freeCount++] = index;
    }
  }
}
