package io.flipstore.reconciler.membership;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.placement.PartitionAssignment;
import io.flipstore.reconciler.placement.Repairer;
import io.flipstore.reconciler.placement.RetainedFiles;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drains, undrains and decommissions servers. */
public final class ServerOperations {
  private final Cluster cluster;
  private final Repairer repairer;

  public ServerOperations(Cluster cluster, Repairer repairer) {
    this.cluster = cluster;
    this.repairer = repairer;
  }

  /** Drains all of {@code servers} or, if a zone would then lack a partition, none. */
  public void drainServers(List<Server> servers) {
    List<Server> added = servers.stream().filter(server -> !server.isDrainRequested()).toList();
    if (added.isEmpty()) {
      return;
    }
    if (!cluster.isSoftStateRebuilt) {
      throw new AdminException(
          AdminException.Code.UNAVAILABLE, "The leader is still waiting for servers to report");
    }
    Set<Server> leaving = Set.copyOf(added);
    added.stream()
        .collect(
            Collectors.groupingBy(server -> server.group, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(groupServers -> checkDrain(groupServers, leaving));
    for (Server server : added) {
      server.setMembership(Membership.DRAINING);
      server.drainState = DrainState.DRAINING;
      cluster.events.addInfo("Server %s is draining", server.id);
    }
  }

  /** {@code servers} are those of {@code leaving} in one group. */
  private static void checkDrain(List<Server> servers, Set<Server> leaving) {
    Server first = servers.getFirst();
    List<PartitionAssignment> assignments =
        servers.stream().flatMap(ServerOperations::getServedAssignments).toList();
    if (getFreeBytes(first.group, leaving)
            < assignments.stream().mapToLong(PartitionAssignment::getSizeBytes).sum()
        && !assignments.stream().allMatch(assignment -> isServedByOther(assignment, leaving))) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Draining %s '%s' would leave partitions without a replica in zone '%s': no other server of the group has disk space for them, and no other group serves them all. To remove the whole zone, run 'flipstore zone remove %s'"
              .formatted(
                  servers.size() == 1 ? "server" : "servers",
                  servers.stream().map(server -> server.id).collect(Collectors.joining("', '")),
                  first.zone.name,
                  first.zone.name));
    }
  }

  public void undrainServer(Server server) {
    if (server.isDrainRequested()) {
      server.setMembership(Membership.MEMBER);
      server.drainState = DrainState.NOT_DRAINING;
      cluster.events.addInfo("Server %s is no longer draining", server.id);
    }
  }

