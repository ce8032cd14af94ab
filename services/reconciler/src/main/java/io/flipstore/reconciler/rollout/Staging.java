package io.flipstore.reconciler.rollout;

import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.VersionKind;
import io.flipstore.control.status.VersionStage;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a staged version gets its first flip, and what happens if it is not ready in time.
 */
public final class Staging {
  private final Cluster cluster;
  private final Rollout rollout;
  private final Rollbacks rollbacks;
  private final SwapProgress progress;

  public Staging(Cluster cluster, Rollout rollout, Rollbacks rollbacks, SwapProgress progress) {
    this.cluster = cluster;
    this.rollout = rollout;
    this.rollbacks = rollbacks;
    this.progress = progress;
  }

  public void advanceStaging(Version version) {
    Version live = version.table.findNewest(VersionStage.ACTIVE);
    long remainingMillis =
        (live == null ? version.initialDeadlineMillis : live.expiry.getSafeMillis())
            - cluster.nowMillis;
    // A rollback answers an incident, so it waits neither for second copies nor for other zones.
    boolean mayWaitForCopies =
        !version.isRollback() && remainingMillis > cluster.timing.stagingMarginMillis;
    if (mayWaitForCopies
        && getReachableZones().anyMatch(zone -> new Coverage(cluster, version, zone).isGrowing())) {
      return;
    }
    Zone firstZone =
        getReachableZones()
            .filter(zone -> new Coverage(cluster, version, zone).isComplete())
            .findFirst()
            .orElse(null);
    if (firstZone != null
        && (version.isRollback()
            || getReachableZones().noneMatch(zone -> isBlocking(zone, version)))) {
      Collection<Zone> zones = live == null ? cluster.fleet.getZones() : List.of(firstZone);
      zones.forEach(zone -> rollout.flipZone(version, zone));
    } else if (remainingMillis <= cluster.timing.rollbackMarginMillis) {
      handleDeadline(version, live, remainingMillis);
    }
  }

  private boolean isBlocking(Zone zone, Version version) {
    Version current = version.table.findActiveVersion(zone);
    return rollout.mayBeServing(current != null ? current : version, zone)
        && !new Coverage(cluster, version, zone).isComplete();
  }

  private void handleDeadline(Version version, @Nullable Version live, long remainingMillis) {
    if (live == null) {
      String reason = describeFailure(version);
      version.abortSwap(SwapOutcome.REJECTED, reason, cluster.clock.getEpochMillis());
      cluster.events.addWarning("Rejected %s: %s", version, reason);
    } else if (version.publication.kind() != VersionKind.AUTOMATIC_ROLLBACK
        && !version.buildId.equals(live.buildId)
        && !version.table.getPolicy().prefersErrorsToStaleData()) {
      rollbacks.rollBackAutomatically(live, describeFailure(version));
    } else if (remainingMillis <= cluster.timing.flipMarginMillis) {
      // Without leases on the live version, a partly covered successor is all that can be served.
      getReachableZones()
          .filter(zone -> rollout.isExpiring(live) || !mayHoldLeases(version.table, zone))
          .max(
              Comparator.comparingInt(
                  zone -> new Coverage(cluster, version, zone).countCoveredPartitions()))
          .ifPresent(zone -> rollout.flipZone(version, zone));
    }
  }

  /** A server that this leader cannot hear may still answer under a lease from an earlier one. */
  private static boolean mayHoldLeases(Table table, Zone zone) {
    Version current = table.findActiveVersion(zone);
    return current != null
        && zone.getServers().stream()
            .anyMatch(server ->
                (!server.isLive() || server.hasLease(current))
                    && server.allocations.findAllocation(current.buildId) != null);
  }

  private String describeFailure(Version version) {
    boolean isDeadlineUnknown =
        LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.nowMillis
            > cluster.timing.stagingMarginMillis;
    String cause =
        isDeadlineUnknown
            ? "it was not staged when a new leader found no lease that proves time is left before its deadline"
            : "it was not staged before its deadline";
    return cause + " (" + progress.describeWait(version) + ")";
  }

  private Stream<Zone> getReachableZones() {
    return cluster.fleet.getZones().stream().filter(zone -> zone.isReachable);
  }
}
