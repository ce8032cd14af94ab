package io.flipstore.reconciler.membership;

import java.util.ArrayList;
import java.util.List;

/** The servers of one zone that together hold one copy of every table. */
public final class ReplicaGroup {
  public final Zone zone;
  public final int index;
  public final List<Server> servers = new ArrayList<>();

  ReplicaGroup(Zone zone, int index) {
    this.zone = zone;
    this.index = index;
  }

  /**
   * Returns the servers that may receive partitions. In an unreachable zone the leader cannot tell
   * which have failed, so it uses all that it expects. Draining servers count if no other server of
   * the zone can take over.
   */
  public List<Server> getPlacementTargets() {
    if (!zone.isReachable) {
      return servers.stream().filter(Server::isExpected).toList();
    }
    boolean hasEligibleServer = zone.getServers().stream().anyMatch(Server::isEligible);
    return servers.stream()
        .filter(hasEligibleServer ? Server::isEligible : Server::isServing)
        .toList();
  }

  @Override
  public String toString() {
    return "group " + index + " of zone " + zone.name;
  }
}
