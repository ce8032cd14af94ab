package io.flipstore.storage;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the alphabet that stores a sample of fields in the fewest bytes. A rare symbol is left
 * out when storing its fields raw costs less than widening all other fields.
 */
final class AlphabetSelector {
  /** Packing must shrink the sample to this ratio to be worth its decoding time. */
  private static final double MAX_PACKED_RATIO = 0.9;

  private AlphabetSelector() {}

  static Alphabet chooseAlphabet(List<byte[]> sample) {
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
