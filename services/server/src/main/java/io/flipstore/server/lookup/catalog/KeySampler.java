package io.flipstore.server.lookup.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Copies keys from the event loops, but only as many as its consumer has requested. Thread-safe.
 */
public final class KeySampler {
  private final AtomicInteger remainingCount = new AtomicInteger();
  private final Queue<byte[]> sampledKeys = new ConcurrentLinkedQueue<>();

  /** Returns the keys sampled since the last call, and samples the next {@code nextKeyCount}. */
  public List<byte[]> takeSample(int nextKeyCount) {
    List<byte[]> keys = new ArrayList<>();
    for (byte[] key; (key = sampledKeys.poll()) != null; ) {
      keys.add(key);
    }
    remainingCount.set(nextKeyCount);
    return keys;
  }

  void offerKey(byte[] key, int keyOffset, int keyLength) {
    if (remainingCount.get() > 0 && remainingCount.getAndDecrement() > 0) {
      sampledKeys.add(Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength));
    }
  }
}
