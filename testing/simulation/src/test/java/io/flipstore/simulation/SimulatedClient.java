package io.flipstore.simulation;

import io.flipstore.client.internal.VersionRule;
import io.flipstore.protocol.KeyHasher;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.Comparator;
import java.util.List;

/** A model of one client's lookups in one table, around its real {@link VersionRule}. */
final class SimulatedClient {
  /** Whether the cluster is healthy, so that each lookup must be answered in the client's zone. */
  boolean expectsLocalAnswers;

  long deliveredCount;

  private final SimulatedCluster cluster;
  private final InvariantChecker checker;
  private final String zone;
  private final String table;
  private final VersionRule rule = new VersionRule();
  private Routing routing = Routing.EMPTY;
  private SimulatedServer routingSource;
  private long highestDeliveredVersion;

  SimulatedClient(SimulatedCluster cluster, InvariantChecker checker, String zone, String table) {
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
    TableRouting tableRouting = routing.tables().get(table);
    VersionRouting version =
        tableRouting == null ? null : rule.selectVersion(tableRouting, zone, 0);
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
      version = rule.selectSuccessor(tableRouting, version.version(), successorVersion);
    }
    if (expectsLocalAnswers && deliveredCount > 0) {
      throw Invariant.P4_ZONE_COVERAGE.createViolation(
          "a lookup in table " + table + " from zone " + zone + " failed in a healthy cluster");
    }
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
    if (expectsLocalAnswers && !server.zone.equals(zone)) {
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
    if (rule.tryDeliver(version)) {
      if (version < highestDeliveredVersion) {
        throw Invariant.P2_MONOTONIC_VERSIONS.createViolation(
            "version " + version + " was delivered after " + highestDeliveredVersion);
      }
      highestDeliveredVersion = version;
      deliveredCount++;
    }
  }
}
