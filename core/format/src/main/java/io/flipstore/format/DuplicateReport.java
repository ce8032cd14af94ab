package io.flipstore.format;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Counts keys that have different values, and keeps a few as examples. Not thread-safe. */
public final class DuplicateReport implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final int MAX_EXAMPLES = 5;

  private final ArrayList<byte[]> exampleKeys = new ArrayList<>();
  private long conflictCount;

  /** Adds the conflicts of other partitions, and returns this report. */
  public DuplicateReport merge(DuplicateReport other) {
    conflictCount += other.conflictCount;
    other.exampleKeys.forEach(this::addExample);
    return this;
  }

  public boolean hasConflicts() {
    return conflictCount > 0;
  }

  /** Returns the number of distinct keys that have different values. */
  public long getConflictCount() {
    return conflictCount;
  }

  public List<byte[]> getExampleKeys() {
    return List.copyOf(exampleKeys);
  }

  /**
   * Returns an error message for the user. It reaches job logs, so it names keys only by their
   * digests.
   */
  public String describeConflicts() {
    return describeConflicts(key -> List.of());
  }

  /** As {@link #describeConflicts()}, with the input locations of each example key. */
  public String describeConflicts(Function<byte[], List<String>> locationsByKey) {
    StringBuilder message = new StringBuilder("Conflicting duplicates: ");
    message.append(conflictCount).append(conflictCount == 1 ? " key has" : " keys have");
    message.append(" more than one value. Keep one row per key. Examples:");
    for (byte[] key : exampleKeys) {
      message.append("\n  key with SHA-256 ").append(Sha256.hashBytes(key));
      List<String> locations = locationsByKey.apply(key);
      if (!locations.isEmpty()) {
        message.append(": ").append(String.join(" and ", locations));
      }
    }
    return message.toString();
  }

  void addConflict(byte[] key) {
    conflictCount++;
    addExample(key);
  }

  private void addExample(byte[] key) {
    if (exampleKeys.size() < MAX_EXAMPLES) {
      exampleKeys.add(key);
    }
  }
}
