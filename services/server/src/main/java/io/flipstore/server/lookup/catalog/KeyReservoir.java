package io.flipstore.server.lookup.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A uniform sample of the keys that were offered during one round. Thread-safe. */
final class KeyReservoir {
  /** Bounds the updates of the shared counter, also if nobody takes the sample. */
  private static final int MAX_OFFER_COUNT = 100_000;

  private final AtomicInteger offerCount = new AtomicInteger();
  private final AtomicReferenceArray<byte @Nullable []> keys;

  KeyReservoir(int keyCount) {
    keys = new AtomicReferenceArray<>(keyCount);
  }

  void offerKey(byte[] key, int keyOffset, int keyLength) {
    if (keys.length() == 0 || offerCount.get() >= MAX_OFFER_COUNT) {
      return;
    }
    int count = offerCount.incrementAndGet();
    int index = count <= keys.length() ? count - 1 : ThreadLocalRandom.current().nextInt(count);
    if (index < keys.length()) {
      keys.set(index, Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength));
    }
  }

  List<byte[]> getKeys() {
    List<byte[]> sample = new ArrayList<>();
    for (int index = 0; index < keys.length(); index++) {
      byte[] key = keys.get(index);
      if (key != null) {
        sample.add(key);
      }
    }
    return sample;
  }
}
