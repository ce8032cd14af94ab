package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.SwapPhase;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings every zone, one at a time, to the highest version that any zone has activated.
 *
 * <p>A version does not flip while a newer one is reserved, if the disks cannot hold both.
 *
 * <p>A canary check compares a version only with the one that was activated last before it, and
 * ends when that one retires. Until it has had enough results, a restart of a server in a flipped
 * zone or an outage of all zones starts the soak again. A zone whose leases on the old version
 * cannot be renewed flips at once, and the check continues there.
 */
public final class Rollout {
  /** How long past the soak time a swap waits for canary results that are due. */
  private static final long MAX_RESULT_DELAY_MILLIS = 10_000;

  /** The heartbeat intervals that an unreachable zone gets to report a rollback's version. */
  private static final int ROLLBACK_HEARTBEAT_COUNT = 3;

  /** How long a suppression waits for more than one copy in a zone. */
  private static final long MAX_LIST_WAIT_MILLIS = 4_000;

  private final Cluster cluster;
  private final Rollbacks rollbacks;

  public Rollout(Cluster cluster, Rollbacks rollbacks) {
    this.cluster = cluster;
    this.rollbacks = rollbacks;
  }

  void flipZone(DatasetVersion version, Zone zone) {
    Dataset dataset = version.getDataset();
    if (!version.wasActivated()) {
      version.firstFlipRevision = cluster.revision + 1;
    }
    version.markActivated(zone.name, cluster.clock.getEpochMillis());
    // A version from before a join names only its own table.
    dataset.getTables().stream()
        .filter(
            table -> version.hasExplicitDataset() || version.getBuilds().containsKey(table.name))
        .forEach(table -> table.setActiveVersion(zone.name, version.number));
    dataset.recordFlip(cluster.nowMillis, cluster.revision + 1);
    cluster.events.addInfo("Zone %s flipped to %s", zone.name, version);
  }

  /** Flips the next zone to {@code version}, if the zones before it are healthy on it. */
  public void advanceRollout(DatasetVersion version) {
    recordFirstCoverage(version);
    recordCanaryPass(version);
    boolean isRollbackDue =
        !version.hasFlag(Flag.ABANDONED)
            && cluster.nowMillis
                    - Math.max(version.getDataset().lastFlipMillis, version.firstCoverageMillis)
                >= ROLLBACK_HEARTBEAT_COUNT * cluster.settings.heartbeatInterval().toMillis();
    List<Zone> gatingZones =
        cluster.fleet.getActiveZones().stream().filter(zone -> zone.isReachable).toList();
    for (Zone zone : cluster.fleet.getZones()) {
      List<Version> current =
          version.isActiveIn(zone) ? List.of() : version.getDataset().getActiveVersions(zone);
      if (current.isEmpty()) {
        continue;
      }
      if (current.stream().anyMatch(active -> isExpiring(active.datasetVersion))
          || (zone.isActive() && hasLostLeases(current, zone))) {
        leaveExpiredVersions(version.getDataset(), zone);
      } else if (!zone.isActive() && !gatingZones.isEmpty()) {
        // Its clients read from the active zones, so it follows them whatever it covers.
        if (!version.hasFlag(Flag.ABANDONED)
            && (gatingZones.stream().allMatch(version::isActiveIn)
                || (isRollbackDue && hasWithdrawnData(current, version)))) {
          flipZone(version, zone);
        }
      } else if (isRollbackDue && !zone.isReachable && hasWithdrawnData(current, version)) {
        // The zone's clients would otherwise read the withdrawn data, also from other zones.
        cluster.events.addWarning(
            "Zone %s is unreachable, so its clients now read %s from other zones",
            zone.name, version);
        flipZone(version, zone);
      } else if (!version.hasFlag(Flag.ABANDONED)
          && !isObserving(cluster, version)
          && (!mayBeServing(cluster, current, zone) || isCovered(version, zone))
          && !CacheWarmUp.delaysFlip(cluster, version, zone)) {
        flipZone(version, zone);
      }
    }
    if (version.isPending()) {
      version.phase = findPhase(version);
    }
  }

  /** A deadline can force the first flip, so that flip does not show that a zone can answer. */
  private void recordFirstCoverage(DatasetVersion version) {
    if (version.firstCoverageMillis == Timing.DISTANT_FUTURE
        && cluster.fleet.getZones().stream()
            .anyMatch(zone -> version.isActiveIn(zone) && isCovered(version, zone))) {
      version.firstCoverageMillis = cluster.nowMillis;
    }
  }

