package io.flipstore.reconciler.rollout;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.PublishResult.State;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.state.StagedBuildRecord;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Places builds on servers without publishing them. A table has at most one staged build. Only a
 * command on that table removes it: it is never evicted for space and never expires.
 */
public final class StagedBuilds {
  private final Cluster cluster;
  private final CapacityPlanner capacity;
  private final Admission admission;

  public StagedBuilds(Cluster cluster, CapacityPlanner capacity) {
    this.cluster = cluster;
    this.capacity = capacity;
    admission = new Admission(cluster, capacity);
  }

  /**
   * Returns STAGED, WAITING or REJECTED, or PUBLISHED if the table's newest version has the build.
   */
  public PublishResult stageBuild(String tableName, BuildDescription build) {
    BuildId buildId = build.buildId();
    Table table =
        cluster.findDataset(tableName) == null ? null : cluster.getOrCreateTable(tableName);
    if (table != null && table.isStaged(buildId)) {
      return PublishResult.create(tableName, buildId, State.STAGED, null);
    }
    List<Version> versions = table == null ? List.of() : table.getRoutedVersions();
    if (!versions.isEmpty() && versions.getLast().buildId.equals(buildId)) {
      return new PublishResult(
          tableName, buildId, State.PUBLISHED, versions.getLast().number, null, 0, 0, 0);
    }
    StagedBuildRecord previous = table == null ? null : table.findStagedBuild();
    BuildId replacedBuildId = previous == null ? null : previous.build().buildId();
    Set<BuildId> freedBuilds =
        Stream.ofNullable(replacedBuildId)
            .filter(capacity::isOnlyStaged)
            .collect(Collectors.toSet());
    Admission.Decision decision = admission.decideStaging(tableName, build, freedBuilds);
    if (decision.result().state() == State.STAGED) {
      capacity.applyPlan(requireNonNull(decision.plan()));
      cluster
          .getOrCreateTable(tableName)
          .replaceStagedBuild(
              new StagedBuildRecord(
                  build.toSummary(), cluster.clock.getEpochMillis(), replacedBuildId));
      cluster.updatePlacementRoles();
      cluster.events.addInfo("Staging build %s of table %s", buildId, tableName);
      if (replacedBuildId != null) {
        cluster.events.addWarning(
            "Staged build %s of table %s was replaced by build %s",
            replacedBuildId, tableName, buildId);
      }
    }
    return decision.result();
  }

  public void unstageBuild(Table table) {
    StagedBuildRecord staged = table.findStagedBuild();
    if (staged != null) {
      table.replaceStagedBuild(null);
      cluster.updatePlacementRoles();
      cluster.events.addInfo(
          "Removed staged build %s of table %s", staged.build().buildId(), table.name);
    }
  }
}
