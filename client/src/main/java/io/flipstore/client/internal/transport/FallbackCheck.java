package io.flipstore.client.internal.transport;

/**
 * A paired experiment on one server: each round pings it on both transports. Only a server that
 * answers on its connection in every round, and never as a datagram, has its datagrams blocked. A
 * slow or paused one answers neither. Confined to one event loop.
 */
final class FallbackCheck {
  enum Status {
    RUNNING,
    BLOCKED,
    /** A datagram was answered, or the connection failed too. */
    NOT_BLOCKED
  }

  final DatagramLink link;
  final long startNanos;

  private final long roundNanos;
  private final long timeoutNanos;
  private int remainingRoundCount;
  private long roundStartNanos;
  private boolean hasStarted;

  FallbackCheck(
      DatagramLink link, int roundCount, long roundNanos, long timeoutNanos, long nowNanos) {
    this.link = link;
    this.roundNanos = roundNanos;
    this.timeoutNanos = timeoutNanos;
    remainingRoundCount = roundCount;
    startNanos = nowNanos;
  }

  /** Starts the next round if it is due. */
  Status advanceCheck(long nowNanos) {
    Connection connection = link.endpoint.getConnection();
    if (connection == null
        || link.endpoint.link != link
        || link.getNanosSinceReply(nowNanos) <= nowNanos - startNanos) {
      return Status.NOT_BLOCKED;
    }
    if (hasStarted) {
      long elapsedNanos = nowNanos - roundStartNanos;
      if (connection.getNanosSinceInput(nowNanos) >= elapsedNanos) {
        return elapsedNanos > timeoutNanos ? Status.NOT_BLOCKED : Status.RUNNING;
      }
      if (elapsedNanos < roundNanos) {
        return Status.RUNNING;
      }
    }
    if (remainingRoundCount-- == 0) {
      return Status.BLOCKED;
    }
    hasStarted = true;
    roundStartNanos = nowNanos;
    link.writePing();
    connection.writePing(nowNanos);
    return Status.RUNNING;
  }
}
