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
   * which have failed, so it uses all that it expects.
   */
  public List<Server> getPlacementTargets() {
    return servers.stream()
        .filter(zone.isReachable ? Server::isEligible : Server::isExpected)
        .toList();
  }

  @Override
  public String toString() {
    return "group " + index + " of zone " + zone.name;
  }
}
