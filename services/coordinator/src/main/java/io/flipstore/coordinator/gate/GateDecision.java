package io.flipstore.coordinator.gate;

import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.DiskSummary;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * The start gate's rule, free of I/O.
 *
 * <p>A starting coordinator cannot tell whether its disk still holds all that it acknowledged. It
 * may vote once it has a copy of a disk that provably holds every committed write.
 */
sealed interface GateDecision {
  /** Copy the disk of {@code source}, accept no epoch below {@code acceptedEpoch}, and vote. */
  record Join(MemberReport source, long acceptedEpoch, String reason) implements GateDecision {}

  /** Do not vote yet. */
  record Wait(String reason) implements GateDecision {}

  /**
   * Decides from {@code reports}, which include the caller's own. All of them, and the witnesses,
   * must have been asked after the caller's process started.
   */
  static GateDecision evaluateReports(
      int memberCount, List<MemberReport> reports, Function<DiskSummary, WitnessReport> witnesses) {
    for (MemberReport report : reports) {
      if (report.isLeader()) {
        return new Join(report, report.disk().currentEpoch(), "the leader committed a write");
      }
    }
    if (reports.size() * 2 <= memberCount) {
      return new Wait("only %d of %d coordinators answer".formatted(reports.size(), memberCount));
    }
    MemberReport newest = findNewest(reports);
    WitnessReport witness = witnesses.apply(newest.disk());
    if (witness.zxid() > newest.disk().zxid() || witness.revision() > newest.disk().revision()) {
      return new Wait(
          "the bucket or a server has seen newer state than any answering coordinator holds. "
              + (reports.size() < memberCount
                  ? "Start the missing coordinator or, if its disk is lost, run"
                  : "Run")
              + " 'flipstore coordinator restore'");
    }
    // Equal disk summaries do not replace the witnesses: all disks may be restored from one backup.
    if (witness.waitReason() != null) {
      return new Wait("the coordinators' disks may be old, and " + witness.waitReason());
    }
    if (witness.bucketFailure() != null && witness.revision() == 0) {
      return new Wait("no server has routing, and " + witness.bucketFailure());
    }
    long acceptedEpoch = getHighestEpoch(reports);
    long emptyCount = reports.stream().filter(report -> report.disk().isEmpty()).count();
    if (reports.size() == memberCount
        && emptyCount * 2 < memberCount
        && !witness.hasMissingServers()
        && witness.bucketFailure() == null) {
      return new Join(
          newest, acceptedEpoch, "all coordinators compared their disks with the witnesses");
    }

    boolean isNewCluster = newest.disk().zxid() == 0;
    return isNewCluster
        ? new Join(newest, acceptedEpoch, "the cluster is new")
        : new Join(
            newest,
            Math.max(acceptedEpoch, newest.disk().currentEpoch() + ConsensusEngine.EPOCH_SKIP),
            "no witness has seen newer state");
  }

  static MemberReport findNewest(List<MemberReport> reports) {
    return Collections.max(
        reports, Comparator.comparing(MemberReport::disk, DiskSummary.HISTORY_ORDER));
  }

  static long getHighestEpoch(List<MemberReport> reports) {
    return reports.stream().mapToLong(report -> report.disk().acceptedEpoch()).max().orElseThrow();
  }
}
