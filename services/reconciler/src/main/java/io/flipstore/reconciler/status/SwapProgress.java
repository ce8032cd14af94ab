package io.flipstore.reconciler.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapPhase;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.ZoneProgress;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.placement.TurnScheduler;
import io.flipstore.reconciler.rollout.Announcements;
import io.flipstore.reconciler.rollout.Coverage;
import io.flipstore.reconciler.rollout.DatasetVersion;
import io.flipstore.reconciler.rollout.LeaseIssuer;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.StagedBuildRecord;
import io.flipstore.runtime.ByteSize;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Explains how far a pending version has come and what it waits for. */
public final class SwapProgress {
  private static final int MAX_BLOCKER_COUNT = 10;

  private final Cluster cluster;
  private final TurnScheduler turns;
  private final CapacityPlanner capacity;
  private final DownloadRates rates;

  public SwapProgress(Cluster cluster, TurnScheduler turns, CapacityPlanner capacity) {
    this.cluster = cluster;
    this.turns = turns;
    this.capacity = capacity;
    rates = new DownloadRates(cluster, turns);
  }

  /** Updates the rates that estimates use from the heartbeats since the previous call. */
  public void measureDownloads() {
    rates.sampleHeartbeats();
  }

  ZoneProgress getZoneProgress(Version version, Zone zone) {
    return getZoneProgress(
        cluster.getPlacement(version),
        zone,
        version.table.isActiveIn(version, zone),
        new Coverage(cluster, version, zone));
  }

  private ZoneProgress getZoneProgress(
      Placement placement, Zone zone, boolean isActive, Coverage coverage) {
    long totalBytes = 0;
    long remainingBytes = 0;
    for (Server server : zone.getServers()) {
      Allocation allocation = placement.findAllocation(server);
      if (allocation != null) {
        totalBytes += allocation.getProjectedBytes();
        remainingBytes += allocation.getExpectedDownloadBytes();
      }
    }
    return new ZoneProgress(
        zone.name,
        isActive,
        totalBytes - remainingBytes,
        totalBytes,
        coverage.countCoveredPartitions(),
        zone.getServers().stream().anyMatch(cluster::isAwaitingReport));
  }

  @Nullable StagedBuildStatus findStagedBuildStatus(Table table) {
    StagedBuildRecord staged = table.findStagedBuild();
    if (staged == null) {
      return null;
    }
    BuildSummary build = staged.build();
    Placement placement = requireNonNull(cluster.placements.get(build.buildId()));
    List<Coverage> reachable =
        cluster.fleet.getActiveZones().stream()
            .filter(zone -> zone.isReachable)
            .map(zone -> new Coverage(placement, zone))
            .toList();
    return new StagedBuildStatus(
        table.name,
        build.buildId(),
        build.recordCount(),
        build.sizeBytes(),
        staged.requestedAtMillis(),
        staged.replacedBuildId(),
        cluster.isSoftStateRebuilt
            && !reachable.isEmpty()
            && reachable.stream()
                .allMatch(coverage -> coverage.isComplete() && !coverage.isGrowing()),
        cluster.fleet.getActiveZones().stream()
            .filter(
                zone -> !zone.getServers().isEmpty() && !new Coverage(placement, zone).isComplete())
            .map(zone -> zone.name)
            .toList(),
        cluster.fleet.getZones().stream()
            .map(zone -> getZoneProgress(placement, zone, false, new Coverage(placement, zone)))
            .toList(),
        getBlockers(List.of(placement), _ -> false));
  }

  List<SwapBlocker> getBlockers(DatasetVersion version) {
    return getBlockers(getPlacements(version), version::isActiveIn);
  }

  private List<SwapBlocker> getBlockers(List<Placement> placements, Predicate<Zone> isFlipped) {
    return placements.stream()
        .flatMap(placement -> placement.getAllocations().stream())
        .filter(allocation -> allocation.server.zone.isActive())
        .filter(allocation -> isUnfinished(allocation) && !isFlipped.test(allocation.server.zone))
        .sorted(
            Comparator.comparing(this::isFaulty)
                .thenComparingLong(Allocation::getRemainingBytes)
                .reversed())
        .limit(MAX_BLOCKER_COUNT)
        .map(allocation ->
            new SwapBlocker(
                allocation.server.id,
                allocation.server.zone.name,
                allocation.getRemainingBytes(),
                isFaulty(allocation),
                cluster
                    .getTable(allocation.placement.table)
                    .qualifyReason(describeAllocation(allocation)),
                allocation.server.heartbeat == null))
        .toList();
  }

  public String describeWait(DatasetVersion version) {
    return describeWait(version, getBlockers(version));
  }

