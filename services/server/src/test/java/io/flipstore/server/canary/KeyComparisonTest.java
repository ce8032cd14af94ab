package io.flipstore.server.canary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.CanaryShare;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.server.lookup.cache.ProbeResult;
import io.flipstore.server.lookup.catalog.DistinctKeySample;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ranks are random. Each tolerance is above seven standard deviations. */
class KeyComparisonTest {
  private static final int KEYS_PER_ROUND = 32;
  private static final int HOLDER_COUNT = 10;

  private final DistinctKeySample sample = new DistinctKeySample();
  private final KeyComparison comparison = new KeyComparison(1);
  private final List<Integer> baselineKeys = new ArrayList<>();
  private @Nullable CanaryShare share = CanaryShare.UNLIMITED;
  private long lookupCount;
  private int maxProbedKeyCount = KEYS_PER_ROUND;

  @Test
  void startOfASortedScanHasNoExtraWeight() {
    for (int round = 0; round < 60; round++) {
      if (round % 30 < 10) {
        requestKeys(round % 30 * 500, 500);
      }
      runRound(key -> key < 1_000 ? ProbeResult.ABSENT : ProbeResult.PRESENT);
    }

    assertThat(getHitRate()).isCloseTo(0.8, within(0.1));
  }

  @Test
  void singleLookupsHaveNoExtraWeightBesideABatch() {
    for (int round = 0; round < 60; round++) {
      requestKeys(10_000 + 8 * round, 8);
      if (round == 30) {
        requestKeys(0, 5_000);
      }
      runRound(key -> key >= 10_000 ? ProbeResult.ABSENT : ProbeResult.PRESENT);
    }

    assertThat(getHitRate()).isCloseTo(5_000.0 / 5_480, within(0.08));
  }

