package io.flipstore.protocol.net;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between socket addresses and {@code host:port} text. An IPv6 host is in brackets. */
public final class Addresses {
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("(?:\\[([^\\]\\s]+)]|([^:/\\s]+)):([0-9]{1,5})");
  private static final int MAX_PORT = 65535;

  private Addresses() {}

  /** Parses {@code address} without resolving its host. */
  public static InetSocketAddress parseAddress(String address) {
    Matcher matcher = HOST_AND_PORT.matcher(address.strip());
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
      throw new IllegalArgumentException("Invalid address '" + address + "': expected HOST:PORT");
    }
    String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group(3)));
  }

  /** Parses {@code address} and resolves its host, which may block. */
  public static InetSocketAddress resolveAddress(String address) {
    InetSocketAddress parsed = parseAddress(address);
    return new InetSocketAddress(parsed.getHostString(), parsed.getPort());
  }

  /** Returns the address of the second port of a process whose first port is at {@code address}. */
  public static String getNextPortAddress(String address) {
    InetSocketAddress parsed = parseAddress(address);
    return formatAddress(parsed.getHostString(), parsed.getPort() + 1);
  }

  /** As {@link #getNextPortAddress(String)}, for a resolved {@code address}. */
  public static InetSocketAddress getNextPortAddress(InetSocketAddress address) {
    return new InetSocketAddress(address.getAddress(), address.getPort() + 1);
  }

  public static String formatAddress(String host, int port) {
    return NetUtil.toSocketAddressString(host, port);
  }
}
