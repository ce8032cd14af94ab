package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import java.net.InetSocketAddress;

/**
 * Tells a dead process from a slow one, so that a lookup without replicas fails at once. Confined
 * to one event loop.
 *
 * <p>Only a refused TCP connection shows a closed port reliably: hosts limit the rate of ICMP
 * errors, and a firewall can send them too. But it costs a live server four packets, which is too
 * much when thousands of clients share a queue. So while no other server has answered, a single UDP
 * packet must first draw an ICMP error. Like a hedge, a probe is charged when it is sent and
 * refunded if it was right, so a slowdown causes almost none.
 */
final class PortProber {
  enum State {
    UNKNOWN,
    UDP_PROBED,
    TCP_PROBED,
    OPEN
  }

  private static final long RESTORATION_NANOS = SECONDS.toNanos(5);
  private static final int RESERVED_TOKENS = 2;
  private static final int TOKENS_PER_CLOSED_PORT = 4;
  private static final int MAX_TOKENS = 16;

  private final DatagramNetwork network;
  private final ConnectionBudget budget;
  private int tokenCount;
  private long lastProbeNanos;

  PortProber(DatagramNetwork network, ConnectionBudget budget, long nowNanos) {
    this.budget = budget;
    this.network = network;
    lastProbeNanos = nowNanos - RESTORATION_NANOS;
  }

  /**
   * Probes the port of {@code link}, at most once per protocol during one silence.
   *
   * @param isOvertaken whether another server has answered a later request, which rules out a
   *     shared queue
   */
  void probePort(DatagramLink link, boolean isOvertaken, long nowNanos) {
    if (nowNanos - lastProbeNanos >= RESTORATION_NANOS) {
      tokenCount = RESERVED_TOKENS;
    }
    InetSocketAddress address = link.path.getSocketAddress();
    boolean usesTcp = isOvertaken || tokenCount > RESERVED_TOKENS;
    boolean isDue =
        usesTcp
            ? tokenCount > 0 && link.portState.compareTo(State.TCP_PROBED) < 0
            : tokenCount == RESERVED_TOKENS && link.portState == State.UNKNOWN;
    if (address == null || !isDue) {
      return;
    }
    tokenCount--;
    lastProbeNanos = nowNanos;
    if (usesTcp) {
      probeTcpPort(link, address);
    } else {
      link.portState = State.UDP_PROBED;
      network.probeUdpPort(
          address,
          (unused, resultNanos) -> {
            if (link.portState == State.UDP_PROBED) {
              probeTcpPort(link, address);
            }
          });
    }
  }

  /** Probes a server that has closed or refused a connection, which no slowdown causes. */
  void probeAfterReset(DatagramLink link) {
    InetSocketAddress address = link.path.getSocketAddress();
    if (address != null) {
      probeTcpPort(link, address);
    }
  }

  private void probeTcpPort(DatagramLink link, InetSocketAddress address) {
    link.portState = State.TCP_PROBED;
    budget.chargeAttempt(/* isServerDead= */ false);
    network.probeTcpPort(
        address,
        (isRefused, nowNanos) -> {
          if (link.portState.compareTo(State.TCP_PROBED) < 0) {
            return; // The server has replied since.
          }
          if (isRefused) {
            lastProbeNanos = nowNanos;
            tokenCount = Math.min(MAX_TOKENS, tokenCount + TOKENS_PER_CLOSED_PORT);
            link.endpoint.recordGroupFailure(nowNanos);
            link.endpoint.recordDatagramFailure(
                new ConnectionFailure("Connection refused", false), nowNanos);
          } else {
            link.portState = State.OPEN;
          }
        });
  }
}
