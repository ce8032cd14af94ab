package io.flipstore.runtime;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A range of free loopback TCP ports that no other reservation on this machine gets.
 *
 * <p>The lock on each block of ports is the UDP port with the block's second number, since servers
 * bind even UDP ports. It leaves the TCP ports free for nodes to bind, and the kernel releases it
 * if this process dies.
 */
public final class PortReservation implements AutoCloseable {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int MIN_PORT = 1_100;
  private static final int PREFERRED_MIN_PORT = 20_000;
  private static final int BLOCK_SIZE = 100;

  record PortRange(int first, int last) {}

  private final int firstPort;
  private final List<DatagramSocket> locks = new ArrayList<>();

  private PortReservation(int firstPort) {
    this.firstPort = firstPort;
  }

  public static PortReservation reservePorts(int portCount) throws IOException {
    for (int port : listCandidates(portCount, readEphemeralRange())) {
      PortReservation reservation = new PortReservation(port);
      if (reservation.tryLockBlocks(portCount)
          && LoopbackPorts.findBusyPort(port, port + portCount).isEmpty()) {
        return reservation;
      }
      reservation.close();
    }
    throw new IOException("No range of " + portCount + " free ports");
  }

  /**
   * Returns the possible first ports, best first. The ephemeral range comes last, because an
   * outgoing connection can take a port in it before a node binds that port.
   */
  static List<Integer> listCandidates(int portCount, PortRange ephemeralRange) {
    return IntStream.iterate(
            MIN_PORT, port -> port + portCount <= LoopbackPorts.MAX_PORT, port -> port + BLOCK_SIZE)
        .boxed()
        .sorted(
            Comparator.comparing((Integer port) ->
                    port <= ephemeralRange.last() && port + portCount > ephemeralRange.first())
                .thenComparing(port -> port < PREFERRED_MIN_PORT))
        .toList();
  }

  private static PortRange readEphemeralRange() throws IOException {
    if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
      return new PortRange(32_768, LoopbackPorts.MAX_PORT);
    }
    // Files.readString starts with a one-byte read, after which a sysctl file reports its end.
    String[] bounds = Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().strip().split("\\s+", 2);
    return new PortRange(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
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
        locks.add(new DatagramSocket(LoopbackPorts.createAddress(port + 1)));
      }
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
