package io.flipstore.server.heartbeat;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.runtime.NodeContext;
import io.flipstore.server.canary.CanarySampler;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.LeaseTable;
import io.flipstore.server.cluster.RoutingStore;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.storage.Inventory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Describes the server's present state as a {@link Heartbeat}. Not thread-safe. */
public final class HeartbeatFactory {
  private final NodeContext node;
  private final Supplier<ServerIdentity> identity;
  private final ServingState state;
  private final RoutingStore routingStore;
  private final LookupServer lookupServer;
  private final ResourceMonitor resources;
  private final CanarySampler canary;
  private long sequence;

  public HeartbeatFactory(
      NodeContext node,
      Supplier<ServerIdentity> identity,
      ServingState state,
      RoutingStore routingStore,
      LookupServer lookupServer,
      ResourceMonitor resources,
      CanarySampler canary) {
    this.node = node;
    this.canary = canary;
    this.identity = identity;
    this.state = state;
    this.routingStore = routingStore;
    this.lookupServer = lookupServer;
    this.resources = resources;
  }

  Heartbeat createHeartbeat(boolean isStopping, long nowNanos) {
    ClusterView view = state.getView();
    Inventory inventory = state.getInventory();
    RoutingStore.Position position = routingStore.getPosition();
    ProcessStatus process = ProcessStatus.describeProcess(node);
    return new Heartbeat(
        identity.get(),
        ++sequence,
        isStopping || process.isCertificateExpired(),
        position.revision(),
        position.digests(),
        routingStore.getHighestRevision(),
        resources.getResources(inventory),
        reportBuilds(view, inventory),
        reportVersions(view, nowNanos),
        position.isUnstored(),
        inventory.hasUnscannedDisk(),
        process,
        lookupServer.acceptsDatagrams(),
        lookupServer.getTrafficAccounts().drainReport(nowNanos));
  }

  private List<BuildReport> reportBuilds(ClusterView view, Inventory inventory) {
    List<BuildReport> reports = new ArrayList<>();
    inventory
        .builds()
        .forEach((build, files) -> {
          // An unassigned file is about to be deleted, so the leader must not count on it.
          BitSet kept = view.assignment().getKeptPartitions(build, files.identity());
          List<Integer> ready =
              files.partitions().keySet().stream()
                  .filter(partition -> !view.isMember() || kept.get(partition))
                  .toList();
          reports.add(
              new BuildReport(
                  build.table(),
                  build.buildId(),
                  ready,
                  files.partialBytes(),
                  files.problem() != null
                      ? files.problem()
                      : state.getSuppressionLists(build.table()).problem()));
        });
    return reports;
  }

  private List<VersionReport> reportVersions(ClusterView view, long nowNanos) {
    // A new leader takes these times as witnesses of what its predecessor granted.
    LeaseTable leases = view.leases().withOverride(LeaseTable.NO_LEASE);
    List<VersionReport> reports = new ArrayList<>();
    for (ServerAssignment.AssignedVersion assigned : view.assignment().getVersions()) {
      String table = assigned.build().table();
      long version = assigned.routing().version();
      if (!assigned.isRetained()
          && state.hasSuppressionList(assigned)
          && leases.isValid(table, version, nowNanos)) {
        VersionTraffic traffic =
            lookupServer.getTraffic(table, version, assigned.build().buildId());
        reports.add(
            new VersionReport(
                table,
                version,
                leases.getLeaseRemainingMillis(table, version, nowNanos),
                leases.getDeadlineRemainingMillis(table, version, nowNanos),
                Math.rint(traffic.measureLookupsPerSecond() * 100) / 100,
                lookupServer.isWarmingCache(table, version, assigned.build().buildId()),
                canary.findReport(traffic)));
      }
    }
    return reports;
  }
}
