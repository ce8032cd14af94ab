package io.flipstore.reconciler.rollout;

import io.flipstore.control.admin.AdminException;
import io.flipstore.control.admin.RollbackRequest;
import io.flipstore.control.status.SwapOutcome;
import io.flipstore.control.status.VersionKind;
import io.flipstore.control.status.VersionStage;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.CapacityPlan;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Publishes an earlier build under a new number. A rollback is committed at once and its publish
 * record follows, so it works while the blob store is down.
 */
public final class Rollbacks {
  private final Cluster cluster;
  private final VersionLedger ledger;
  private final CapacityPlanner capacity;

  public Rollbacks(Cluster cluster, VersionLedger ledger, CapacityPlanner capacity) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.capacity = capacity;
  }

  /**
   * Returns the newest version that was once active, whose build is neither the one published last
   * nor one that a rollback has left since.
   */
  static @Nullable Version findDefaultTarget(Table table) {
    Set<BuildId> excludedBuilds = new HashSet<>();
    for (Version version : table.getVersions().reversed()) {
      if (version.wasPublished() && (excludedBuilds.isEmpty() || version.hasFlag(Flag.ABANDONED))) {
        excludedBuilds.add(version.buildId);
      } else if (version.wasActivated() && !excludedBuilds.contains(version.buildId)) {
        return version;
      }
    }
    return null;
  }

  public @Nullable BuildId findBuildToLoad(RollbackRequest request) {
    if (cluster.getTable(request.table()).findByIdempotencyKey(request.idempotencyKey()) != null) {
      return null;
    }
    BuildId buildId = getTarget(request).buildId;
    return cluster.placements.containsKey(buildId) ? null : buildId;
  }

  public Version rollBack(RollbackRequest request, @Nullable BuildDescription build) {
    Table table = cluster.getTable(request.table());
    Version existing = table.findByIdempotencyKey(request.idempotencyKey());
    if (existing != null) {
      return existing;
    }
    Version target = getTarget(request);
    if (!cluster.placements.containsKey(target.buildId)) {
      if (build == null || !build.buildId().equals(target.buildId)) {
        throw createRejection(
            table, "its versions changed during the request; run the command again");
      }
      CapacityPlan plan = capacity.planBuild(table.name, build);
      if (plan.shortage() != null) {
        throw createRejection(table, plan.shortage());
      }
      capacity.applyPlan(plan);
    }
    return republishBuild(
        target, VersionKind.ROLLBACK, request.idempotencyKey(), "an operator requested a rollback");
  }

  void rollBackAutomatically(Version target, String reason) {
    republishBuild(target, VersionKind.AUTOMATIC_ROLLBACK, "", reason);
  }

  private Version republishBuild(
      Version target, VersionKind kind, String idempotencyKey, String cause) {
    Table table = target.table;
    long epochMillis = cluster.clock.getEpochMillis();
    long number = table.getNextVersionNumber();
    String reason =
        "%s; the build of version %d was published again as version %d"
            .formatted(cause, target.number, number);
    for (Version version : table.getPlacedVersions()) {
      // A build that failed to stage was never judged, so a later rollback may still choose it.
      boolean isAbandoned =
          kind == VersionKind.ROLLBACK
              ? version.isServed()
              : version.getStage() == VersionStage.ACTIVE;
      if (isAbandoned
          && version.number > target.number
          && !version.buildId.equals(target.buildId)) {
        version.addFlag(Flag.ABANDONED);
        version.finishSwap(SwapOutcome.ROLLED_BACK, reason, epochMillis);
      }
    }
    cluster.events.addWarning("Rolled back table %s: %s", table.name, reason);
    Version version =
        table.reserveVersion(
            new Publication(
                table.name,
                number,
                target.publication.build(),
                kind,
                idempotencyKey,
                false,
                target.publication.dataTimeMillis(),
                epochMillis));
    ledger.commitVersion(version, SwapOutcome.ROLLED_BACK, reason);
    return version;
  }

  private Version getTarget(RollbackRequest request) {
    Table table = cluster.getTable(request.table());
    if (table.isDropped()) {
      throw createRejection(table, "it was dropped");
    }
    Version target =
        request.targetVersion() == null
            ? findDefaultTarget(table)
            : table.getVersion(request.targetVersion());
    if (target == null) {
      throw createRejection(
          table,
          "it has no earlier build that was live and that no rollback has left; name one with --to");
    }
    if (!target.wasActivated()) {
      throw createRejection(
          table,
          "version %d was never live; use 'flipstore publish %s %s'"
              .formatted(target.number, table.name, target.buildId));
    }
    if (!cluster.placements.containsKey(target.buildId)
        && (target.hasFlag(Flag.PURGED) || target.hasFlag(Flag.BUILD_DELETED))) {
      throw createRejection(
          table,
          "build %s of version %d was %s"
              .formatted(
                  target.buildId,
                  target.number,
                  target.hasFlag(Flag.PURGED) ? "purged" : "deleted by retention"));
    }
    return target;
  }

  private static AdminException createRejection(Table table, String reason) {
    return new AdminException(
        AdminException.Code.REJECTED, "Cannot roll back table '" + table.name + "': " + reason);
  }
}
