package io.flipstore.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Checks whether loopback TCP ports can be bound. */
final class Ports {
  static final int MAX_PORT = 65535;

  private Ports() {}

  static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(LocalNode.HOST), port);
  }

  static void checkPortsFree(LocalNode node) throws IOException {
    OptionalInt port = findBusyPort(node.port(), node.getEndPort());
    if (port.isPresent()) {
      throw new IOException(
          "Port %d, which %s needs, is in use or not permitted. Stop the process that uses it, or choose another --base-port"
              .formatted(port.getAsInt(), node.id()));
    }
  }

  static OptionalInt findBusyPort(int firstPort, int endPort) {
    return IntStream.range(firstPort, endPort).filter(Ports::isBusy).findFirst();
  }

  private static boolean isBusy(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(createAddress(port));
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
