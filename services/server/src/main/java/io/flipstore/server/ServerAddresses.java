package io.flipstore.server;

import io.flipstore.protocol.net.Addresses;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a server listens: for lookups on one port, and for HTTP on the next.
 *
 * @param advertisedHost the host that clients and peers connect to
 */
public record ServerAddresses(InetSocketAddress lookupAddress, String advertisedHost) {
  private static final int MAX_LOOKUP_PORT = 65534;

  public ServerAddresses {
    if (lookupAddress.getPort() < 1 || lookupAddress.getPort() > MAX_LOOKUP_PORT) {
      throw new IllegalArgumentException(
          "The listen port is " + lookupAddress.getPort() + ", expected 1 to " + MAX_LOOKUP_PORT);
    }
    // Refuses a host that clients could not parse, such as one with a port.
    Addresses.parseAddress(Addresses.formatAddress(advertisedHost, lookupAddress.getPort()));
  }

  /** Parses {@code HOST:PORT}. A null {@code advertisedHost} means that same host. */
  public static ServerAddresses parse(String listenAddress, @Nullable String advertisedHost) {
    InetSocketAddress address = Addresses.resolveAddress(listenAddress);
    if (advertisedHost == null
        && !address.isUnresolved()
        && address.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "The wildcard address " + listenAddress + " needs --advertise HOST");
    }
    return new ServerAddresses(
        address, advertisedHost == null ? address.getHostString() : advertisedHost);
  }

  InetSocketAddress getHttpAddress() {
    return Addresses.getNextPortAddress(lookupAddress);
  }

  String getAdvertisedLookupAddress() {
    return Addresses.formatAddress(advertisedHost, lookupAddress.getPort());
  }
}
