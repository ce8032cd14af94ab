package io.flipstore.load.generator;

import io.flipstore.load.data.GeneratedTable;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.GuideTableDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws tables in proportion to their sizes, and key indexes in a table. Not thread-safe. */
public final class KeySampler {
  private static final double ZIPF_EXPONENT = 0.99;
  private static final int HOT_KEY_COUNT = 8;
  private static final double HOT_FRACTION = 0.9;

  private static final double SMALL_TABLE_ABSENT_FRACTION = 0.99;

  /** So many that no cache holds a useful part of them. */
  private static final long SMALL_TABLE_ABSENT_KEY_COUNT = 1L << 32;

  private final SplittableRandom random;
  private final long[] keySpaceSizes;
  private final DiscreteSampler tableSampler;
  private final List<DiscreteSampler> keySamplers;
  private final double outsideKeySpaceFraction;

  public KeySampler(
      List<GeneratedTable> tables,
      KeyDistribution distribution,
      double absentFraction,
      SplittableRandom random) {
    this.random = random;
    keySpaceSizes = tables.stream().mapToLong(GeneratedTable::getKeySpaceSize).toArray();
    tableSampler =
        GuideTableDiscreteSampler.of(
            random::nextLong,
            tables.stream().mapToDouble(table -> (double) table.getRecordCount()).toArray());
    keySamplers =
        tables.stream()
            .map(table -> createSampler(distribution, Math.toIntExact(table.getKeySpaceSize())))
            .toList();
    // Keys that the current generation omits already supply a part of absentFraction.
    outsideKeySpaceFraction =
        (absentFraction - GeneratedTable.OMITTED_FRACTION) / (1 - GeneratedTable.OMITTED_FRACTION);
  }

  /** Fills {@code keyIndexes} with the keys of one request, and returns the index of its table. */
  int drawRequest(Skew skew, long epochMillis, long[] keyIndexes) {
    double draw = random.nextDouble();
    if (draw < skew.smallTableFraction()) {
      int tableIndex = keySpaceSizes.length - 1;
      for (int position = 0; position < keyIndexes.length; position++) {
        keyIndexes[position] = drawMostlyAbsentKeyIndex(keySpaceSizes[tableIndex]);
      }
      return tableIndex;
    }
    boolean isHot = draw < skew.smallTableFraction() + skew.hotKeyFraction();
    int tableIndex = isHot ? 0 : tableSampler.sample();
    for (int position = 0; position < keyIndexes.length; position++) {
      keyIndexes[position] = drawKeyIndex(tableIndex);
    }
    if (isHot) {
      long periodIndex = epochMillis / 1000 / skew.hotKeySeconds();
      keyIndexes[0] = new SplittableRandom(periodIndex).nextLong(keySpaceSizes[0]);
    }
    return tableIndex;
  }

  public long drawKeyIndex(int tableIndex) {
    long offset = random.nextDouble() < outsideKeySpaceFraction ? keySpaceSizes[tableIndex] : 0;
    return offset + keySamplers.get(tableIndex).sample();
  }

  private long drawMostlyAbsentKeyIndex(long keySpaceSize) {
    return random.nextDouble() < SMALL_TABLE_ABSENT_FRACTION
        ? keySpaceSize + random.nextLong(SMALL_TABLE_ABSENT_KEY_COUNT)
        : random.nextLong(keySpaceSize);
  }

  private DiscreteSampler createSampler(KeyDistribution distribution, int keyCount) {
    return switch (distribution) {
      case UNIFORM -> () -> random.nextInt(keyCount);
      case HOT ->
          () ->
              random.nextInt(
                  random.nextDouble() < HOT_FRACTION
                      ? Math.min(HOT_KEY_COUNT, keyCount)
                      : keyCount);
      case ZIPF -> {
        DiscreteSampler ranks =
            RejectionInversionZipfSampler.of(random::nextLong, keyCount, ZIPF_EXPONENT);
        yield () -> ranks.sample() - 1;
      }
    };
  }
}
