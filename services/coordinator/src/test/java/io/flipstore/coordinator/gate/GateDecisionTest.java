package io.flipstore.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.runtime.CoordinatorAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GateDecisionTest {
  private static final DiskSummary OLD = new DiskSummary(1, 1, 100, 10, List.of());
  private static final DiskSummary LAGGING = new DiskSummary(1, 3, 200, 20, List.of());
  private static final DiskSummary NEWEST = new DiskSummary(2, 2, 150, 30, List.of());
  private static final WitnessReport SAW_NEWEST = new WitnessReport(150, 30, null, null, false);
  private static final WitnessReport INCOMPLETE =
      new WitnessReport(0, 0, "no server answers", null, false);

  @Test
  void joinsLeaderWithoutAskingWitnessesAndAdoptsItsEpoch() {
    MemberReport self = createReport(new DiskSummary(9, 1009, 900, 90, List.of()), false);
    MemberReport leader = createReport(NEWEST, true);

    GateDecision decision =
        GateDecision.evaluateReports(
            3,
            List.of(self, leader),
            _ -> {
              throw new AssertionError("Unexpected witness request");
            });

    assertJoins(decision, NEWEST, 2);
  }

  @Test
  void fullComparisonOrdersByEpochFirst() {
    assertJoins(evaluateDisks(SAW_NEWEST, OLD, LAGGING, NEWEST), NEWEST, 3);
    assertJoins(evaluateDisks(SAW_NEWEST, DiskSummary.EMPTY, LAGGING, NEWEST), NEWEST, 3);
  }

  @Test
  void disksThatAgreeStillNeedCompleteWitnesses() {
    assertWaits(evaluateDisks(INCOMPLETE, OLD, OLD, OLD), "no server answers");
    assertWaits(evaluateDisks(INCOMPLETE, DiskSummary.EMPTY, OLD, LAGGING), "no server answers");
  }

  @Test
  void serversAloneAdmitIntactDisksAndExposeOldOnes() {
    WitnessReport serversOnly = new WitnessReport(0, 30, null, "the bucket is down", false);
    assertJoins(
        evaluateDisks(serversOnly, OLD, LAGGING, NEWEST),
        NEWEST,
        NEWEST.currentEpoch() + ConsensusEngine.EPOCH_SKIP);
    assertWaits(evaluateDisks(serversOnly, OLD, OLD, OLD), "has seen newer state");
    assertWaits(
        evaluateDisks(
            new WitnessReport(0, 0, null, "the bucket is down", false),
            DiskSummary.EMPTY,
            DiskSummary.EMPTY),
        "the bucket is down");
  }

  @Test
  void minorityWaits() {
    assertWaits(evaluateDisks(SAW_NEWEST, NEWEST), "only 1 of 3");
  }

  @Test
  void twoMembersThatCoverTheWitnessesSkipTheMissingMembersEpochs() {
    assertJoins(evaluateDisks(SAW_NEWEST, OLD, NEWEST), NEWEST, 2 + ConsensusEngine.EPOCH_SKIP);
  }

  @Test
  void eitherWitnessExposesOldDisks() {
    assertWaits(
        evaluateDisks(new WitnessReport(201, 0, null, null, false), OLD, LAGGING),
        "missing coordinator");
    assertWaits(
        evaluateDisks(new WitnessReport(0, 21, null, null, false), OLD, LAGGING),
        "missing coordinator");
    assertWaits(evaluateDisks(SAW_NEWEST, OLD, OLD, OLD), "coordinator restore");
  }

  @Test
  void missingMemberOrTwoEmptyDisksNeedCompleteWitnesses() {
    assertWaits(evaluateDisks(INCOMPLETE, NEWEST, NEWEST), "no server answers");
    assertWaits(
        evaluateDisks(INCOMPLETE, DiskSummary.EMPTY, DiskSummary.EMPTY, NEWEST),
        "no server answers");
  }

  @Test
  void emptyDisksStartNewClusterOnlyIfNoWitnessKnowsOne() {
    DiskSummary[] disks = {DiskSummary.EMPTY, DiskSummary.EMPTY, DiskSummary.EMPTY};

    assertJoins(
        evaluateDisks(new WitnessReport(0, 0, null, null, false), disks), DiskSummary.EMPTY, 0);
    assertWaits(evaluateDisks(SAW_NEWEST, disks), "coordinator restore");
    assertWaits(evaluateDisks(INCOMPLETE, disks), "no server answers");
  }

  private static GateDecision evaluateDisks(WitnessReport witness, DiskSummary... disks) {
    return GateDecision.evaluateReports(
        3, Stream.of(disks).map(disk -> createReport(disk, false)).toList(), _ -> witness);
  }

  private static MemberReport createReport(DiskSummary disk, boolean isLeader) {
    return new MemberReport(new CoordinatorAddress("member", "127.0.0.1:1"), isLeader, disk);
  }

  private static void assertJoins(GateDecision decision, DiskSummary source, long acceptedEpoch) {
    assertThat(decision)
        .isInstanceOfSatisfying(
            GateDecision.Join.class,
            join -> {
              assertThat(join.source().disk()).isEqualTo(source);
              assertThat(join.acceptedEpoch()).isEqualTo(acceptedEpoch);
            });
  }

  private static void assertWaits(GateDecision decision, String reason) {
    assertThat(decision)
        .isInstanceOfSatisfying(
            GateDecision.Wait.class, wait -> assertThat(wait.reason()).contains(reason));
  }
}
