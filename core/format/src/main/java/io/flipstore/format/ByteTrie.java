package io.flipstore.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A set of radix trees with edges of up to 8 bytes, which find the longest matching key. Nodes are
 * pairs of words in one array, and siblings are indexed by their first byte, so a step is one load.
 * Immutable.
 *
 * <pre>
 * word 0  the label, first byte lowest
 * word 1  bits 0-3 label length, 0 for an unused node   4-19 value + 1
 *         bits 20-27 first child's byte   28-36 child count   37-63 first child's index
 * </pre>
 */
final class ByteTrie {
  static final int NO_MATCH = -1;

  private static final int LENGTH_MASK = 15;
  private static final int VALUE_SHIFT = 4;
  private static final int FIRST_BYTE_SHIFT = 20;
  private static final int CHILD_COUNT_SHIFT = 28;
  private static final int CHILD_COUNT_MASK = 511;
  private static final int FIRST_CHILD_SHIFT = 37;

  /** Maps a key of at least one byte to a value below 65,535. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared for equality.
  record Entry(byte[] key, int value) {}

  private final long[] words;

  /** Of a tree's entries with equal keys, the first one applies. */
  ByteTrie(List<List<Entry>> entriesByTree) {
    Builder builder = new Builder();
    builder.allocateNodes(entriesByTree.size());
    for (int tree = 0; tree < entriesByTree.size(); tree++) {
      List<Entry> sorted = new ArrayList<>(entriesByTree.get(tree));
      sorted.sort(Comparator.comparing(Entry::key, Arrays::compareUnsigned));
      builder.writeNode(tree, sorted, 0, 0);
    }
    words = builder.words;
  }

  /**
   * Returns the value of the longest key that starts at {@code offset} and ends by {@code end}, or
   * {@link #NO_MATCH}. {@code data} needs {@link Bytes#PADDING}.
   */
  int findLongestMatch(int tree, byte[] data, int offset, int end) {
    int match = 0;
    long node = words[2 * tree + 1];
    while (true) {
      long word = Bytes.getLong(data, offset);
      int childIndex = ((int) word - (int) (node >>> FIRST_BYTE_SHIFT)) & 0xFF;
      if (childIndex >= ((int) (node >>> CHILD_COUNT_SHIFT) & CHILD_COUNT_MASK)) {
        return match - 1;
      }
      int wordIndex = 2 * ((int) (node >>> FIRST_CHILD_SHIFT) + childIndex);
      node = words[wordIndex + 1];
      int labelLength = (int) node & LENGTH_MASK;
      offset += labelLength;
      // The shift keeps the label's bytes. An unused node has neither a value nor children.
      if ((word ^ words[wordIndex]) << (-labelLength * Byte.SIZE) != 0 || offset > end) {
        return match - 1;
      }
      int value = (char) (node >>> VALUE_SHIFT);
      match = value == 0 ? match : value;
    }
  }

  private static final class Builder {
    private long[] words = new long[0];
    private int nodeCount;

    /** Returns the index of the first of {@code count} unused nodes. */
    int allocateNodes(int count) {
      nodeCount += count;
      if (words.length < 2 * nodeCount) {
        words = Arrays.copyOf(words, 3 * nodeCount);
      }
      return nodeCount - count;
    }

    /** {@code entries} are sorted, and have equal bytes up to {@code labelEnd}. */
    void writeNode(int index, List<Entry> entries, int labelStart, int labelEnd) {
      long node = (long) labelEnd - labelStart;
      for (int offset = labelEnd - 1; offset >= labelStart; offset--) {
        words[2 * index] = (words[2 * index] << Byte.SIZE) | getByte(entries.get(0), offset);
      }
      int start = 0;
      while (start < entries.size() && entries.get(start).key.length == labelEnd) {
        start++;
      }
      if (start > 0) {
        node |= (entries.get(0).value + 1L) << VALUE_SHIFT;
      }
      if (start < entries.size()) {
        node |= writeChildren(entries.subList(start, entries.size()), labelEnd);
      }
      words[2 * index + 1] = node;
    }

    /** Returns the parent's bits that locate the children. */
    private long writeChildren(List<Entry> entries, int labelStart) {
      int firstByte = getByte(entries.get(0), labelStart);
      int childCount = getByte(entries.get(entries.size() - 1), labelStart) - firstByte + 1;
      int firstChild = allocateNodes(childCount);
      for (int start = 0, end = 0; start < entries.size(); start = end) {
        int childByte = getByte(entries.get(start), labelStart);
        while (end < entries.size() && getByte(entries.get(end), labelStart) == childByte) {
          end++;
        }
        byte[] firstKey = entries.get(start).key;
        int mismatch = Arrays.mismatch(firstKey, entries.get(end - 1).key);
        writeNode(
            firstChild + childByte - firstByte,
            entries.subList(start, end),
            labelStart,
            Math.min(labelStart + Long.BYTES, mismatch < 0 ? firstKey.length : mismatch));
      }
      return ((long) firstChild << FIRST_CHILD_SHIFT)
          | ((long) childCount << CHILD_COUNT_SHIFT)
          | ((long) firstByte << FIRST_BYTE_SHIFT);
    }

    private static int getByte(Entry entry, int offset) {
      return entry.key[offset] & 0xFF;
    }
  }
}
