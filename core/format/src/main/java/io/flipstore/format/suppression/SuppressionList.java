package io.flipstore.format.suppression;

import java.util.List;

/**
 * A table's suppressed keys, in memory. Immutable.
 *
 * <p>A Bloom filter whose bits for one key lie in one word rejects about 99.9% of other keys, with
 * half of the hash and one memory access. Only the rest search the segments.
 */
public final class SuppressionList {
  public static final SuppressionList EMPTY = new SuppressionList(new SipHash(0, 0), List.of());

  private static final int FILTER_BITS_PER_KEY = 24;

  /** A list of a few keys costs nothing to filter almost exactly. */
  private static final int MIN_FILTER_WORD_COUNT = 64;

  private final SipHash hasher;
  private final SuppressionSegment[] segments;
  private final long[] filter;
  private final int keyCount;

  public SuppressionList(SipHash hasher, List<SuppressionSegment> segments) {
    this.hasher = hasher;
    this.segments = segments.toArray(SuppressionSegment[]::new);
    keyCount = segments.stream().mapToInt(SuppressionSegment::getHashCount).sum();
    filter = new long[MIN_FILTER_WORD_COUNT + keyCount * FILTER_BITS_PER_KEY / Long.SIZE];
    for (SuppressionSegment segment : segments) {
      for (int index = 0; index < segment.getHashCount(); index++) {
        long word0 = segment.getWord0(index);
        filter[getFilterIndex(word0)] |= getFilterMask(word0);
      }
    }
  }

  public int getKeyCount() {
    return keyCount;
  }

  public boolean containsKey(byte[] key) {
    return containsKey(key, 0, key.length);
  }

  /** Allocates nothing, and does not read the key if the list is empty. */
  public boolean containsKey(byte[] bytes, int offset, int length) {
    if (keyCount == 0) {
      return false;
    }
    long word0 = hasher.computeWord(0, bytes, offset, length);
    long mask = getFilterMask(word0);
    return (filter[getFilterIndex(word0)] & mask) == mask
        && containsHash(word0, hasher.computeWord(1, bytes, offset, length));
  }

  private boolean containsHash(long word0, long word1) {
    for (SuppressionSegment segment : segments) {
      if (segment.containsHash(word0, word1)) {
        return true;
      }
    }
    return false;
  }

  /** Keeps the order of a segment, so that the constructor writes the filter sequentially. */
  private int getFilterIndex(long word0) {
    return (int) ((((word0 ^ Long.MIN_VALUE) >>> 32) * filter.length) >>> 32);
  }

  /** A shift uses only the lowest six bits of its distance. */
  private static long getFilterMask(long word0) {
    int bits = (int) word0;
    return 1L << bits
        | 1L << (bits >>> 6)
        | 1L << (bits >>> 12)
        | 1L << (bits >>> 18)
        | 1L << (bits >>> 24)
        | 1L << (int) (word0 >>> 30);
  }
}
