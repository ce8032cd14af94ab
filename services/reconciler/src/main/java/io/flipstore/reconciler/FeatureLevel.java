package io.flipstore.reconciler;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.FeatureLevelRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The cluster's feature level, which only grows. */
public final class FeatureLevel {
  private static final int MAX_NAMED_PROCESS_COUNT = 10;

  private final Cluster cluster;
  private FeatureLevelRecord record;

  FeatureLevel(Cluster cluster, FeatureLevelRecord record) {
    this.cluster = cluster;
    this.record = record;
  }

  public int getLevel() {
    return record.level();
  }

  /**
   * Raises the level to that of {@code feature}, unless it is that high already. Call it after a
   * command's other checks and before its first change, so that one commit has both or neither.
   * Acknowledge the command only once the bucket has the list of servers, which holds the level.
   *
   * @param servers the servers that stay in the cluster. One that is down counts with its last
   *     report
   * @throws AdminException if one of them or a coordinator is not known to support the level
   */
  public void enableFeature(Feature feature, Collection<Server> servers) {
    int level = feature.getLevel();
    if (level <= getLevel()) {
      return;
    }
    if (record.maxLevelsByCoordinator().isEmpty() || cluster.isAwaitingReports()) {
      throw new AdminException(
          AdminException.Code.UNAVAILABLE,
          "The leader is still waiting for coordinators and servers to report");
    }
    List<String> olderIds =
        Stream.concat(
                record.maxLevelsByCoordinator().entrySet().stream()
                    .filter(coordinator -> coordinator.getValue() < level)
                    .map(Map.Entry::getKey),
                servers.stream()
                    .filter(server -> server.getRecord().capabilities().maxFeatureLevel() < level)
                    .map(server -> server.id))
            .toList();
    if (!olderIds.isEmpty()) {
      String reason =
          "%s needs feature level %d, but %d of the coordinators and servers have not reported that they support it: %s%s. Upgrade and start them, or decommission servers that are gone"
              .formatted(
                  feature.getDescription(),
                  level,
                  olderIds.size(),
                  String.join(", ", olderIds.stream().limit(MAX_NAMED_PROCESS_COUNT).toList()),
                  olderIds.size() > MAX_NAMED_PROCESS_COUNT ? " and others" : "");
      cluster.events.addWarning("Refused to raise the feature level. %s", reason);
      throw new AdminException(AdminException.Code.REJECTED, reason);
    }
    record = record.raiseTo(level);
    cluster.events.addInfo(
        "Raised the feature level to %d; releases without it can no longer run in this cluster",
        level);
  }

  void recordCoordinators(List<CoordinatorStatus> coordinators) {
    Map<String, Integer> maxLevels = new TreeMap<>();
    for (CoordinatorStatus coordinator : coordinators) {
      maxLevels.put(
          coordinator.id(),
          coordinator.role() == CoordinatorRole.UNREACHABLE
              ? record.maxLevelsByCoordinator().getOrDefault(coordinator.id(), 0)
              : coordinator.process().maxFeatureLevel());
    }
    record = new FeatureLevelRecord(getLevel(), Collections.unmodifiableMap(maxLevels));
  }

  FeatureLevelRecord toRecord() {
    return record;
  }
}
