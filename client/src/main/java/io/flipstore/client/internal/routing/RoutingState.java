package io.flipstore.client.internal.routing;

import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingFollower;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/** The routing and the version floors that the event loops of one client share. Thread-safe. */
public final class RoutingState {
  public final FloorMode floorMode;
  public final RoutingLog routingLog = new RoutingLog(0);
  final RoutingFollower follower = new RoutingFollower(routingLog);

  /**
   * Describes current routing whose revision is below the client's, as after a re-creation of the
   * cluster under the same id.
   */
  public volatile @Nullable String revisionConflict;

  private final ConcurrentMap<String, VersionRule> versionRules = new ConcurrentHashMap<>();

  /**
   * Saves decoding the routing for each lookup. A table never leaves a dataset that it has joined.
   */
  private final ConcurrentMap<String, String> joinedDatasets = new ConcurrentHashMap<>();

  /** The last recovery of a sidecar's floors, which each table gets once it is visible. */
  private @Nullable FloorRecovery floorRecovery;

  public RoutingState(FloorMode floorMode) {
    this.floorMode = floorMode;
  }

  /** Returns the rule of a table or dataset. */
  public VersionRule getVersionRule(String name) {
    return versionRules.computeIfAbsent(name, unused -> new VersionRule());
  }

  /** Returns the rule of the table's dataset, which replaces the table's own once it has joined. */
  synchronized VersionRule resolveVersionRule(TableRouting table) {
    VersionRule rule = getVersionRule(table.getDataset());
    VersionRule previous = versionRules.put(table.name(), rule);
    if (previous != null && !previous.equals(rule)) {
      previous.mergeInto(rule);
    }
    if (floorRecovery != null) {
      floorRecovery.recoverFloorOnce(table, rule);
    }
    return rule;
  }

  /** Raises the floors to the versions that an earlier process may have delivered. */
  synchronized void recoverFloors(boolean isConfirmed, boolean hasPartlyExpiredSource) {
    Routing routing = routingLog.getRouting();
    floorRecovery = new FloorRecovery(routing, isConfirmed, hasPartlyExpiredSource);
    routing.tables().values().forEach(this::resolveVersionRule);
  }

  public String getDataset(String table) {
    String dataset = joinedDatasets.get(table);
    if (dataset == null) {
      TableRouting routing = routingLog.getRouting().tables().get(table);
      dataset = routing == null ? table : routing.getDataset();
      if (!dataset.equals(table)) {
        joinedDatasets.put(table, dataset);
      }
    }
    return dataset;
  }

  public boolean hasVersionRule(String table) {
    return !table.equals(WarmUp.TABLE) && versionRules.containsKey(table);
  }
}
