package io.flipstore.format;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * The values of a build's records with the lowest hashes, from which its {@link ValueDictionary} is
 * learned. The sample is uniform, and does not depend on the order in which distinct keys are
 * offered. Not thread-safe.
 */
public final class ValueSample implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final int MAX_RECORD_COUNT = 5120;
  private static final int MAX_BYTES = 2 << 20;

  /** A value that is too long to be compressed is kept empty, and counts in {@code otherBytes}. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared for equality.
  record Entry(byte[] key, byte[] value, int otherBytes) implements Serializable {
    int getSampleBytes() {
      return key.length + value.length;
    }
  }

  /** The sign bit of each hash is flipped, which gives the unsigned order. */
  private final TreeMap<Long, Entry> entriesByHash = new TreeMap<>();

  private long maxHash = Long.MAX_VALUE;
  private int sizeBytes;

  /** Offers a record whose key and value are adjacent in {@code source}, which is not retained. */
  public void offer(long hash, byte[] source, int offset, int keyLength, int valueLength) {
    if ((hash ^ Long.MIN_VALUE) <= maxHash) {
      int keptLength = valueLength > Alphabet.MAX_FIELD_BYTES ? 0 : valueLength;
      int keyEnd = offset + keyLength;
      addEntry(
          hash ^ Long.MIN_VALUE,
          new Entry(
              Arrays.copyOfRange(source, offset, keyEnd),
              Arrays.copyOfRange(source, keyEnd, keyEnd + keptLength),
              valueLength - keptLength));
    }
  }

  /** Adds the records of {@code other}, and returns this sample. */
  public ValueSample merge(ValueSample other) {
    maxHash = Math.min(maxHash, other.maxHash);
    other.entriesByHash.forEach(this::addEntry);
    removeExcess();
    return this;
  }

  /** Returns whether records with higher hashes than those offered so far would be ignored. */
  public boolean isFull() {
    return maxHash != Long.MAX_VALUE;
  }

  List<Entry> getEntries() {
    return new ArrayList<>(entriesByHash.values());
  }

  private void addEntry(long orderedHash, Entry entry) {
    if (entriesByHash.putIfAbsent(orderedHash, entry) == null) {
      sizeBytes += entry.getSampleBytes();
      removeExcess();
    }
  }

  private void removeExcess() {
    while (!entriesByHash.isEmpty()
        && (entriesByHash.size() > MAX_RECORD_COUNT
            || sizeBytes > MAX_BYTES
            || entriesByHash.lastKey() > maxHash)) {
      var removed = entriesByHash.pollLastEntry();
      sizeBytes -= removed.getValue().getSampleBytes();
      maxHash = Math.min(maxHash, removed.getKey() - 1);
    }
  }
}
