package io.flipstore.client.internal;

/** A first-in, first-out link that all packets of a {@link QueueingModel} share. */
final class ModelLink {
  /** A request, its reply, and the acknowledgement of the reply. */
  static final int PACKETS_PER_LOOKUP = 3;

  double packetsPerSecond = Double.POSITIVE_INFINITY;

  private long busyUntilNanos;

  /** Queues {@code packetCount} packets, and returns the time until the last has left. */
  long transmitPackets(int packetCount, long nowNanos) {
    busyUntilNanos =
        Math.max(busyUntilNanos, nowNanos) + (long) (packetCount * 1e9 / packetsPerSecond);
    return busyUntilNanos - nowNanos;
  }

  /** Holds all packets until {@code endNanos}, as a pause of the clients' host does. */
  void blockUntil(long endNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, endNanos);
  }
}