  /** {@code blockers} is the result of {@link #getBlockers}. */
  public String describeWait(DatasetVersion version, List<SwapBlocker> blockers) {
    if (version.getState() == VersionState.RESERVED) {
      return version.isRenumbered()
          ? "it follows a suppression, and its download continues"
          : "writing the publish record to the blob store";
    }
    Predicate<Server> isStale = server -> !server.isLive() || server.getRecord().hasPredecessor();
    if (version.isAwaitingAcknowledgements()
        && ServerQuorum.isQuorum(
            Announcements.listCountedServers(cluster, isStale),
            server -> server.zone.name,
            isStale)) {
      return "most servers of most zones are unresponsive or were replaced, and may still serve the previous version; start or decommission them, or wait until their leases end";
    }
    if (version.getPhase().equals(SwapPhase.WARMING)) {
      return "loading hot keys into the record caches until the disks can carry the misses";
    }
    if (!blockers.isEmpty()) {
      return "server " + blockers.getFirst().serverId() + ": " + blockers.getFirst().reason();
    }
    for (Zone zone : cluster.fleet.getActiveZones()) {
      for (Version tableVersion : version.getTableVersions()) {
        Coverage coverage = new Coverage(cluster, tableVersion, zone);
        if (!version.isActiveIn(zone) && !coverage.isComplete()) {
          return coverage.isPlaced()
              ? "waiting for the servers of zone " + zone.name + " to report the version"
              : "zone " + zone.name + " has no replica group with disk space for a copy";
        }
      }
    }
    return switch (version.getPhase()) {
      case SwapPhase.CANARY -> "checking the error and hit rates of the flipped zones";
      case SwapPhase.DRAIN ->
          version.isAwaitingZoneMajority()
              ? "most servers of a zone are unresponsive or were replaced, and may still serve the previous version to a starting client; start or decommission them, run 'flipstore zone remove' for a zone that is lost, or wait until their leases end"
              : "draining the previous version";
      default -> "waiting for the servers to receive the new routing";
    };
  }

  /** Returns null unless the version is pending and its deadline has started. */
  @Nullable Long findDeadlineRemainingMillis(DatasetVersion version) {
    if (!version.isPending() || !version.wasPublished()) {
      return null;
    }
    Timing timing = cluster.timing;
    long deadlineMillis =
        LeaseIssuer.estimateSwapExpiryMillis(version) + timing.deadlineMillis - timing.leaseMillis;
    return Math.max(0, deadlineMillis - cluster.nowMillis);
  }

  /** Returns at most the time until the deadline, which ends a swap whatever its progress. */
  public long estimateRemainingMillis(DatasetVersion version) {
    long deadlineMillis =
        requireNonNullElse(findDeadlineRemainingMillis(version), cluster.timing.deadlineMillis);
    if (version.isAwaitingZoneMajority()) {
      // The wait ends with the leases on the previous version.
      return Math.clamp(
          LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.nowMillis, 0, deadlineMillis);
    }
    List<Placement> placements = getPlacements(version);
    ToLongFunction<Server> bytesPerSecond = rates.estimateRates();
    return Math.min(
        capacity.estimateFlipMillis()
            + version.getTableVersions().stream()
                .mapToLong(table -> table.getSoakRemainingMillis(cluster.nowMillis))
                .max()
                .orElse(0)
            + capacity.estimateTransferMillis(server ->
                placements.stream()
                    .mapToLong(placement ->
                        estimateServerMillis(placement, server, bytesPerSecond.applyAsLong(server)))
                    .max()
                    .orElse(0)),
        deadlineMillis);
  }

  private List<Placement> getPlacements(DatasetVersion version) {
    return version.getTableVersions().stream().map(cluster::getPlacement).toList();
  }

  /** Assumes that a server divides its rate evenly between the builds that it is downloading. */
  private static long estimateServerMillis(
      Placement placement, Server server, long bytesPerSecond) {
    Allocation allocation = placement.findAllocation(server);
    long ownBytes = allocation == null ? 0 : allocation.getExpectedDownloadBytes();
    if (ownBytes == 0) {
      return 0;
    }
    long bytes =
        server.allocations.sumDownloadBytes(ownBytes)
            + (placement.getRole().isServed() ? 0 : ownBytes);
    return bytes * 1000 / bytesPerSecond;
  }

  static boolean isUnfinished(Allocation allocation) {
    return allocation.hasPendingPartitions() || !allocation.server.isLive();
  }

  private boolean isFaulty(Allocation allocation) {
    return (!allocation.server.isLive() && !cluster.isAwaitingReport(allocation.server))
        || allocation.server.progress.isStraggler
        || allocation.findProblem() != null;
  }

  private String describeAllocation(Allocation allocation) {
    Server server = allocation.server;
    if (cluster.isAwaitingReport(server)) {
      return "it has not reported to the new leader yet";
    }
    if (server.heartbeat != null && server.heartbeat.process().isCertificateExpired()) {
      return "its certificate has expired";
    }
    if (!server.isLive()) {
      return "no heartbeat for %s%d s%s"
          .formatted(
              server.heartbeat == null ? "at least " : "", // Since this leader started.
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
