package io.flipstore.local;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * A range of free loopback TCP ports that no other reservation on this machine gets.
 *
 * <p>The lock on each block of ports is the UDP port with the block's first number. It leaves the
 * TCP ports free for nodes to bind, and the kernel releases it if this process dies.
 */
public final class PortReservation implements AutoCloseable {
  // Below Linux's ephemeral range, so that no outgoing connection takes a port of a stopped node.
  private static final int FIRST_PORT = 20_000;
  private static final int END_PORT = 32_000;
  private static final int BLOCK_SIZE = 100;

  private final int firstPort;
  private final List<DatagramSocket> locks = new ArrayList<>();

  private PortReservation(int firstPort) {
    this.firstPort = firstPort;
  }

  public static PortReservation reservePorts(int portCount) throws IOException {
    for (int port = FIRST_PORT; port + portCount <= END_PORT; port += BLOCK_SIZE) {
      PortReservation reservation = new PortReservation(port);
      if (reservation.tryLockBlocks(portCount)
          && Ports.findBusyPort(port, port + portCount).isEmpty()) {
        return reservation;
      }
      reservation.close();
    }
    throw new IOException(
        "No range of %d free ports between %d and %d".formatted(portCount, FIRST_PORT, END_PORT));
  }

  public int getFirstPort() {
    return firstPort;
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }

  private boolean tryLockBlocks(int portCount) throws IOException {
    try {
      for (int port = firstPort; port < firstPort + portCount; port += BLOCK_SIZE) {
        locks.add(new DatagramSocket(Ports.createAddress(port)));
      }
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
