package io.flipstore.reconciler.rollout;

import io.flipstore.control.status.VersionStage;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.List;

/** Brings every zone, one at a time, to the highest version that any zone has activated. */
public final class Rollout {
  /** How long past the soak time a swap waits for canary results that are due. */
  private static final long MAX_RESULT_DELAY_MILLIS = 10_000;

  private final Cluster cluster;
  private final Rollbacks rollbacks;

  public Rollout(Cluster cluster, Rollbacks rollbacks) {
    this.cluster = cluster;
    this.rollbacks = rollbacks;
  }

  void flipZone(Version version, Zone zone) {
    version.markActivated(zone.name, cluster.clock.getEpochMillis());
    version.table.setActiveVersion(zone.name, version.number);
    version.table.recordFlip(cluster.nowMillis, cluster.revision + 1);
    cluster.events.addInfo("Zone %s flipped to %s", zone.name, version);
  }

  /** Flips the next zone to {@code version}, if the zones before it are healthy on it. */
  public void advanceRollout(Version version) {
    checkCanary(version);
    for (Zone zone : cluster.fleet.getZones()) {
      Version current = version.table.findActiveVersion(zone);
      if (current == null || current.number == version.number) {
        continue;
      }
      if (isExpiring(current)) {
        cluster.events.addWarning("The leases on %s end in zone %s", current, zone.name);
        flipZone(version, zone);
      } else if (!version.hasFlag(Flag.ABANDONED)
          && !isObserving(version)
          && (!mayBeServing(current, zone) || new Coverage(cluster, version, zone).isComplete())) {
        flipZone(version, zone);
      }
    }
  }

  /** Returns whether the effect of the last flip to {@code version} is still being measured. */
  public boolean isObserving(Version version) {
    if (cluster.nowMillis - version.table.lastFlipMillis < cluster.getRoundTripMillis()) {
      return !version.isRollback();
    }
    long soakMillis = version.table.getPolicy().soakMillis();
    boolean isSoaking =
        version.soakStartMillis != null && cluster.nowMillis - version.soakStartMillis < soakMillis;
    boolean isAwaitingResults =
        version.isAwaitingCanaryResults
            && cluster.nowMillis - version.table.lastFlipMillis
                < soakMillis + MAX_RESULT_DELAY_MILLIS;
    return (isSoaking || isAwaitingResults)
        && cluster.nowMillis
            < LeaseIssuer.estimateSwapExpiryMillis(version) - cluster.timing.rollbackMarginMillis;
  }

  /** Returns whether servers of {@code zone} may be answering from {@code version}. */
  boolean mayBeServing(Version version, Zone zone) {
    return cluster.nowMillis - zone.lastHeartbeatMillis <= cluster.timing.leaseMillis
        && new Coverage(cluster, version, zone).isPlaced();
  }

  /** Returns whether zones must leave {@code version} now, whatever they cover of its successor. */
  boolean isExpiring(Version version) {
    // An estimate from lease reports is already early, so it needs no margin.
    long marginMillis = version.expiry.isInherited() ? 0 : cluster.timing.flipMarginMillis;
    return cluster.nowMillis >= version.expiry.getEstimatedMillis() - marginMillis;
  }

  private void checkCanary(Version version) {
    version.isAwaitingCanaryResults = false;
    if (!version.isPending()
        || version.isRollback()
        || version.table.findNewest(VersionStage.STAGING) != null) {
      return;
    }
    List<Version> activeVersions = version.table.getVersionsInStage(VersionStage.ACTIVE);
    if (activeVersions.size() < 2) {
      return;
    }
    Version previous = activeVersions.get(activeVersions.size() - 2);
    CanaryCheck check = new CanaryCheck(cluster, previous, version);
    if (version.soakStartMillis == null && check.hasEnoughTraffic()) {
      version.soakStartMillis = cluster.nowMillis;
    }
    version.isAwaitingCanaryResults = check.isAwaitingResults();
    String failure = check.findFailure();
    if (failure != null) {
      rollbacks.rollBackAutomatically(previous, failure);
    }
  }
}
