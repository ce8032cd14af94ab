package io.flipstore.server.lookup.traffic;

import io.flipstore.adminapi.heartbeat.TrafficReport;
import io.flipstore.adminapi.heartbeat.TrafficReport.HotKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the most frequent keys in a sample of one heartbeat interval's lookups. Thread-safe.
 *
 * <p>Each slot holds the majority vote (Boyer and Moore) of the keys that hash to it, so a sample
 * takes constant time, and a key wins its slot from about 0.4% of the traffic. A key is copied only
 * once it has recurred, so uniform traffic allocates nothing.
 */
final class HotKeySketch {
  private static final int SLOT_COUNT = 256;
  private static final int MIN_SAMPLE_COUNT = 3;
  private static final int TARGET_SAMPLE_COUNT = 256;

  private static final class Slot {
    long hash;
    long voteCount;
    long count;
    int sampleCount;
    String table = "";
    byte @Nullable [] key;
  }

  private final Slot[] slots = Stream.generate(Slot::new).limit(SLOT_COUNT).toArray(Slot[]::new);
  private volatile int stride = 1;
  private int sampleCount;

  /** Returns the mean count of lookups per sample. */
  int getStride() {
    return stride;
  }

  /**
   * Adds a sample that stands for {@code weight} calls.
   *
   * @param isKnownHot whether a client has found that the key recurs
   */
  synchronized void addSample(
      String table,
      long hash,
      byte[] key,
      int keyOffset,
      int keyLength,
      long weight,
      boolean isKnownHot) {
    if (!isKnownHot && ++sampleCount % (2 * TARGET_SAMPLE_COUNT) == 0) {
      stride = Math.min(2 * stride, 1 << 20); // The traffic has risen since the last interval.
    }
    Slot slot = slots[(int) hash & (SLOT_COUNT - 1)];
    if (slot.hash == hash && slot.table.equals(table)) {
      slot.voteCount += weight;
    } else if (slot.voteCount > weight) {
      slot.voteCount -= weight;
      return;
    } else {
      slot.hash = hash;
      slot.table = table;
      slot.voteCount = weight;
      slot.count = 0;
      slot.sampleCount = 0;
      slot.key = null;
    }
    slot.count += weight;
    if ((++slot.sampleCount >= MIN_SAMPLE_COUNT || isKnownHot) && slot.key == null) {
      slot.key =
          Arrays.copyOfRange(
              key, keyOffset, keyOffset + Math.min(keyLength, TrafficReport.MAX_KEY_BYTES));
    }
  }

  /**
   * Returns at most {@code maxCount} keys and forgets all. The interval had {@code lookupCount}.
   */
  synchronized List<HotKey> drainKeys(int maxCount, long lookupCount) {
    List<HotKey> keys = new ArrayList<>();
    for (Slot slot : slots) {
      if (slot.key != null) {
        keys.add(new HotKey(slot.table, slot.key, slot.count));
      }
      slot.key = null;
      slot.table = "";
      slot.voteCount = 0;
    }
    sampleCount = 0;
    stride = Math.clamp(lookupCount / TARGET_SAMPLE_COUNT, 1, 1 << 20);
    keys.sort(Comparator.comparingLong(HotKey::count).reversed());
    return keys.subList(0, Math.min(maxCount, keys.size()));
  }
}