  public void decommissionServer(String id) {
    ServerRecord removed = cluster.fleet.findDecommissionedRecord(id);
    if (removed != null) {
      if (removed.wasOmittedByRestore()) {
        cluster.fleet.decommissionOmittedServer(removed);
        cluster.events.addInfo("Server %s was decommissioned", id);
      }
      return;
    }
    Server server = cluster.fleet.getServer(id);
    if (!server.isDrained() && !isUnresponsive(server)) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Server '%s' is still serving; run 'flipstore drain %s --wait' first".formatted(id, id));
    }
    if (server.lastHeartbeatMillis - server.lastAcknowledgementMillis
            > cluster.timing.serverTimeoutMillis
        && cluster.nowMillis - server.lastHeartbeatMillis <= cluster.timing.serverTimeoutMillis) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Server '%s' is running but receives no heartbeat responses or has an expired certificate, so it would keep its leases; stop it first"
              .formatted(id));
    }
    removeServer(server);
  }

  private boolean isUnresponsive(Server server) {
    return server.getRecord().availability() != ServerRecord.Availability.AVAILABLE
        || cluster.nowMillis - server.lastHeartbeatMillis > cluster.timing.serverTimeoutMillis;
  }

  /** Decommissions {@code server} without a check. */
  void removeServer(Server server) {
    boolean isUnresponsive = isUnresponsive(server);
    if (cluster.removedServers.getIds().contains(server.id)) {
      server.recordPredecessor();
    }
    if (isUnresponsive || mayHavePartitions(server)) {
      cluster.removedServers.addServer(server);
    }
    List.copyOf(server.allocations.getAll()).forEach(this::reassignAllocation);
    cluster.fleet.removeServer(server, getTablesOnDisk(isUnresponsive ? null : server.heartbeat));
    cluster.events.addInfo("Server %s was decommissioned", server.id);
  }

  /** Advances the drains that operators requested, and those that restore a missing group. */
  public void updateDrainProgress() {
    for (Zone zone : cluster.fleet.getZones()) {
      GroupSplit split = GroupSplit.planSplit(zone, cluster.settings.groupsPerZone());
      for (Server server : zone.getServers()) {
        boolean shouldDrain =
            server.isDrainRequested() || (split != null && split.servers().contains(server));
        server.drainState = shouldDrain ? computeDrainProgress(server) : DrainState.NOT_DRAINING;
      }
      if (split != null
          && split.servers().stream()
              .allMatch(server -> getServedAssignments(server).findAny().isEmpty())) {
        for (Server server : split.servers()) {
          List.copyOf(server.allocations.getAll()).forEach(this::reassignAllocation);
          cluster.fleet.moveServer(server, split.groupIndex());
          server.drainState = DrainState.NOT_DRAINING;
          cluster.events.addInfo(
              "Server %s moved to %s, which had no servers", server.id, server.group);
        }
      }
    }
  }

  /** A handover ends without the acknowledgement of the server that gives up the partition. */
  private static boolean mayHavePartitions(Server server) {
    return !server.allocations.getAll().isEmpty()
        || server.getRecord().hasPredecessor()
        || server.heartbeat == null
        || !server.heartbeat.builds().isEmpty();
  }

  /** A drain that starts now has no candidates yet, so it cannot be complete. */
  private static DrainState computeDrainProgress(Server server) {
    boolean isDrained =
        server.isDraining()
            && getServedAssignments(server)
                .allMatch(assignment ->
                    !isBeingCopied(assignment) && isServedByOther(assignment, Set.of(server)));
    return isDrained ? DrainState.DRAINED : DrainState.DRAINING;
  }

  /** Returns the tables that {@code heartbeat} reports, or all tables if its files are unknown. */
  private List<String> getTablesOnDisk(@Nullable Heartbeat heartbeat) {
    Stream<String> tables =
        heartbeat != null && !heartbeat.hasUnscannedDisk()
            ? heartbeat.builds().stream().map(BuildReport::table)
            : cluster.tables.keySet().stream();
    return tables.distinct().sorted().toList();
  }

  private void reassignAllocation(Allocation allocation) {
    List<Server> others =
        allocation.server.group.servers.stream()
            .filter(server -> !server.equals(allocation.server))
            .toList();
    if (others.isEmpty()) {
      allocation.placement.removeCopy(allocation.server.group);
      return;
    }
    for (PartitionAssignment assignment : allocation.getAssignments()) {

      if (assignment.findCandidate() == null) {
        Server target = repairer.findTarget(assignment);
        assignment.addCandidate(
            target != null ? target : others.get(assignment.partition % others.size()), true);
      }
      assignment.removeReplica(allocation);
    }
  }

  private static boolean isBeingCopied(PartitionAssignment assignment) {
    Allocation candidate = assignment.findCandidate();
    return candidate != null && candidate.server.isEligible();
  }

  private static long getFreeBytes(ReplicaGroup group, Set<Server> leaving) {
    return group.servers.stream()
        .filter(other -> !leaving.contains(other) && other.isEligible())
        .mapToLong(other ->
            Math.max(0, other.getUnassignedBytes() + RetainedFiles.getRetainedBytes(other)))
        .sum();
  }

  private static Stream<PartitionAssignment> getServedAssignments(Server server) {
    return server.allocations.getAll().stream()
        .filter(allocation -> allocation.placement.getRole().isServed())
        .flatMap(allocation -> allocation.getAssignments().stream());
  }

  private static boolean isServedByOther(PartitionAssignment assignment, Set<Server> leaving) {
    Allocation owner = assignment.getOwner();
    return owner.placement.getCopies(owner.server.zone).stream()
        .anyMatch(copy ->
            copy.getAssignment(assignment.partition)
                .isServedBy(other -> !leaving.contains(other) && !other.isDraining()));
  }
}
