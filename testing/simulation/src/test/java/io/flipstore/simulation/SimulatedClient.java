package io.flipstore.simulation;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** A model of one client's lookups in one table, around its real {@link VersionRule}. */
final class SimulatedClient {
  /** What one client has delivered from the tables of one dataset. */
  static final class VersionOrder {
    private final VersionRule rule = new VersionRule();
    private Routing routing = Routing.EMPTY;
    private long highestDeliveredVersion;
  }

  /** Whether the cluster is healthy, so that each lookup must be answered in the client's zone. */
  boolean expectsLocalAnswers;

  long deliveredCount;

  private final SimulatedCluster cluster;
  private final InvariantChecker checker;
  private final String zone;
  private final String table;
  private final Map<String, VersionOrder> ordersByDataset;
  private VersionOrder order = new VersionOrder();
  private Routing routing = Routing.EMPTY;
  private SimulatedServer routingSource;
  private long highestDeliveredVersion;

  SimulatedClient(
      SimulatedCluster cluster,
      InvariantChecker checker,
      String zone,
      String table,
      Map<String, VersionOrder> ordersByDataset) {
    this.ordersByDataset = ordersByDataset;
    this.cluster = cluster;
    this.checker = checker;
    this.zone = zone;
    this.table = table;
  }

  /** Looks up a random key with the routing of the previous call, since updates take time. */
  void sendLookup() {
    lookUpRandomKey();
    updateRouting();
  }

  private void lookUpRandomKey() {
    // A client has one routing for all tables.
    routing = order.routing.revision() > routing.revision() ? order.routing : routing;
    order.routing = routing;
    TableRouting tableRouting = routing.tables().get(table);
    VersionRouting version =
        tableRouting == null ? null : order.rule.selectVersion(tableRouting, zone, 0);
    long keyHash = cluster.random.nextLong();
    while (version != null) {
      int partition = KeyHasher.getPartition(keyHash, version.partitionCount());
      long successorVersion = 0;
      for (SimulatedServer server : getReachableReplicas(version, partition)) {
        VersionRouting served = server.findServedVersion(table, version.version());
        if (served != null && server.holdsPartition(served, partition)) {
          receiveAnswer(server, served, partition);
          return;
        }
        successorVersion =
            Math.max(successorVersion, server.getSuccessorVersion(table, version.version()));
      }
      version = order.rule.selectSuccessor(tableRouting, version.version(), successorVersion);
    }
    if (expectsLocalAnswers && deliveredCount > 0 && !mayLackFirstBuild()) {
      throw Invariant.P4_ZONE_COVERAGE.createViolation(
          "a lookup in table " + table + " from zone " + zone + " failed in a healthy cluster");
    }
  }

  /** The rollback of a dataset's pending version also ends a table whose first build it has. */
  private boolean mayLackFirstBuild() {
    TableStatus status = cluster.getReconciler().getTableStatus(table);
    return status.dataset() != null
        && status.versions().stream()
            .noneMatch(version ->
                version.outcome() == SwapOutcome.LIVE
                    && version.version() <= highestDeliveredVersion);
  }

  /** Returns whether a rollback flipped the zone, which has not yet reported the partition. */
  private boolean isAwaitingRollbackFile(VersionRouting version, int partition) {
    return checker.wasForcedByRollback(zone, table, version)
        && routing
            .tables()
            .get(table)
            .findVersion(version.version())
            .partitions()
            .get(partition)
            .stream()
            .noneMatch(replica ->
                replica.isReady()
                    && routing.servers().get(replica.serverNumber()).zone().equals(zone));
  }

  void updateRouting() {
    if (routingSource == null
        || !routingSource.isReachableFrom(zone)
        || routingSource.rejection != null
        || cluster.random.nextInt(20) == 0) {
      routingSource = cluster.chooseRandomly(cluster.servers);
    }
    if (routingSource.isReachableFrom(zone)
        && routingSource.routing.revision() > routing.revision()) {
      routing = routingSource.routing;
      TableRouting tableRouting = routing.tables().get(table);
      if (tableRouting != null) {
        long floor = order.rule.getFloor();
        order = ordersByDataset.computeIfAbsent(tableRouting.getDataset(), _ -> new VersionOrder());
        order.rule.tryDeliver(floor);
      }
    }
    if (expectsLocalAnswers && routingSource.acceptingLeader == null) {
      routingSource =
          cluster.servers.stream()
              .filter(server -> server.acceptingLeader != null)
              .findFirst()
              .orElse(null);
      if (routingSource != null) {
        updateRouting();
      }
    }
  }

  private List<SimulatedServer> getReachableReplicas(VersionRouting version, int partition) {
    return version.partitions().get(partition).stream()
        .sorted(
            Comparator.comparingInt(replica ->
                (replica.isReady() ? 0 : 2)
                    + (routing.servers().get(replica.serverNumber()).zone().equals(zone) ? 0 : 1)))
        .map(replica -> cluster.getServer(routing, replica))
        .filter(server -> server.isReachableFrom(zone))
        .toList();
  }

  private void receiveAnswer(SimulatedServer server, VersionRouting version, int partition) {
    checker.checkAnswer(server, table, version, partition);
    if (expectsLocalAnswers
        && !server.zone.equals(zone)
        && MembershipInvariantChecker.getZoneStates(routing).get(zone) == ZoneState.ACTIVE
        && !isAwaitingRollbackFile(version, partition)) {
      throw Invariant.P4_ZONE_COVERAGE.createViolation(
          "a lookup in version "
              + version.version()
              + " of table "
              + table
              + " left zone "
              + zone
              + " in a healthy cluster");
    }
    cluster.scheduler.scheduleOnce(
        cluster.random.nextInt(4) == 0 ? cluster.random.nextLong(3_000) : 1,
        () -> deliverAnswer(version.version()));
  }

  private void deliverAnswer(long version) {
    if (order.rule.tryDeliver(version)) {
      highestDeliveredVersion = Math.max(highestDeliveredVersion, order.highestDeliveredVersion);
      if (version < highestDeliveredVersion) {
        throw Invariant.P2_MONOTONIC_VERSIONS.createViolation(
            "version " + version + " was delivered after " + highestDeliveredVersion);
      }
      if (version > highestDeliveredVersion) {
        checker.checkGatewayRestart(table, version);
      }
      highestDeliveredVersion = version;
      order.highestDeliveredVersion = version;
      deliveredCount++;
    }
  }
}
