package io.flipstore.load.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A table whose records are a pure function of (seed, name, generation, key index). Thread-safe.
 *
 * <p>A generation is one full content of the table. Each generation has exactly {@code recordCount}
 * records and its own values. Of every 17 consecutive key indexes it omits one, chosen by the
 * generation, so keys appear and disappear. No generation has an index from {@link
 * #getKeySpaceSize()} up.
 *
 * <p>With {@code changedPercent} below 100, consecutive generations differ in only that share of
 * the records: half of it gets another value, a quarter is added and a quarter is removed. Added
 * and removed records are at most 1/16 each; other values make up the remainder.
 */
public final class GeneratedTable {
  /** Generations are numbered from 1 to this value. */
  public static final int MAX_GENERATION = 1000;

  public static final long MAX_RECORD_COUNT = 2_000_000_000L;

  /** The {@code changedPercent} with which every generation has its own value for every key. */
  public static final double ALL_CHANGED_PERCENT = 100;

  private static final int GROUP_SIZE = 17;

  /** The fraction of the key space that each generation omits. */
  public static final double OMITTED_FRACTION = 1.0 / GROUP_SIZE;

  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final int UNIQUE_PREFIX_BYTES = 5;
  private static final long UNIQUE_PREFIX_MASK = (1L << (8 * UNIQUE_PREFIX_BYTES)) - 1;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final String name;
  private final RecordShape shape;
  private final long recordCount;
  private final long tableSeed;
  private final double changedPercent;

  /** The probability, per generation, that a group omits another key. */
  private final double groupChangeRate;

  /** The probability, per generation, that a key gets another value. */
  private final double valueChangeRate;

  public GeneratedTable(long seed, String name, RecordShape shape, long recordCount) {
    this(seed, name, shape, recordCount, ALL_CHANGED_PERCENT);
  }

  public GeneratedTable(
      long seed, String name, RecordShape shape, long recordCount, double changedPercent) {
    if (!(changedPercent >= 0 && changedPercent <= ALL_CHANGED_PERCENT)) {
      throw new IllegalArgumentException(
          "Invalid changed percentage " + changedPercent + ": expected 0 to 100");
    }
    if (recordCount < 1 || recordCount > MAX_RECORD_COUNT) {
      throw new IllegalArgumentException(
          "Invalid key count %d for table '%s': expected 1 to %d"
              .formatted(recordCount, name, MAX_RECORD_COUNT));
    }
    this.name = Limits.checkTableName(name);
    this.shape = shape;
    this.recordCount = recordCount;
    tableSeed = new KeyHasher(seed).hashKey(name.getBytes(UTF_8));
    this.changedPercent = changedPercent;
    double addedFraction = Math.min(changedPercent / 400, 1.0 / (GROUP_SIZE - 1));
    groupChangeRate = addedFraction * (GROUP_SIZE - 1);
    valueChangeRate = (changedPercent / 100 - 2 * addedFraction) / (1 - addedFraction);
  }

  /** Returns {@code generation}, or throws {@link IllegalArgumentException} if out of range. */
  public static int checkGeneration(int generation) {
    if (generation < 1 || generation > MAX_GENERATION) {
      throw new IllegalArgumentException(
          "Invalid generation " + generation + ": expected 1 to " + MAX_GENERATION);
    }
    return generation;
  }

  public String getName() {
    return name;
  }

  /** Returns a text that is equal for tables with the same records. */
  public String getFingerprint() {
    return shape
        + "-"
        + recordCount
        + "-"
        + Long.toHexString(tableSeed)
        + (changesEveryValue() ? "" : "-" + changedPercent);
  }

  public boolean changesEveryValue() {
    return changedPercent == ALL_CHANGED_PERCENT;
  }

  public long getRecordCount() {
    return recordCount;
  }

  /** Returns the number of key indexes that some generation can have. */
  public long getKeySpaceSize() {
    return recordCount + Math.ceilDiv(recordCount, GROUP_SIZE - 1);
  }

  /** Maps {@code recordIndex}, from 0 to {@code recordCount - 1}, to its key index. */
  public long getKeyIndex(long recordIndex, int generation) {
    long group = recordIndex / (GROUP_SIZE - 1);
    long slot = recordIndex % (GROUP_SIZE - 1);
    return group * GROUP_SIZE + slot + (slot >= getOmittedSlot(group, generation) ? 1 : 0);
  }

  public boolean isPresent(long keyIndex, int generation) {
    long group = keyIndex / GROUP_SIZE;
    long slot = keyIndex % GROUP_SIZE;
    int omittedSlot = getOmittedSlot(group, generation);
    long recordIndex = keyIndex - group - (slot > omittedSlot ? 1 : 0);
    return slot != omittedSlot && recordIndex < recordCount;
  }

  /** Returns a key that is unique among the indexes below 2^40. */
  public byte[] getKey(long keyIndex) {
    byte[] raw = generateBytes(getValueSeed(keyIndex, 0), shape.getRawKeyLength());
    // Each step is a bijection on 40 bits, which rules out duplicates even among 5-byte keys.
    long prefix = keyIndex + tableSeed;
    for (int round = 0; round < 3; round++) {
      prefix = (prefix * GOLDEN_GAMMA) & UNIQUE_PREFIX_MASK;
      prefix ^= prefix >>> 21;
    }
    writeLowBytes(prefix, raw, 0, UNIQUE_PREFIX_BYTES);
    return shape.encodeBytes(raw);
  }

  /** Returns the value that the key has in {@code generation} if it is present there. */
  public byte[] getValue(long keyIndex, int generation) {
    int valueNumber =
        changesEveryValue() ? generation : 1 + countChanges(keyIndex, generation, valueChangeRate);
    long valueSeed = getValueSeed(keyIndex, valueNumber);
    return shape.encodeBytes(generateBytes(valueSeed, shape.getRawValueLength(valueSeed)));
  }

  /** Returns whether {@code value} (null for "absent") is the answer of {@code generation}. */
  public boolean matchesAnswer(long keyIndex, int generation, byte @Nullable [] value) {
    boolean isPresent = isPresent(keyIndex, generation);
    if (value == null || !isPresent) {
      return value == null && !isPresent;
    }
    return Arrays.equals(value, getValue(keyIndex, generation));
  }

  private int getOmittedSlot(long group, int generation) {
    return changesEveryValue()
        ? Math.floorMod(getValueSeed(~group, generation), GROUP_SIZE)
        : (Math.floorMod(getValueSeed(~group, 1), GROUP_SIZE)
                + countChanges(~group, generation, groupChangeRate))
            % GROUP_SIZE;
  }

  /**
   * Counts the changes since generation 1 of an item that changes periodically, with a random
   * phase.
   */
  private int countChanges(long itemIndex, int generation, double changeRate) {
    double phase = (getValueSeed(itemIndex, -1) >>> 11) * 0x1p-53;
    return (int) (phase + (generation - 1) * changeRate);
  }

  private long getValueSeed(long keyIndex, int generation) {
    return mixBits(mixBits(tableSeed + generation) + keyIndex * GOLDEN_GAMMA);
  }

  private static byte[] generateBytes(long seed, int length) {
    byte[] bytes = new byte[length];
    long state = seed;
    int offset = 0;
    for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
      LONGS.set(bytes, offset, mixBits(state));
      state += GOLDEN_GAMMA;
    }
    writeLowBytes(mixBits(state), bytes, offset, length - offset);
    return bytes;
  }

  private static void writeLowBytes(long word, byte[] target, int offset, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      target[offset + index] = (byte) (word >>> (8 * index));
    }
  }

  /** The SplitMix64 finalizer. */
  private static long mixBits(long input) {
    long bits = (input ^ (input >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