  @Test
  void probesEveryKeyOfARareBatchBesideAPolledKey() {
    requestKeys(0, 400);
    for (int round = 0; round < 13; round++) {
      requestKeys(0, 1);
      runRound(_ -> ProbeResult.ABSENT);
    }

    assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 413, 400, 400, 0, 0));
    assertThat(comparison.hasWork(lookupCount)).isFalse();
  }

  @Test
  void reportsALargeBatchOnlyWithManyOfItsKeys() {
    requestKeys(0, 60);
    for (int round = 0; round < 10; round++) {
      runRound(_ -> ProbeResult.ABSENT);
    }
    requestKeys(60, 5_000);
    for (int round = 0; round < 10; round++) {
      assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 60, 60, 60, 0, 0));
      runRound(_ -> ProbeResult.PRESENT);
    }

    assertThat(comparison.findReport().hitCount()).isEqualTo(320);
  }

  @Test
  void sampleGrowsUnderTrafficThatOverflowsItsMemory() {
    for (int round = 0; round < 60; round++) {
      requestKeys(5_000 * round, 5_000);
      runRound(key -> key < 150_000 ? ProbeResult.ABSENT : ProbeResult.PRESENT);
    }

    assertThat(sample.getKeys()).hasSize(8_192);
    assertThat(comparison.findReport().keyCount()).isGreaterThan(700);
    assertThat(getHitRate()).isCloseTo(0.5, within(0.14));
  }

  @Test
  void repeatedKeysAreSampledAmongManyThatNeverRepeat() {
    for (int round = 0; round < 60; round++) {
      requestKeys(0, 120);
      requestKeys(1_000 + 380 * round, 380);
      runRound(key -> key < 120 ? ProbeResult.PRESENT : ProbeResult.ABSENT);
    }

    assertThat(comparison.findReport().hitCount()).isBetween(90L, 120L);
  }

  @Test
  @ExpectedToFail("Keys are drawn by lookup but count once, which overweights moderately hot keys")
  void skewedTrafficGivesTheHitRateOfItsLookupsOrOfItsKeys() {
    for (int round = 0; round < 10; round++) {
      IntStream.range(0, 40).forEach(_ -> requestKeys(0, 50));
      IntStream.range(0, 4).forEach(_ -> requestKeys(1_000, 400));
      requestKeys(10_000 + 400 * round, 400);
      runRound(key -> key >= 1_000 && key < 10_000 ? ProbeResult.ABSENT : ProbeResult.PRESENT);
    }

    // The new version has 60% of the lookups and 91% of the keys.
    assertThat(getHitRate()).isGreaterThan(0.58);
  }

  @Test
  @ExpectedToFail("One batch has the weight of all its keys")
  void singleBatchOfRemovedKeysKeepsTheHitRateAboveTheDefaultMinimum() {
    for (int round = 0; round < 60; round++) {
      requestKeys(10_000 + 8 * round, 8);
      if (round == 30) {
        requestKeys(0, 5_000);
      }
      runRound(key -> key < 10_000 ? ProbeResult.ABSENT : ProbeResult.PRESENT);
    }

    assertThat(getHitRate()).isGreaterThan(TablePolicy.DEFAULTS.minHitRateRatio());
  }

  @Test
  void completeComparisonKeepsCountingLookups() {
    while (!comparison.isComplete()) {
      requestKeys(Math.toIntExact(lookupCount), 32);
      runRound(_ -> ProbeResult.ABSENT);
    }
    long keyCount = comparison.findReport().keyCount();

    comparison.updateLookupCount(1_000_000);

    assertThat(comparison.findReport())
        .isEqualTo(new CanaryReport(1, 1_000_000, keyCount, keyCount, 0, 0));
  }

  @Test
  void keysWithoutAResultBlockNoOthersAndAreProbedAgain() {
    requestKeys(0, 200);
    for (int round = 0; round < 15; round++) {
      runRound(key -> key < 100 ? ProbeResult.NOT_HELD : ProbeResult.PRESENT);
    }
    assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 200, 100, 100, 100, 0));

    for (int round = 0; round < 20; round++) {
      runRound(_ -> ProbeResult.FAILED);
    }
    assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 200, 200, 100, 100, 100));
  }

  @Test
  void shareLimitsTheKeysAndNeverShrinks() {
    requestKeys(0, 1_000);
    share = new CanaryShare(100, 100);
    runRounds(10, _ -> ProbeResult.PRESENT);
    share = new CanaryShare(10, 0);
    runRounds(10, _ -> ProbeResult.PRESENT);

    assertThat(comparison.findReport())
        .isEqualTo(new CanaryReport(1, 1_000, 100, 100, 100, 0, 0, 0, true));
    assertThat(baselineKeys).hasSize(100);
    assertThat(comparison.hasWork(lookupCount)).isFalse();
  }

  @Test
  void remoteKeysAreDeferredUntilTheShareIncludesThemNearestFirst() {
    requestKeys(0, 200);
    share = new CanaryShare(200, 0);
    runRounds(10, key -> key < 100 ? ProbeResult.PRESENT : ProbeResult.ABSENT);
    assertThat(comparison.findReport())
        .isEqualTo(new CanaryReport(1, 200, 20, 20, 10, 0, 180, 90, false));

    share = new CanaryShare(200, 40);
    runRounds(2, _ -> ProbeResult.FAILED);
    assertThat(comparison.findReport())
        .isEqualTo(new CanaryReport(1, 200, 60, 60, 30, 0, 140, 70, false));
    assertThat(baselineKeys).hasSize(60).allMatch(key -> key % HOLDER_COUNT <= 2);
  }

  @Test
  void errorsAreNotDeferred() {
    requestKeys(0, 200);
    share = new CanaryShare(200, 0);
    runRounds(10, _ -> ProbeResult.FAILED);

    assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 200, 200, 0, 0, 200));
  }

  @Test
  void leaderThatSendsNoShareGetsEveryKeyPaired() {
    requestKeys(0, 200);
    share = new CanaryShare(50, 0);
    runRounds(10, _ -> ProbeResult.ABSENT);
    share = null;
    runRounds(7, _ -> ProbeResult.ABSENT);

    assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 200, 200, 200, 0, 0));
  }

  @Test
  void longKeysShrinkTheSample() {
    for (int key = 0; key < 2_000; key++) {
      sample.offerKey(ByteBuffer.allocate(4_096).putInt(key).array(), 0, 4_096);
    }

    assertThat(sample.getKeys()).hasSize(512);
  }

  @Test
  @ExpectedToFail("The sample is bounded, and absent keys fill it")
  void findsFiftyKeysOfTheOldVersionAmongAMillionAbsentOnes() {
    requestKeys(0, 1_000_000);
    for (int round = 0; round < 260; round++) {
      runRound(key -> key < 1_000 ? ProbeResult.PRESENT : ProbeResult.ABSENT);
    }

    assertThat(comparison.findReport().hitCount()).isGreaterThanOrEqualTo(50);
  }

  @Test
  void searchCountsEachKeyOnceAndEndsAtItsLimit() {
    reportFallenHitRate();
    for (int round = 0; round < 400 && !comparison.isComplete(); round++) {
      requestKeys(0, 100);
      requestKeys(1_000 + 400 * round, 400);
      runRound(key -> key < 100 ? ProbeResult.PRESENT : ProbeResult.ABSENT);
    }

    assertThat(comparison.isComplete()).isTrue();
    assertThat(comparison.findReport().hitCount()).isEqualTo(100);
    assertThat(comparison.findReport().keyCount()).isBetween(75_000L, 81_000L);
    assertThat(comparison.findReport().hasMoreKeys()).isFalse();
  }

  @Test
  void searchStaysWithinTheShare() {
    reportFallenHitRate();
    share = new CanaryShare(500, 500);
    requestKeys(0, 20_000);
    runRounds(20, _ -> ProbeResult.ABSENT);

    assertThat(baselineKeys).hasSize(500);
  }

  @Test
  void fallenHitRateOfAFewKeysStartsNoSearch() {
    comparison.setHitRateFallen(true);
    requestKeys(0, 100);
    runRounds(10, _ -> ProbeResult.ABSENT);

    assertThat(comparison.findReport()).isEqualTo(new CanaryReport(1, 100, 100, 100, 0, 0));
  }

  private void reportFallenHitRate() {
    comparison.setHitRateFallen(true);
    maxProbedKeyCount = 8 * KEYS_PER_ROUND;
  }

  private void requestKeys(int firstKey, int keyCount) {
    for (int key = firstKey; key < firstKey + keyCount; key++) {
      sample.offerKey(ByteBuffer.allocate(Integer.BYTES).putInt(key).array(), 0, Integer.BYTES);
    }
    lookupCount += keyCount;
  }

  /** The baseline has every key. */
  private void runRound(IntFunction<ProbeResult> newVersion) {
    comparison.updateShare(share);
    comparison.runRound(
        sample,
        lookupCount,
        KEYS_PER_ROUND,
        new KeyComparison.Prober() {
          @Override
          public List<ProbeResult> probeVersion(List<byte[]> keys) {
            assertThat(keys).hasSizeLessThanOrEqualTo(maxProbedKeyCount);
            return keys.stream().map(key -> newVersion.apply(decodeKey(key))).toList();
          }

          @Override
          public List<ProbeResult> probeBaseline(List<byte[]> keys) {
            assertThat(keys).hasSizeLessThanOrEqualTo(maxProbedKeyCount);
            keys.forEach(key -> baselineKeys.add(decodeKey(key)));
            return Collections.nCopies(keys.size(), ProbeResult.PRESENT);
          }

          @Override
          public long getBaselineDistance(byte[] key) {
            return decodeKey(key) % HOLDER_COUNT;
          }
        });
  }

  private void runRounds(int roundCount, IntFunction<ProbeResult> newVersion) {
    IntStream.range(0, roundCount).forEach(_ -> runRound(newVersion));
  }

  private static int decodeKey(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  private double getHitRate() {
    CanaryReport report = comparison.findReport();
    return (double) report.hitCount() / report.baselineHitCount();
  }
}
