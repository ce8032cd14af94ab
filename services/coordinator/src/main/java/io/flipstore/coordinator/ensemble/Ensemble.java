package io.flipstore.coordinator.ensemble;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.CoordinatorAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The configured coordinators. A member's ZooKeeper id is its index in the list plus one. */
public record Ensemble(List<CoordinatorAddress> members, CoordinatorAddress self) {
  public static final int CLIENT_PORT_OFFSET = 1;
  public static final int QUORUM_PORT_OFFSET = 2;
  public static final int ELECTION_PORT_OFFSET = 3;

  /** Validates the {@code coordinators} setting, which must list {@code selfId}. */
  public static Ensemble create(List<CoordinatorAddress> members, String selfId) {
    List<String> ids = members.stream().map(CoordinatorAddress::id).toList();
    if (members.size() % 2 == 0) {
      throw new ConfigurationException(
          "Setting coordinators must have an odd number of entries, but has " + members.size());
    }
    long addressCount =
        members.stream().map(member -> Addresses.parseAddress(member.address())).distinct().count();
    if (ids.stream().distinct().count() < ids.size() || addressCount < ids.size()) {
      throw new ConfigurationException("Setting coordinators repeats an id or an address");
    }
    if (!ids.contains(selfId)) {
      throw new ConfigurationException(
          "Coordinator id '" + selfId + "' is not in the coordinators setting, which has " + ids);
    }
    return new Ensemble(List.copyOf(members), members.get(ids.indexOf(selfId)));
  }

  public long getZooKeeperId(CoordinatorAddress member) {
    return members.indexOf(member) + 1L;
  }

  public static InetSocketAddress resolveAddress(CoordinatorAddress member, int portOffset) {
    InetSocketAddress address = Addresses.parseAddress(member.address());
    return new InetSocketAddress(address.getHostString(), address.getPort() + portOffset);
  }
}
