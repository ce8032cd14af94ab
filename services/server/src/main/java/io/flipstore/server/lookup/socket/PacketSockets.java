package io.flipstore.server.lookup.socket;

import io.flipstore.protocol.net.Transport;
import io.flipstore.server.lookup.system.Libc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;

/** Binds the UDP sockets of a server. */
public final class PacketSockets {
  /**
   * About 10,000 small packets, which covers a pause of 100 ms at a loop's highest rate. Linux
   * limits it to {@code net.core.rmem_max} and {@code net.core.wmem_max}.
   */
  public static final int BUFFER_BYTES = 4 << 20;

  private PacketSockets() {}

  /**
   * Binds {@code address} for {@code loopCount} event loops. Socket {@code i} of the result belongs
   * to loop {@code i % loopCount}.
   *
   * @throws IOException also if another socket has the port, even one that allows sharing it
   */
  public static List<PacketSocket> bindSockets(
      Transport transport, InetSocketAddress address, int loopCount, PacketStatistics statistics)
      throws IOException {
    boolean canSharePort;
    try (DatagramChannel exclusive = DatagramChannel.open()) {
      canSharePort =
          exclusive.bind(address).supportedOptions().contains(StandardSocketOptions.SO_REUSEPORT);
    }
    List<PacketSocket> sockets = new ArrayList<>();
    try {
      if (transport == Transport.NIO) {
        int socketCount = canSharePort ? loopCount : 1;
        for (InetSocketAddress local : expandWildcard(address)) {
          for (int index = 0; index < socketCount; index++) {
            sockets.add(new PortablePacketSocket(local, socketCount > 1, statistics));
          }
        }
      } else if (Libc.IS_AVAILABLE) {
        for (int index = 0; index < loopCount; index++) {
          sockets.add(new LinuxPacketSocket(address, index, loopCount, statistics));
        }
      } else {
        throw new IOException("lookup.transport must be nio on this processor");
      }
    } catch (IOException e) {
      sockets.forEach(PacketSocket::close);
      throw e;
    }
    return sockets;
  }

  /** Returns the address of 4 or 16 {@code bytes}. An IPv4-mapped address becomes IPv4. */
  static InetAddress createAddress(byte[] bytes) {
    try {
      return InetAddress.getByAddress(bytes);
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("An address has " + bytes.length + " bytes", e);
    }
  }

  /** The JDK cannot choose a packet's source address, so each one needs its own socket. */
  private static List<InetSocketAddress> expandWildcard(InetSocketAddress address)
      throws IOException {
    if (!address.getAddress().isAnyLocalAddress()) {
      return List.of(address);
    }
    return NetworkInterface.networkInterfaces()
        .flatMap(NetworkInterface::inetAddresses)
        .filter(local -> !local.isLinkLocalAddress())
        .distinct()
        .map(local -> new InetSocketAddress(local, address.getPort()))
        .toList();
  }
}
