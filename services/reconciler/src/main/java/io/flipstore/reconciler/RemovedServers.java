package io.flipstore.reconciler;

import io.flipstore.reconciler.membership.Server;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The decommissioned servers that may not know it, and so may still serve under a lease. */
public final class RemovedServers {
  private record LastReport(long heartbeatMillis, long routingRevision) {}

  private final Cluster cluster;
  private final Map<String, LastReport> reportsById = new TreeMap<>();

  RemovedServers(Cluster cluster, List<String> storedIds) {
    this.cluster = cluster;
    storedIds.forEach(id -> reportsById.put(id, new LastReport(cluster.termStartMillis, 0)));
  }

  public void addServer(Server server) {
    reportsById.put(
        server.id, new LastReport(server.lastHeartbeatMillis, server.getAcknowledgedRevision()));
  }

  /** Notes that the process of {@code id} has stopped or has given up its leases. */
  public void forgetServer(String id) {
    reportsById.remove(id);
  }

  void forgetExpiredServers() {
    reportsById
        .values()
        .removeIf(report ->
            cluster.nowMillis - report.heartbeatMillis()
                > cluster.earlierLeases.getMaxLeaseMillis());
  }

  LongStream getRoutingRevisions() {
    return reportsById.values().stream().mapToLong(LastReport::routingRevision);
  }

  public List<String> getIds() {
    return List.copyOf(reportsById.keySet());
  }

  /** Returns the servers that may still answer from the withdrawn versions. */
  Stream<String> getPendingIds(Withdrawal withdrawal) {
    return reportsById.entrySet().stream()
        .filter(entry ->
            withdrawal.isPending(
                entry.getValue().routingRevision(),
                entry.getValue().heartbeatMillis(),
                cluster.nowMillis,
                cluster.earlierLeases.getMaxLeaseMillis()))
        .map(Map.Entry::getKey);
  }
}
