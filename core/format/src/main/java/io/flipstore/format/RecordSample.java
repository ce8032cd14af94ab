package io.flipstore.format;

import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An evenly spaced, bounded sample of input records, to be read back from finished partition files.
 * It keeps a 64-bit digest in place of each value. Not thread-safe.
 */
public final class RecordSample {
  private static final int DEFAULT_CAPACITY = 256;
  private static final KeyHasher VALUE_HASHER = new KeyHasher(0);

  private final int capacity;
  private List<Entry> entries = new ArrayList<>();
  private long offeredCount;
  private long stride = 1;

  public RecordSample() {
    this(DEFAULT_CAPACITY);
  }

  /** Keeps all of up to {@code capacity} records, and from half to all of that count otherwise. */
  public RecordSample(int capacity) {
    this.capacity = capacity;
  }

  public void offer(byte[] key, byte[] value) {
    offer(key, 0, key.length, value, 0, value.length);
  }

  /** Offers a record; the arrays are not retained. */
  public void offer(
      byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength) {
    if ((offeredCount++ & (stride - 1)) == 0) {
      addEntry(
          Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength),
          VALUE_HASHER.hashKey(value, valueOffset, valueLength));
    }
  }

  /** Regroups samples of a whole table by partition. A partition with no record is left out. */
  public static Map<Integer, RecordSample> groupByPartition(
      List<RecordSample> samples, KeyHasher hasher, int partitionCount) {
    Map<Integer, RecordSample> groups = new HashMap<>();
    for (RecordSample sample : samples) {
      for (Entry entry : sample.entries) {
        int partition = KeyHasher.getPartition(hasher.hashKey(entry.key), partitionCount);
        groups.computeIfAbsent(partition, unused -> new RecordSample()).entries.add(entry);
      }
    }
    return groups;
  }

  /**
   * Looks up every sampled record in {@code reader}.
   *
   * @throws CorruptFileException if one is absent or has another value
   */
  public void verify(PartitionReader reader) throws IOException {
    for (Entry entry : entries) {
      byte[] value = reader.get(entry.key);
      if (value == null || VALUE_HASHER.hashKey(value) != entry.valueDigest) {
        throw new CorruptFileException(
            reader.getIndex().getFileName(),
            "a sampled input record reads back "
                + (value == null ? "absent" : "with another value"));
      }
    }
  }

  private void addEntry(byte[] key, long valueDigest) {
    entries.add(new Entry(key, valueDigest));
    if (entries.size() > capacity) {
      List<Entry> retained = new ArrayList<>();
      for (int index = 0; index < entries.size(); index += 2) {
        retained.add(entries.get(index));
      }
      entries = retained;
      stride *= 2;
    }
  }

  private static final class Entry {
    private final byte[] key;
    private final long valueDigest;

    Entry(byte[] key, long valueDigest) {
      this.key = key;
      this.valueDigest = valueDigest;
    }
  }
}
