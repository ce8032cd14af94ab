package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.SwapPhase;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.placement.RetainedFiles;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a downloading version gets its first flip, and what happens if it is not ready in
 * time.
 */
public final class DownloadPhase {
  /** With this many covered zones, a rollback survives the loss of any one server or zone. */
  private static final int MIN_ROLLBACK_ZONE_COUNT = 2;

  private final Cluster cluster;
  private final Announcements announcements;

  private final Rollout rollout;
  private final Rollbacks rollbacks;
  private final SwapProgress progress;

  public DownloadPhase(
      Cluster cluster, Rollout rollout, Rollbacks rollbacks, SwapProgress progress) {
    this.cluster = cluster;
    this.rollout = rollout;
    this.rollbacks = rollbacks;
    this.progress = progress;
    announcements = new Announcements(cluster);
  }

  public void advanceVersion(DatasetVersion version) {
    version.phase = SwapPhase.DOWNLOAD;
    DatasetVersion live = version.getDataset().findReplacedVersion(version.number);
    long remainingMillis =
        (live == null ? version.initialDeadlineMillis : live.expiry.getSafeMillis())
            - cluster.nowMillis;

    // A rollback answers an incident, so it does not wait for second copies in a zone.
    boolean mayWaitForCopies =
        !version.isRollback() && remainingMillis > cluster.timing.downloadMarginMillis;
    if (mayWaitForCopies && (isFlipPremature(version) || isAwaitingCopies(version))) {
      return;
    }
    List<Zone> coveredZones =
        getGatingZones().filter(zone -> rollout.isCovered(version, zone)).toList();
    boolean isLate = remainingMillis <= cluster.timing.rollbackMarginMillis;
    if (!coveredZones.isEmpty()
        && ((version.isExpedited() && (coveredZones.size() >= MIN_ROLLBACK_ZONE_COUNT || isLate))
            || getGatingZones()
                // Admission did not plan for a later zone, so it is no reason for a rollback.
                .filter(zone -> !isLate || !version.hasJoinedSinceCommit(zone))
                .noneMatch(zone -> isBlocking(zone, version, isLate)))) {
      Zone firstZone = coveredZones.getFirst();
      if (remainingMillis > cluster.timing.downloadMarginMillis
          && CacheWarmUp.delaysFlip(cluster, version, firstZone)) {
        version.phase = SwapPhase.WARMING;
        return;
      }
      flipFirstZones(version, live == null ? cluster.fleet.getZones() : List.of(firstZone));
    } else if (isLate) {
      handleDeadline(version, live, remainingMillis);
    }
  }

  /**
   * Returns whether the live builds are published again if {@code version} is not downloaded in
   * time.
   */
  public static boolean isRolledBackAtDeadline(DatasetVersion version) {
    return version.kind != VersionKind.AUTOMATIC_ROLLBACK
        && getChangedVersions(version).findAny().isPresent()
        && !prefersErrorsToStaleData(version);
  }

  /** Returns whether the policy of every table that the publish named prefers errors. */
  static boolean prefersErrorsToStaleData(DatasetVersion version) {
    return version.getTableVersions().stream()
        .allMatch(named ->
            named.publication.isCarried() || named.table.getPolicy().prefersErrorsToStaleData());
  }

  /** Allows servers to send clients to {@code version} once every new file has been verified. */
  public void recordIfFullyDownloaded(DatasetVersion version) {
    if (version.hasFlag(Flag.FULLY_STAGED)) {
      return;
    }
    boolean isDownloaded =
        getChangedVersions(version)
            .allMatch(changed ->
                Coverage.hasEveryPartition(
                    cluster.getPlacement(changed), cluster.fleet.getZones()));
    if (isDownloaded || prefersErrorsToStaleData(version)) {
      announcements.announceVersion(version);
    }
    if (isDownloaded && version.isDeliverable) {
      version.addFlag(Flag.FULLY_STAGED);
    }
  }

  /**
   * Returns whether a flip would end the canary check of the previous version, or would keep disk
   * space that admission has given to a reserved successor.
   */
  private boolean isFlipPremature(DatasetVersion version) {
    DatasetVersion previous = version.getDataset().findNewest(VersionState.ACTIVE);
    DatasetVersion successor = version.getDataset().findNewest(VersionState.RESERVED);
    // A RESTORE repeats the builds of an interrupted swap, whose later zones are checked too.
    return (previous != null
            && previous.isPending()
            && (version.kind == VersionKind.RESTORE
                ? !Rollout.waitsOnlyForUnreachableZones(cluster, previous)
                    || previous.isAwaitingClients()
                : Rollout.isObserving(cluster, previous)))
        || (successor != null
            && !version.isSuppression()
            && successor.getTableVersions().stream()
                .flatMap(table -> cluster.getPlacement(table).getAllocations().stream())
                .anyMatch(allocation -> RetainedFiles.isOvercommitted(allocation.server)));
  }