  /** A version can pass and still not go live, if a publish supersedes it during a zone outage. */
  private void recordCanaryPass(DatasetVersion version) {
    if (!version.isPending() || isObserving(cluster, version)) {
      return;
    }
    List<BuildId> previousBuilds =
        version.getDataset().getPredecessors(version).stream().map(live -> live.buildId).toList();
    List<Version> changed =
        version.getTableVersions().stream()
            .filter(next -> !previousBuilds.contains(next.buildId))
            .toList();
    if (!changed.isEmpty() && changed.stream().allMatch(next -> next.isEvaluated)) {
      version.markCanaryPassed();
    }
  }

  /** Returns whether the zone's servers have no lease on its version and cannot get one. */
  private boolean hasLostLeases(List<Version> current, Zone zone) {
    return zone.isReachable
        && current.stream()
            .anyMatch(active -> cluster.nowMillis >= active.datasetVersion.expiry.getSafeMillis())
        && !DownloadPhase.mayHoldLeases(current.getFirst().table.getDataset(), zone);
  }

  /** Flips a zone regardless of its coverage, but never to a cancelled version. */
  private void leaveExpiredVersions(Dataset dataset, Zone zone) {
    DatasetVersion target =
        dataset.getFallbackVersions().stream()
            .map(fallback -> fallback.datasetVersion)
            .max(Comparator.comparingLong(fallback -> fallback.number))
            .orElseThrow();
    DatasetVersion current = dataset.getActiveVersions(zone).getFirst().datasetVersion;
    if (current.number < target.number && !target.isActiveIn(zone)) {
      cluster.events.addWarning("The leases on %s end in zone %s", current, zone.name);
      flipZone(target, zone);
    }
  }

  private String findPhase(DatasetVersion version) {
    if (isObserving(cluster, version)) {
      return version.getTableVersions().stream().anyMatch(table -> isSoaking(cluster, table))
          ? SwapPhase.CANARY
          : SwapPhase.FLIP;
    }
    List<Zone> laggingZones =
        cluster.fleet.getZones().stream()
            .filter(zone ->
                !version.isActiveIn(zone)
                    && !version.getDataset().getActiveVersions(zone).isEmpty())
            .toList();
    if (laggingZones.isEmpty()) {
      return SwapPhase.DRAIN;
    }
    return laggingZones.stream()
            .anyMatch(zone -> CacheWarmUp.isWarming(zone, version) && isCovered(version, zone))
        ? SwapPhase.WARMING
        : SwapPhase.DOWNLOAD;
  }

  /** Returns whether the effect of the last flip to {@code version} is still being measured. */
  public static boolean isObserving(Cluster cluster, DatasetVersion version) {
    return isObserving(cluster, version, cluster.timing.rollbackMarginMillis);
  }

  /** The deadline forces flips, but the check needs no lease, and continues a little beyond it. */
  public static boolean needsPredecessor(Cluster cluster, DatasetVersion version) {
    return isObserving(cluster, version, -cluster.timing.flipMarginMillis);
  }

  private static boolean isObserving(Cluster cluster, DatasetVersion version, long marginMillis) {
    if (cluster.nowMillis - version.getDataset().lastFlipMillis < cluster.getRoundTripMillis()) {
      return !version.isExpedited();
    }
    return version.getTableVersions().stream().anyMatch(table -> isSoaking(cluster, table))
        && cluster.nowMillis < LeaseIssuer.estimateSwapExpiryMillis(version) - marginMillis;
  }

  /**
   * Such a swap must not block publishes until its deadline. Zones whose servers are all lost or
   * draining count too.
   */
  static boolean waitsOnlyForUnreachableZones(Cluster cluster, DatasetVersion version) {
    List<Zone> laggingZones =
        cluster.fleet.getZones().stream()
            .filter(zone ->
                version.getDataset().getActiveVersions(zone).stream()
                    .allMatch(active -> active.number < version.number))
            .toList();
    return version.wasActivated()
        && (!laggingZones.isEmpty() || version.isAwaitingZoneMajority)
        && laggingZones.stream()
            .noneMatch(
                zone -> zone.isReachable && zone.getServers().stream().anyMatch(Server::isExpected))
        && !isObserving(cluster, version);
  }

