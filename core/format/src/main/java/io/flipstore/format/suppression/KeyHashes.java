package io.flipstore.format.suppression;

import static io.flipstore.format.suppression.SuppressionManifest.MAX_KEY_COUNT;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** A mutable set of 128-bit key hashes, in the order of a segment. Not thread-safe. */
public final class KeyHashes {
  /** The margin lets duplicates be removed rarely, even if the set is full. */
  private static final int MAX_CAPACITY = MAX_KEY_COUNT + MAX_KEY_COUNT / 4;

  /** Two words for each hash. */
  private long[] words = new long[32];

  private int hashCount;
  private boolean isSorted = true;

  /**
   * Adds the hash of {@code key}.
   *
   * @throws IllegalArgumentException once the set is known to exceed a list's limit
   */
  public void addKey(SipHash hasher, byte[] key) {
    addHash(hasher.computeWord(0, key, 0, key.length), hasher.computeWord(1, key, 0, key.length));
  }

  public void addSegment(SuppressionSegment segment) {
    boolean wasEmpty = hashCount == 0;
    for (int index = 0; index < segment.getHashCount(); index++) {
      addHash(segment.getWord0(index), segment.getWord1(index));
    }
    isSorted = wasEmpty;
  }

  public int getHashCount() {
    sortHashes();
    return hashCount;
  }

  /** Removes the hashes that {@code segment} has. */
  public void removeSegment(SuppressionSegment segment) {
    retainMissing(segment.getHashCount(), segment::compareHash);
  }

  public void removeHashes(KeyHashes other) {
    retainMissing(other.getHashCount(), other::compareHash);
  }

  /** Throws {@link IllegalArgumentException} if a list cannot have {@code keyCount} keys. */
  public static void checkKeyCount(long keyCount) {
    if (keyCount > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "A table can have at most %d suppressed keys, but the request needs at least %d. Unsuppress keys that neither the table's builds nor its inputs still have"
              .formatted(MAX_KEY_COUNT, keyCount));
    }
  }

  long[] getSortedWords() {
    sortHashes();
    return words;
  }

  @FunctionalInterface
  private interface SortedHashes {
    int compareHash(int index, long word0, long word1);
  }

  private void retainMissing(int otherCount, SortedHashes other) {
    sortHashes();
    int keptCount = 0;
    int otherIndex = 0;
    for (int index = 0; index < hashCount; index++) {
      long word0 = words[2 * index];
      long word1 = words[2 * index + 1];
      while (otherIndex < otherCount && other.compareHash(otherIndex, word0, word1) < 0) {
        otherIndex++;
      }
      if (otherIndex == otherCount || other.compareHash(otherIndex, word0, word1) != 0) {
        setHash(keptCount++, word0, word1);
      }
    }
    hashCount = keptCount;
  }

  private void addHash(long word0, long word1) {
    if (hashCount == MAX_CAPACITY) {
      checkKeyCount(getHashCount());
    } else if (2 * hashCount == words.length) {
      words = Arrays.copyOf(words, 2 * Math.min(2 * hashCount, MAX_CAPACITY));
    }
    setHash(hashCount++, word0, word1);
    isSorted = false;
  }

  private void sortHashes() {
    if (isSorted) {
      return;
    }
    sortRange(0, hashCount - 1);
    int distinctCount = 1;
    for (int index = 1; index < hashCount; index++) {
      if (compareHash(distinctCount - 1, words[2 * index], words[2 * index + 1]) != 0) {
        setHash(distinctCount++, words[2 * index], words[2 * index + 1]);
      }
    }
    hashCount = distinctCount;
    isSorted = true;
  }

  /** Quicksort, since the JDK cannot sort pairs in place. Both bounds are inclusive. */
  private void sortRange(int firstIndex, int lastIndex) {
    if (firstIndex >= lastIndex) {
      return;
    }
    // A random pivot, because runs that are already sorted are common.
    int pivot = ThreadLocalRandom.current().nextInt(firstIndex, lastIndex + 1);
    long word0 = words[2 * pivot];
    long word1 = words[2 * pivot + 1];
    int left = firstIndex;
    int right = lastIndex;
    while (left <= right) {
      while (compareHash(left, word0, word1) < 0) {
        left++;
      }
      while (compareHash(right, word0, word1) > 0) {
        right--;
      }
      if (left <= right) {
        swapHashes(left++, right--);
      }
    }
    sortRange(firstIndex, right);
    sortRange(left, lastIndex);
  }

  private int compareHash(int index, long word0, long word1) {
    long stored = words[2 * index];
    return stored != word0
        ? Long.compare(stored, word0)
        : Long.compare(words[2 * index + 1], word1);
  }

  private void swapHashes(int first, int second) {
    long word0 = words[2 * first];
    long word1 = words[2 * first + 1];
    setHash(first, words[2 * second], words[2 * second + 1]);
    setHash(second, word0, word1);
  }

  private void setHash(int index, long word0, long word1) {
    words[2 * index] = word0;
    words[2 * index + 1] = word1;
  }
}
