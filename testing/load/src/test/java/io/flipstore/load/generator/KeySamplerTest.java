package io.flipstore.load.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.data.RecordShape;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySamplerTest {
  private static final List<GeneratedTable> TABLES = Dataset.ofTable("t", 1_000_000).getTables();

  @Test
  void absentFractionIncludesOmittedKeys() {
    assertThat(
            measureFraction(
                KeyDistribution.UNIFORM, 0.3, index -> !TABLES.getFirst().isPresent(index, 1)))
        .isCloseTo(0.3, within(0.01));
  }

  @ParameterizedTest
  @CsvSource({"UNIFORM,0", "ZIPF,0.18", "HOT,0.9"})
  void distributionSetsShareOfEightHottestKeys(KeyDistribution distribution, double expected) {
    assertThat(measureFraction(distribution, 0, index -> index < 8))
        .isCloseTo(expected, within(0.01));
  }

  @Test
  void hotKeyGetsItsShareInEverySamplerAndChangesWithTheClock() {
    Skew skew = new Skew(0.5, 3, 0);
    long hotKeyIndex = findMostFrequentKey(skew, 3000, 1);
    assertThat(findMostFrequentKey(skew, 5999, 2)).isEqualTo(hotKeyIndex);
    assertThat(findMostFrequentKey(skew, 6000, 1)).isNotEqualTo(hotKeyIndex);
  }

  @Test
  void smallTableGetsItsShareWithMostlyAbsentKeys() {
    List<GeneratedTable> tables =
        new Dataset("t", 1, RecordShape.BINARY, 100_000_000, 2, 100, 20_000).getTables();
    KeySampler sampler =
        new KeySampler(tables, KeyDistribution.UNIFORM, 0.3, new SplittableRandom(1));
    long[] keyIndexes = new long[1];
    int requestCount = 0;
    int presentCount = 0;
    for (int count = 0; count < 100_000; count++) {
      if (sampler.drawRequest(new Skew(0, 1, 0.3), 0, keyIndexes) == 2) {
        requestCount++;
        presentCount += tables.get(2).isPresent(keyIndexes[0], 1) ? 1 : 0;
      }
    }
    assertThat(requestCount).isCloseTo(30_000, within(1000));
    assertThat(presentCount).isCloseTo(300, within(100));
  }

  /** Also asserts that the key has the share of {@code skew}. */
  private static long findMostFrequentKey(Skew skew, long epochMillis, long seed) {
    KeySampler sampler =
        new KeySampler(TABLES, KeyDistribution.UNIFORM, 0.3, new SplittableRandom(seed));
    Map<Long, Integer> counts = new HashMap<>();
    long[] keyIndexes = new long[1];
    for (int count = 0; count < 10_000; count++) {
      sampler.drawRequest(skew, epochMillis, keyIndexes);
      counts.merge(keyIndexes[0], 1, Integer::sum);
    }
    Map.Entry<Long, Integer> top = Collections.max(counts.entrySet(), Map.Entry.comparingByValue());
    assertThat(top.getValue() / 10_000.0).isCloseTo(skew.hotKeyFraction(), within(0.02));
    return top.getKey();
  }

  private static double measureFraction(
      KeyDistribution distribution, double absentFraction, LongPredicate condition) {
    KeySampler sampler =
        new KeySampler(TABLES, distribution, absentFraction, new SplittableRandom(1));
    return LongStream.generate(() -> sampler.drawKeyIndex(0))
            .limit(100_000)
            .filter(condition)
            .count()
        / 100_000.0;
  }
}