  private boolean isAwaitingCopies(DatasetVersion version) {
    return !version.isSuppression()
        && getGatingZones()
            .anyMatch(zone ->
                Coverage.streamTables(cluster, version, zone).anyMatch(Coverage::isGrowing));
  }

  private void flipFirstZones(DatasetVersion version, Collection<Zone> zones) {
    version.phase = SwapPhase.FLIP;
    if (announcements.announceVersion(version)) {
      zones.forEach(zone -> rollout.flipZone(version, zone));
    }
  }

  /** Returns the tables' versions whose builds are not live yet. */
  private static Stream<Version> getChangedVersions(DatasetVersion version) {
    List<BuildId> liveBuilds =
        version.getDataset().getFallbackVersions().stream().map(live -> live.buildId).toList();
    return version.getTableVersions().stream().filter(next -> !liveBuilds.contains(next.buildId));
  }

  private boolean isBlocking(Zone zone, DatasetVersion version, boolean isLate) {
    List<Version> current = version.getDataset().getActiveVersions(zone);
    return Rollout.mayBeServing(
            cluster, current.isEmpty() ? version.getTableVersions() : current, zone)
        && !rollout.isCovered(version, zone)
        && !isBeyondRepair(zone, current, isLate);
  }

  /**
   * Returns whether the zone lacks partitions that none of its servers can take over. Until the
   * swap is late, a failed server that is not lost may still return.
   */
  private boolean isBeyondRepair(Zone zone, List<Version> current, boolean isLate) {
    return zone.getServers().stream().noneMatch(isLate ? Server::isEligible : Server::isExpected)
        && current.stream().anyMatch(active -> !new Coverage(cluster, active, zone).isComplete());
  }

  private void handleDeadline(
      DatasetVersion version, @Nullable DatasetVersion live, long remainingMillis) {
    Dataset dataset = version.getDataset();
    if (live == null && version.kind != VersionKind.PUBLISH) {
      // After a restore, no older version is served, so the deadline protects nothing.
      version.initialDeadlineMillis = cluster.nowMillis + cluster.timing.leaseMillis;
    } else if (live == null) {
      String reason = describeFailure(version);
      version.abortSwap(SwapOutcome.REJECTED, reason, cluster.clock.getEpochMillis());
      cluster.events.addWarning("Rejected %s: %s", version, reason);
    } else if (isRolledBackAtDeadline(version)) {
      rollbacks.rollBackAutomatically(
          dataset.getFallbackVersions(),
          describeFailure(version),
          isDeadlineUnknown(version) ? version : null);
    } else if (remainingMillis <= cluster.timing.flipMarginMillis) {
      // Without leases on the live version, a partly covered successor is all that can be served.
      cluster.fleet.getZones().stream()
          .filter(zone -> zone.isActive() || getGatingZones().findAny().isEmpty())
          .filter(zone -> mustLeaveVersion(zone, live))
          .max(
              Comparator.comparingInt(zone ->
                  Coverage.streamTables(cluster, version, zone)
                      .mapToInt(Coverage::countCoveredPartitions)
                      .sum()))
          .ifPresent(zone -> flipFirstZones(version, List.of(zone)));
    }
  }

  /**
   * A zone that is on a cancelled successor of {@code live} has longer leases, so it can wait until
   * it is covered. The first flip then goes to a zone that cannot wait, even an unreachable one.
   */
  private boolean mustLeaveVersion(Zone zone, DatasetVersion live) {
    Dataset dataset = live.getDataset();
    boolean isExpiring =
        rollout.isExpiring(live)
            && dataset.getActiveVersions(zone).stream()
                .allMatch(active -> active.number <= live.number);
    return zone.isReachable
        ? isExpiring || !mayHoldLeases(dataset, zone)
        : isExpiring && !live.equals(dataset.findNewest(VersionState.ACTIVE));
  }

  /** A server that this leader cannot hear may still answer under a lease from an earlier one. */
  static boolean mayHoldLeases(Dataset dataset, Zone zone) {
    return dataset.getActiveVersions(zone).stream()
        .anyMatch(current ->
            zone.getServers().stream()
                .anyMatch(server ->
                    (!server.isLive() || server.hasLease(current))
                        && server.allocations.findAllocation(current.buildId) != null));
  }

  private boolean isDeadlineUnknown(DatasetVersion version) {
    return LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.nowMillis
        > cluster.timing.downloadMarginMillis;
  }

  private String describeFailure(DatasetVersion version) {

    String cause =
        isDeadlineUnknown(version)
            ? "it was not downloaded when a new leader found no lease that proves time is left before its deadline"
            : "it was not downloaded before its deadline";
    return cause + " (" + progress.describeWait(version) + ")";
  }

  private Stream<Zone> getGatingZones() {
    return cluster.fleet.getActiveZones().stream().filter(zone -> zone.isReachable);
  }
}
