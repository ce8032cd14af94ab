package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.Routing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Set {@code simulation.firstSeed} and {@code simulation.seedCount} to run other seeds. */
class FaultSimulationTest {
  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    assertNoViolation(
        Long.getLong("simulation.firstSeed", 0), Long.getLong("simulation.seedCount", 2_000));
  }

  @Test
  void datasetKeepsEveryInvariantUnderRandomFaults() {
    assertNoViolation(FaultSimulation.FIRST_DATASET_SEED, 1_000);
  }

  @Test
  void patchesKeepEveryInvariantUnderRandomFaults() {
    assertNoViolation(FaultSimulation.FIRST_PATCH_SEED, 500);
  }

  @Test
  void keepsEveryInvariantWhileTheFleetSplits() {
    assertNoViolation(FaultSimulation.FIRST_SPLIT_SEED, 500);
  }

  @Test
  void keepsEveryInvariantUnderBadBuildsAndDelayedCommands() {
    assertNoViolation(FaultSimulation.FIRST_COMMAND_SEED, 1_000);
  }

  @Test
  void keepsEveryInvariantWhileZonesJoinAndLeave() {
    assertNoViolation(FaultSimulation.FIRST_ZONE_SEED, 500);
  }

  @Test
  void keepsEveryInvariantWhileKeysAreSuppressed() {
    assertNoViolation(FaultSimulation.FIRST_SUPPRESSION_SEED, 300);
  }

  @Test
  void keepsEveryInvariantWithTheBucketOfAnEarlierRelease() {
    assertNoViolation(FaultSimulation.FIRST_RELEASED_BUCKET_SEED, 500);
  }

  @Test
  @ExpectedToFail("A publish is evaluated by the last disk report of an unreachable zone")
  void fullDiskOfADeadServerRefusesNoPublish() {
    assertThat(new FaultSimulation().apply(3_509_434)).isEmpty();
  }

  @Test
  void deadlineAfterARestoreRunsFromThePublishOfACancelledVersion() {
    assertThat(new FaultSimulation().apply(4_968_926)).isEmpty();
  }

  @Test
  void deadlineOfARollbackRunsFromThePublishOfACancelledSuppression() {
    assertThat(new FaultSimulation().apply(2_453_584)).isEmpty();
  }

  @Test
  void rollbackAfterARestoreKeepsAVersionThatWentLiveWithoutItsServers() {
    assertThat(new FaultSimulation().apply(4_966_323)).isEmpty();
  }

  @Test
  void publishSucceedsOnceANewlyActiveZoneHasDiskSpace() {
    assertThat(new FaultSimulation().apply(2_512_578)).isEmpty();
  }

  @Test
  void lostZoneIsRemovedOnceALostDowngradedServerIsDecommissioned() {
    assertThat(new FaultSimulation().apply(2_859_961)).isEmpty();
  }

  @Test
  void decommissionStopsEveryProcessOfTheServer() {
    assertThat(new FaultSimulation().apply(4_908_996)).isEmpty();
  }

  private static void assertNoViolation(long firstSeed, long seedCount) {

    List<String> violations =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(new FaultSimulation())
            .flatMap(Optional::stream)
            .toList();

    assertThat(violations).isEmpty();
  }

  @Test
  void lateHeartbeatsOfAKilledProcessExtendNoLease() {
    assertThat(new FaultSimulation().apply(1_054_665)).isEmpty();
  }

  @Test
  void noPartitionIsHandedToAReplicaWhoseLeaseIsEnding() {
    assertThat(LongStream.of(2_059_794, 2_122_450, 2_224_298).mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void restoreKeepsWhichServersAStaleRoutingLacks() {
    assertThat(LongStream.of(4_004_301, 4_101_705, 4_103_810).mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void rollbackInheritsTheAnnouncementOfTheVersionThatItCancels() {
    assertThat(LongStream.of(4_204_286, 4_412_459, 13_003_934).mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void serverThatReceivesNoResponsesIsNotDecommissioned() {
    assertThat(LongStream.of(4_209_780, 4_217_302).mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void zoneOnACancelledVersionWaitsUntilItCoversTheRollback() {
    assertThat(new FaultSimulation().apply(3_016_434)).isEmpty();
  }

  @Test
  void publishSupersedesARestoredCorruptBuild() {
    assertThat(
            LongStream.of(3_052_648, 3_058_888, 3_120_783, 4_501_562)
                .mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void unreachableZoneLeavesACancelledVersionOnlyForACoveredRollback() {
    assertThat(
            LongStream.of(207_070, 213_083, 3_111_380, 4_601_820, 4_604_692, 4_605_102, 11_012_783)
                .mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void swapAfterARestoreHasTheDeadlineOfTheVersionThatAZoneStillServes() {
    assertThat(LongStream.of(300_394, 3_209_035).mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void rollbackSkipsAVersionThatWasRolledBackBeforeARestore() {
    assertThat(new FaultSimulation().apply(3_202_190)).isEmpty();
  }

  @Test
  void resumedSwapInheritsTheAnnouncementOfTheVersionThatARestoreEnded() {
    assertThat(new FaultSimulation().apply(4_801_065)).isEmpty();
  }

  @Test
  void drainingZoneBlocksTheFirstFlipWhileItsOtherServerMayReturn() {
    assertThat(
            LongStream.of(3_327_874, 3_336_586, 4_801_216, 11_212_242, 11_219_938)
                .mapToObj(new FaultSimulation()))
        .containsOnly(Optional.empty());
  }

  @Test
  void sameSeedGivesSameHistory() {
    for (long seed = 0; seed < 20; seed++) {
      assertThat(recordRoutings(seed)).hasSizeGreaterThan(10).isEqualTo(recordRoutings(seed));
    }
  }

  private static List<Routing> recordRoutings(long seed) {
    SimulatedCluster cluster = FaultSimulation.createCluster(seed);
    List<Routing> routings = new ArrayList<>();
    cluster.commitListeners.add(routings::add);
    FaultSimulation.runScenario(
        cluster, seed % 2 == 0, seed % 3 == 0, false, seed % 5 == 0, seed % 7 == 0, seed % 4 == 0);
    return routings;
  }
}
