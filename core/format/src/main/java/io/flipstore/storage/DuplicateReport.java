package io.flipstore.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** Counts keys that have different values, and keeps a few as examples. Not thread-safe. */
public final class DuplicateReport implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final int MAX_EXAMPLES = 5;
  private static final int MAX_KEY_CHARACTERS = 100;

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

  /** Returns an error message for the user. It contains keys, so it must not be logged. */
  public String describeConflicts() {
    return describeConflicts(key -> List.of());
  }

  /** As {@link #describeConflicts()}, with the input locations of each example key. */
  public String describeConflicts(Function<byte[], List<String>> locationsByKey) {
    StringBuilder message = new StringBuilder("Conflicting duplicates: ");
    message.append(conflictCount).append(conflictCount == 1 ? " key has" : " keys have");
    message.append(" more than one value. Keep one row per key. Examples:");
    for (byte[] key : exampleKeys) {
      message.append("\n  key ").append(formatKey(key));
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

  /** Uses hexadecimal for keys that are not printable, so no control code reaches a terminal. */
  private static String formatKey(byte[] key) {
    String text = new String(key, UTF_8);
    boolean isPrintable =
        Arrays.equals(text.getBytes(UTF_8), key) && text.chars().noneMatch(Character::isISOControl);
    String formatted = isPrintable ? "'" + text + "'" : "0x" + HexFormat.of().formatHex(key);
    return formatted.length() <= MAX_KEY_CHARACTERS
        ? formatted
        : formatted.substring(0, MAX_KEY_CHARACTERS) + "...";
  }
}
