package io.flipstore.coordinator.ensemble;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.CoordinatorAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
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

  /** Returns the address of this member's ZooKeeper client port, which is on loopback. */
  public InetSocketAddress getClientAddress() {
    return new InetSocketAddress(
        InetAddress.getLoopbackAddress(), getApiPort() + CLIENT_PORT_OFFSET);
  }

  /**
   * Throws if one of this member's ZooKeeper ports cannot be bound. ZooKeeper binds them on its own
   * threads after the start gate, and the quorum port only when it leads.
   */
  public void checkZooKeeperPorts(boolean listensOnAllAddresses) throws ListenException {
    checkPort(getClientAddress());
    for (int offset : List.of(QUORUM_PORT_OFFSET, ELECTION_PORT_OFFSET)) {
      checkPort(
          listensOnAllAddresses
              ? new InetSocketAddress(getApiPort() + offset)
              : resolveAddress(self, offset));
    }
  }

  /** Adds the setting that determines this member's ports to {@code failure}. */
  public IOException addPortSetting(ListenException failure) {
    return failure.withSetting(
        "the entry of %s in the coordinators setting".formatted(self.id()), getApiPort());
  }

  private int getApiPort() {
    return Addresses.parseAddress(self.address()).getPort();
  }

  private static void checkPort(InetSocketAddress address) throws ListenException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(address);
    } catch (IOException e) {
      throw new ListenException(address, e);
    }
  }

  public static InetSocketAddress resolveAddress(CoordinatorAddress member, int portOffset) {
    InetSocketAddress address = Addresses.parseAddress(member.address());
    return new InetSocketAddress(address.getHostString(), address.getPort() + portOffset);
  }
}
