package io.flipstore.reconciler.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.control.status.SwapBlocker;
import io.flipstore.control.status.VersionStage;
import io.flipstore.control.status.ZoneProgress;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.placement.TurnScheduler;
import io.flipstore.reconciler.rollout.Coverage;
import io.flipstore.reconciler.rollout.LeaseIssuer;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.service.ByteSize;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Explains how far a pending version has come and what it waits for. */
public final class SwapProgress {
  private static final int MAX_BLOCKER_COUNT = 10;

  private final Cluster cluster;
  private final TurnScheduler turns;
  private final CapacityPlanner capacity;

  public SwapProgress(Cluster cluster, TurnScheduler turns, CapacityPlanner capacity) {
    this.cluster = cluster;
    this.turns = turns;
    this.capacity = capacity;
  }

  ZoneProgress getZoneProgress(Version version, Zone zone) {
    Placement placement = cluster.getPlacement(version);
    long totalBytes = 0;
    long remainingBytes = 0;
    for (Server server : zone.getServers()) {
      Allocation allocation = placement.findAllocation(server);
      if (allocation != null) {
        totalBytes += allocation.getProjectedBytes();
        remainingBytes += allocation.getExpectedDownloadBytes();
      }
    }
    int coveredCount = new Coverage(cluster, version, zone).countCoveredPartitions();
    return new ZoneProgress(
        zone.name,
        version.table.isActiveIn(version, zone),
        totalBytes - remainingBytes,
        totalBytes,
        coveredCount);
  }

  List<SwapBlocker> getBlockers(Version version) {
    return cluster.getPlacement(version).getAllocations().stream()
        .filter(allocation ->
            (!allocation.getPendingPartitions().isEmpty() || !allocation.server.isLive())
                && !version.table.isActiveIn(version, allocation.server.zone))
        .sorted(
            Comparator.comparing(SwapProgress::isFaulty)
                .thenComparingLong(Allocation::getRemainingBytes)
                .reversed())
        .limit(MAX_BLOCKER_COUNT)
        .map(allocation ->
            new SwapBlocker(
                allocation.server.id,
                allocation.server.zone.name,
                allocation.getRemainingBytes(),
                isFaulty(allocation),
                describeAllocation(allocation)))
        .toList();
  }

  public String describeWait(Version version) {
    return describeWait(version, getBlockers(version));
  }

  /** {@code blockers} is the result of {@link #getBlockers}. */
  public String describeWait(Version version, List<SwapBlocker> blockers) {
    if (version.getStage() == VersionStage.RESERVED) {
      return "writing the publish record to the blob store";
    }
    if (!blockers.isEmpty()) {
      return "server " + blockers.getFirst().serverId() + ": " + blockers.getFirst().reason();
    }
    for (Zone zone : cluster.fleet.getZones()) {
      Coverage coverage = new Coverage(cluster, version, zone);
      if (!version.table.isActiveIn(version, zone) && !coverage.isComplete()) {
        return coverage.isPlaced()
            ? "waiting for the servers of zone " + zone.name + " to report the version"
            : "zone " + zone.name + " has no replica group with disk space for a copy";
      }
    }
    return cluster.fleet.getZones().stream()
            .allMatch(zone -> version.table.isActiveIn(version, zone))
        ? "draining the previous version"
        : "checking error and hit rates before the next zone flips";
  }

  /** Returns null unless the version is pending and its deadline has started. */
  @Nullable Long findDeadlineRemainingMillis(Version version) {
    if (!version.isPending() || !version.wasPublished()) {
      return null;
    }
    Timing timing = cluster.timing;
    long deadlineMillis =
        LeaseIssuer.estimateSwapExpiryMillis(version) + timing.deadlineMillis - timing.leaseMillis;
    return Math.max(0, deadlineMillis - cluster.nowMillis);
  }

  /** Returns at most the time until the deadline, which ends a swap whatever its progress. */
  public long estimateRemainingMillis(Version version) {
    Placement placement = cluster.getPlacement(version);
    return Math.min(
        capacity.estimateFlipMillis()
            + capacity.estimateTransferMillis(server -> estimateServerMillis(placement, server)),
        requireNonNullElse(findDeadlineRemainingMillis(version), cluster.timing.deadlineMillis));
  }

  /** Assumes that a server divides its rate evenly between the builds that it is downloading. */
  private static long estimateServerMillis(Placement placement, Server server) {
    Allocation allocation = placement.findAllocation(server);
    long ownBytes = allocation == null ? 0 : allocation.getExpectedDownloadBytes();
    if (ownBytes == 0) {
      return 0;
    }
    long bytes =
        server.allocations.sumDownloadBytes(ownBytes)
            + (placement.getRole().isServed() ? 0 : ownBytes);
    Long measuredRate = server.progress.isIdle() ? null : server.progress.findBytesPerSecond();
    return bytes
        * 1000
        / (measuredRate != null && measuredRate > 0
            ? measuredRate
            : server.getMaxTransferBytesPerSecond());
  }

  private static boolean isFaulty(Allocation allocation) {
    return !allocation.server.isLive()
        || allocation.server.progress.isStraggler
        || allocation.findProblem() != null;
  }

  private String describeAllocation(Allocation allocation) {
    Server server = allocation.server;
    if (!server.isLive()) {
      return "no heartbeat for %d s%s"
          .formatted(
              (cluster.nowMillis - server.lastAcknowledgementMillis) / 1000,
              server.zone.isReachable ? "" : "; zone " + server.zone.name + " is unreachable");
    }
    String problem = allocation.findProblem();
    if (problem != null) {
      return problem;
    }
    if (server.progress.isStraggler) {
      return server.progress.isStalled()
          ? "download stalled"
          : "downloading slowly, at "
              + ByteSize.format(requireNonNull(server.progress.findBytesPerSecond()))
              + "/s";
    }
    return turns.isWaitingForTurn(server) ? "waiting for its group's transfer turn" : "downloading";
  }
}
