package io.flipstore.runtime;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Checks whether loopback TCP ports can be bound. */
public final class LoopbackPorts {
  public static final int MAX_PORT = 65535;
  public static final String HOST = "127.0.0.1";

  private LoopbackPorts() {}

  static InetSocketAddress createAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  /** Returns the first port from {@code firstPort} to before {@code endPort} that is in use. */
  public static OptionalInt findBusyPort(int firstPort, int endPort) {
    return IntStream.range(firstPort, endPort).filter(LoopbackPorts::isBusy).findFirst();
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
