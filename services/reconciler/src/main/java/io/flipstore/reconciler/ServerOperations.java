package io.flipstore.reconciler;

import io.flipstore.control.admin.AdminException;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import java.util.List;
import java.util.stream.Stream;

/** Drains, undrains and decommissions servers. */
final class ServerOperations {
  private final Cluster cluster;
  private final Repairer repairer;

  ServerOperations(Cluster cluster, Repairer repairer) {
    this.cluster = cluster;
    this.repairer = repairer;
  }

  void drainServer(Server server) {
    if (server.isDraining()) {
      return;
    }
    if (!cluster.isSoftStateRebuilt) {
      throw new AdminException(
          AdminException.Code.UNAVAILABLE, "The leader is still waiting for servers to report");
    }
    if (!hasSpaceInGroup(server)
        && !getServedAssignments(server)
            .allMatch(assignment -> isServedByOther(assignment, server))) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Draining server '%s' would leave partitions without a replica in zone '%s': no other server of its group has disk space for them, and no other group serves them all"
              .formatted(server.id, server.zone.name));
    }
    server.setMembership(Membership.DRAINING);
    cluster.events.addInfo("Server %s is draining", server.id);
  }

  void undrainServer(Server server) {
    if (server.isDraining()) {
      server.setMembership(Membership.MEMBER);
      server.isDrained = false;
      cluster.events.addInfo("Server %s is no longer draining", server.id);
    }
  }

  void decommissionServer(String id) {
    if (cluster.fleet.findDecommissionedRecord(id) != null) {
      return;
    }
    Server server = cluster.fleet.getServer(id);
    boolean isSilent =
        server.getRecord().availability() != ServerRecord.Availability.AVAILABLE
            || cluster.nowMillis - server.lastHeartbeatMillis > cluster.timing.serverTimeoutMillis;
    if (!server.isDrained && !isSilent) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Server '%s' is still serving; run 'flipstore drain %s --wait' first".formatted(id, id));
    }
    List.copyOf(server.shares.getAll()).forEach(this::reassignShare);
    cluster.fleet.removeServer(server);
    cluster.events.addInfo("Server %s was decommissioned", id);
  }

  /** Marks the draining servers whose partitions have all been moved or are served elsewhere. */
  void updateDrainProgress() {
    for (Server server : cluster.fleet.getServers()) {
      if (server.isDraining()) {
        server.isDrained =
            getServedAssignments(server)
                .allMatch(assignment ->
                    !isBeingCopied(assignment) && isServedByOther(assignment, server));
      }
    }
  }

  private void reassignShare(Share share) {
    List<Server> others =
        share.server.group.servers.stream().filter(server -> !server.equals(share.server)).toList();
    if (others.isEmpty()) {
      share.placement.removeCopy(share.server.group);
      return;
    }
    for (Assignment assignment : share.getAssignments()) {

      if (assignment.findCandidate() == null) {
        Server target = repairer.findTarget(assignment);
        assignment.addCandidate(
            target != null ? target : others.get(assignment.partition % others.size()), true);
      }
      assignment.removeReplica(share);
    }
  }

  private static boolean isBeingCopied(Assignment assignment) {
    Share candidate = assignment.findCandidate();
    return candidate != null && candidate.server.isEligible();
  }

  private static boolean hasSpaceInGroup(Server server) {
    long freeBytes =
        server.group.servers.stream()
            .filter(other -> !other.equals(server) && other.isEligible())
            .mapToLong(other -> Math.max(0, other.getUnassignedBytes()))
            .sum();
    return freeBytes >= getServedAssignments(server).mapToLong(Assignment::getSizeBytes).sum();
  }

  private static Stream<Assignment> getServedAssignments(Server server) {
    return server.shares.getAll().stream()
        .filter(share -> share.placement.getRole().isServed())
        .flatMap(share -> share.getAssignments().stream());
  }

  private static boolean isServedByOther(Assignment assignment, Server server) {
    return assignment.getOwner().placement.getCopies(server.zone).stream()
        .anyMatch(copy ->
            copy.get(assignment.partition)
                .isServedBy(other -> !other.equals(server) && !other.isDraining()));
  }
}
