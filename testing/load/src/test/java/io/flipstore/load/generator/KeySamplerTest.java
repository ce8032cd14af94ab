package io.flipstore.load.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.GeneratedTable;
import java.util.List;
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
