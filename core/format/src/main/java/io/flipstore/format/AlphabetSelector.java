package io.flipstore.format;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the alphabet that stores a sample of fields in the fewest bytes. A rare symbol is left
 * out when storing its fields raw costs less than widening all other fields.
 */
final class AlphabetSelector {
  /** Packing must shrink the sample to this ratio to be worth its decoding time. */
  private static final double MAX_PACKED_RATIO = 0.9;

  /**
   * Another alphabet changes every stored field and so forfeits a patch; it must save more than
   * this.
   */
  private static final double MAX_INHERITED_RATIO = 1.05;

  private AlphabetSelector() {}

  /** Returns {@code inherited} unless another alphabet stores the sample in clearly fewer bytes. */
  static Alphabet chooseAlphabet(List<byte[]> sample, @Nullable Alphabet inherited) {
    Alphabet best = findBestAlphabet(sample);
    return inherited != null
            && sumStoredBytes(sample, inherited)
                <= sumStoredBytes(sample, best) * MAX_INHERITED_RATIO
        ? inherited
        : best;
  }

  static long sumStoredBytes(List<byte[]> sample, Alphabet alphabet) {
    byte[] packedField = new byte[Alphabet.MAX_FIELD_BYTES + Bytes.PADDING];
    long storedBytes = 0;
    for (byte[] field : sample) {
      storedBytes +=
          alphabet.getStoredLength(
              field.length, alphabet.tryPack(field, 0, field.length, packedField, 0));
    }
    return storedBytes;
  }

  private static Alphabet findBestAlphabet(List<byte[]> sample) {
    List<byte[]> fields =
        sample.stream().filter(field -> field.length <= Alphabet.MAX_FIELD_BYTES).toList();
    int[] symbolsByRank = sortSymbolsByFrequency(fields);
    long[] bytesByMaxRank = sumBytesByMaxRank(fields, symbolsByRank);
    long totalBytes = fields.stream().mapToLong(field -> field.length).sum();

    int bestSize = 0;
    double bestBytes = totalBytes * MAX_PACKED_RATIO;
    long coveredBytes = bytesByMaxRank[0];
    for (int size = Alphabet.MIN_SIZE; size <= Alphabet.MAX_SIZE; size++) {
      coveredBytes += bytesByMaxRank[size - 1];
      double packedRatio = Alphabet.getGroupBits(size) / (double) Long.SIZE;
      double storedBytes = coveredBytes * packedRatio + (totalBytes - coveredBytes);
      if (storedBytes < bestBytes) {
        bestBytes = storedBytes;
        bestSize = size;
      }
    }
    BitSet symbols = new BitSet();
    IntStream.of(symbolsByRank).limit(bestSize).forEach(symbols::set);
    return Alphabet.of(symbols);
  }

  private static int[] sortSymbolsByFrequency(List<byte[]> fields) {
    int[] counts = new int[Alphabet.BYTE_VALUE_COUNT];
    for (byte[] field : fields) {
      for (byte symbol : field) {
        counts[symbol & 0xFF]++;
      }
    }
    return IntStream.range(0, counts.length)
        .boxed()
        .sorted(Comparator.comparingInt(symbol -> -counts[symbol]))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static long[] sumBytesByMaxRank(List<byte[]> fields, int[] symbolsByRank) {
    int[] ranksBySymbol = new int[symbolsByRank.length];
    for (int rank = 0; rank < symbolsByRank.length; rank++) {
      ranksBySymbol[symbolsByRank[rank]] = rank;
    }
    long[] bytesByMaxRank = new long[symbolsByRank.length];
    for (byte[] field : fields) {
      int maxRank = 0;
      for (byte symbol : field) {
        maxRank = Math.max(maxRank, ranksBySymbol[symbol & 0xFF]);
      }
      bytesByMaxRank[maxRank] += field.length;
    }
    return bytesByMaxRank;
  }
}
