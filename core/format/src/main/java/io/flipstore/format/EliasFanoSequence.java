package io.flipstore.format;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A non-empty, non-decreasing sequence of non-negative integers in Elias-Fano encoding: about
 * {@code 2 + log2(mean gap)} bits per element. Element {@code i} sets bit {@code (value >>>
 * lowBitCount) + i} of the high words; its low bits are packed in the low words. Immutable.
 */
final class EliasFanoSequence {
  private static final int ZEROS_PER_SAMPLE = 256;

  private final int size;
  private final int lowBitCount;
  private final long[] lowWords;
  private final long[] highWords;
  private final int zeroCount;
  private final int[] sampledZeroOffsets;

  private EliasFanoSequence(int size, int lowBitCount, long[] lowWords, long[] highWords) {
    this.size = size;
    this.lowBitCount = lowBitCount;
    this.lowWords = lowWords;
    this.highWords = highWords;
    zeroCount = highWords.length * Long.SIZE - size;
    sampledZeroOffsets = new int[(zeroCount + ZEROS_PER_SAMPLE - 1) / ZEROS_PER_SAMPLE];
    for (int sample = 1; sample < sampledZeroOffsets.length; sample++) {
      sampledZeroOffsets[sample] = selectZero(sampledZeroOffsets[sample - 1], ZEROS_PER_SAMPLE);
    }
  }

  static EliasFanoSequence of(int[] values) {
    int size = values.length;
    int maxValue = values[size - 1];
    int lowBitCount = Math.max(0, Bytes.getBitWidth(maxValue / size) - 1);
    long[] lowWords = new long[getLowWordCount(size, lowBitCount)];
    long[] highWords = new long[((maxValue >>> lowBitCount) + size) / Long.SIZE + 1];
    for (int index = 0; index < size; index++) {
      int highOffset = (values[index] >>> lowBitCount) + index;
      highWords[highOffset >>> 6] |= 1L << highOffset;
      long lowBits = values[index] & Bytes.getMask(lowBitCount);
      int lowOffset = index * lowBitCount;
      lowWords[lowOffset >>> 6] |= lowBits << lowOffset;
      lowWords[(lowOffset >>> 6) + 1] |= (lowBits >>> 1) >>> ~lowOffset;
    }
    return new EliasFanoSequence(size, lowBitCount, lowWords, highWords);
  }

  /** Reads the output of {@link #writeTo}; throws IllegalArgumentException if it is malformed. */
  static EliasFanoSequence readFrom(ByteBuffer source, int size) {
    int lowBitCount = source.getInt();
    int highWordCount = source.getInt();
    if (lowBitCount < 0 || lowBitCount >= Integer.SIZE) {
      throw new IllegalArgumentException("low bit count is " + lowBitCount + ", expected 0 to 31");
    }
    long[] lowWords = readWords(source, getLowWordCount(size, lowBitCount));
    long[] highWords = readWords(source, highWordCount);
    long actualSize = Arrays.stream(highWords).map(Long::bitCount).sum();
    if (actualSize != size) {
      throw new IllegalArgumentException(
          "index entry count is " + actualSize + ", expected " + size);
    }
    return new EliasFanoSequence(size, lowBitCount, lowWords, highWords);
  }

  void writeTo(ByteBuffer destination) {
    destination.putInt(lowBitCount).putInt(highWords.length);
    Arrays.stream(lowWords).forEach(destination::putLong);
    Arrays.stream(highWords).forEach(destination::putLong);
  }

  int getSerializedBytes() {
    return 2 * Integer.BYTES + (lowWords.length + highWords.length) * Long.BYTES;
  }

  int getMemoryBytes() {
    return getSerializedBytes() + sampledZeroOffsets.length * Integer.BYTES;
  }

  /**
   * Returns the number of elements below {@code value} in the upper 32 bits, and the number equal
   * to it in the lower 32 bits.
   */
  long findEqualRange(int value) {
    int highBits = value >>> lowBitCount;
    if (highBits >= zeroCount) {
      return (long) size << 32;
    }
    // The elements that share highBits are the one bits just before zero number highBits.
    int offset =
        selectZero(sampledZeroOffsets[highBits / ZEROS_PER_SAMPLE], highBits % ZEROS_PER_SAMPLE);
    long lowBits = value & Bytes.getMask(lowBitCount);
    int equalCount = 0;
    for (; offset > 0 && isHighBitSet(offset - 1); offset--) {
      long elementLowBits = getLowBits(offset - 1 - highBits);
      if (elementLowBits < lowBits) {
        break;
      }
      equalCount += elementLowBits == lowBits ? 1 : 0;
    }
    return ((long) (offset - highBits) << 32) | equalCount;
  }

  private boolean isHighBitSet(int offset) {
    return ((highWords[offset >>> 6] >>> offset) & 1) != 0;
  }

  private long getLowBits(int index) {
    int offset = index * lowBitCount;
    int wordIndex = offset >>> 6;
    long bits = (lowWords[wordIndex] >>> offset) | ((lowWords[wordIndex + 1] << 1) << ~offset);
    return bits & Bytes.getMask(lowBitCount);
  }

  /** Returns the offset of the first zero bit after skipping {@code skipCount} from a start. */
  private int selectZero(int startOffset, int skipCount) {
    int wordIndex = startOffset >>> 6;
    long zeros = ~highWords[wordIndex] & (-1L << startOffset);
    while (Long.bitCount(zeros) <= skipCount) {
      skipCount -= Long.bitCount(zeros);
      zeros = ~highWords[++wordIndex];
    }
    for (; skipCount > 0; skipCount--) {
      zeros &= zeros - 1;
    }
    return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(zeros);
  }

  private static int getLowWordCount(int size, int lowBitCount) {
    // One word of padding lets every element be read from two adjacent words.
    return size * lowBitCount / Long.SIZE + 2;
  }

  private static long[] readWords(ByteBuffer source, int count) {
    int maxCount = source.remaining() / Long.BYTES;
    if (count < 0 || count > maxCount) {
      throw new IllegalArgumentException(
          "index word count is " + count + ", expected 0 to " + maxCount);
    }
    long[] words = new long[count];
    Arrays.setAll(words, index -> source.getLong());
    return words;
  }
}
