package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;

import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.VersionStage;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Retires the versions that no zone asks for, keeps one for rollback, and completes the swap. */
public final class Retirement {
  private final Cluster cluster;

  public Retirement(Cluster cluster) {
    this.cluster = cluster;
  }

  public void retireOlderVersions(Version newest) {
    Table table = newest.table;
    List<Version> activeVersions = table.getVersionsInStage(VersionStage.ACTIVE);
    if ((activeVersions.size() == 1 && !newest.isPending()) || !hasDrained(table)) {
      return;
    }
    for (Version version : activeVersions) {
      if (version.number < newest.number
          && !table.getActiveVersions().containsValue(version.number)) {
        version.finishSwap(
            SwapOutcome.SUPERSEDED,
            "superseded by version " + newest.number + " before every zone had flipped",
            cluster.clock.getEpochMillis());
        version.setStage(VersionStage.RETAINED);
        removeSurplusVersions(newest);
        cluster.events.addInfo("Retired %s", version);
      }
    }
    if (newest.isPending() && table.getVersionsInStage(VersionStage.ACTIVE).size() == 1) {
      newest.finishSwap(SwapOutcome.LIVE, null, cluster.clock.getEpochMillis());
      cluster.events.addInfo("Finished the swap to %s", newest);
    }
  }

  /** Clients get routing from servers, so the drain starts once every live server has the flip. */
  private boolean hasDrained(Table table) {
    if (table.flipAcknowledgedMillis == Timing.DISTANT_FUTURE
        && cluster.fleet.getServers().stream()
            .noneMatch(server ->
                server.isLive()
                    && requireNonNull(server.heartbeat).routingRevision()
                        < table.lastFlipRevision)) {
      table.flipAcknowledgedMillis = cluster.nowMillis;
    }
    return cluster.nowMillis - table.flipAcknowledgedMillis
        >= cluster.settings.drainTime().toMillis();
  }

  /** Keeps the newest retained version of another build, preferring one that no rollback left. */
  private static void removeSurplusVersions(Version newest) {
    List<Version> surplus = new ArrayList<>(newest.table.getVersionsInStage(VersionStage.RETAINED));
    surplus.stream()
        .filter(version -> !version.buildId.equals(newest.buildId))
        .max(
            Comparator.<Version, Boolean>comparing(version -> !version.hasFlag(Flag.ABANDONED))
                .thenComparingLong(version -> version.number))
        .ifPresent(surplus::remove);
    surplus.forEach(version -> version.setStage(VersionStage.REMOVED));
  }
}