  boolean isCovered(DatasetVersion version, Zone zone) {
    return Coverage.streamTables(cluster, version, zone).allMatch(Coverage::isComplete)
        && !isAwaitingList(version, zone);
  }

  /** One copy would have to carry the zone's load until the other servers have the list. */
  private boolean isAwaitingList(DatasetVersion version, Zone zone) {
    return version.isSuppression()
        && cluster.nowMillis - version.commitMillis < MAX_LIST_WAIT_MILLIS
        && Coverage.streamTables(cluster, version, zone).anyMatch(Coverage::isGrowing);
  }

  /** Returns whether servers of {@code zone} may be answering from one of {@code versions}. */
  public static boolean mayBeServing(Cluster cluster, List<Version> versions, Zone zone) {
    return cluster.nowMillis - zone.lastHeartbeatMillis <= cluster.earlierLeases.getMaxLeaseMillis()
        && versions.stream().anyMatch(version -> new Coverage(cluster, version, zone).isPlaced());
  }

  /** Returns whether zones must leave {@code version} now, whatever they cover of its successor. */
  boolean isExpiring(DatasetVersion version) {
    // An estimate from lease reports is already early, so it needs no margin.
    long marginMillis = version.expiry.isInherited() ? 0 : cluster.timing.flipMarginMillis;
    return cluster.nowMillis >= version.expiry.getEstimatedMillis() - marginMillis;
  }

  private static boolean hasWithdrawnData(List<Version> current, DatasetVersion next) {
    return next.isSuppression()
        || current.stream()
            .anyMatch(active ->
                active.hasFlag(Flag.ABANDONED) && !next.getBuildIds().contains(active.buildId));
  }

  private static boolean isSoaking(Cluster cluster, Version version) {
    long soakMillis = version.table.getPolicy().soakMillis();
    return version.getSoakRemainingMillis(cluster.nowMillis) > 0
        || (version.isAwaitingCanaryResults
            && cluster.nowMillis
                    - Math.max(
                        version.table.getDataset().lastFlipMillis, version.checkRestartMillis)
                < soakMillis + MAX_RESULT_DELAY_MILLIS);
  }

  /**
   * Evaluates each table whose build changes by its own policy. One failure rolls all tables back.
   */
  public void checkCanary(DatasetVersion version) {
    for (Version next : version.getTableVersions()) {
      next.isAwaitingCanaryResults = false;
      next.canaryDemandsByZone.clear();
    }
    DatasetVersion successor = version.getDataset().findNewest(VersionState.STAGING);
    if (!version.isPending()
        || version.isRollback()
        || (successor != null && successor.isRollback())) {
      return;
    }
    if (successor != null && successor.isSuppression()) {
      successor = version.getDataset().findNewest(VersionState.RESERVED);
    }
    List<Version> predecessors = version.getDataset().getPredecessors(version);
    if (predecessors.stream().anyMatch(previous -> previous.hasFlag(Flag.ABANDONED))) {
      return; // It is a rollback whose kind the restore could not read from a record of 0.3.0.
    }

    for (Version previous : predecessors) {
      Version next = previous.table.findVersion(version.number);
      if (next == null || next.buildId.equals(previous.buildId)) {
        continue;
      }
      if (cluster.fleet.getZones().stream().noneMatch(zone -> zone.isReachable)) {
        next.restartCanaryCheck(cluster.nowMillis);
      }
      CanaryCheck check = new CanaryCheck(cluster, previous, next);
      check.recordResults();
      if (next.soakStartMillis == null && check.hasEnoughTraffic()) {
        next.soakStartMillis = cluster.nowMillis;
      }
      next.isAwaitingCanaryResults = check.isAwaitingResults();
      next.isAwaitingClients = check.isAwaitingClients();
      String failure = check.findFailure();
      if (failure != null) {
        rollbacks.rollBackAutomatically(
            predecessors,
            next.table.qualifyReason(failure),
            successor != null && isIndependent(successor, version, predecessors)
                ? successor
                : null);
        return;
      }
    }
  }

  /** Returns whether {@code successor} has no build that {@code failed} introduced. */
  private static boolean isIndependent(
      DatasetVersion successor, DatasetVersion failed, List<Version> predecessors) {
    Set<BuildId> failedBuilds = new HashSet<>(failed.getBuildIds());
    predecessors.forEach(previous -> failedBuilds.remove(previous.buildId));
    return Collections.disjoint(successor.getBuildIds(), failedBuilds);
  }
}
