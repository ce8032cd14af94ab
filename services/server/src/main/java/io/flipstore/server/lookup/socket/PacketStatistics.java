package io.flipstore.server.lookup.socket;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** The packet counts of a server since its start. Thread-safe. */
public final class PacketStatistics {
  /** Why a packet was discarded. */
  public enum DropReason {
    /** The socket's receive buffer was full. */
    RECEIVE_BUFFER,
    /** The loop is short of CPU time, and the packet has waited long in the receive buffer. */
    OVERLOADED,
    /** The timeout of its lookups passed in the receive buffer. */
    EXPIRED,
    OVERSIZED,
    MALFORMED,
    /** The ticket's key is unknown, or the ticket fails authentication. */
    INVALID_TICKET,
    /** The ticket was issued to another IP address. */
    WRONG_ADDRESS,
    /** The ticket is valid, and the request fails authentication. */
    INVALID_REQUEST,
    /** The counter was already used, or is below the replay window. */
    REPLAY,
    /** The kernel refused a packet that the server sent. */
    SEND_FAILED
  }

  final LongAdder receivedPackets = new LongAdder();
  final LongAdder sentPackets = new LongAdder();
  private final Map<DropReason, LongAdder> drops = new EnumMap<>(DropReason.class);

  public PacketStatistics() {
    for (DropReason reason : DropReason.values()) {
      drops.put(reason, new LongAdder());
    }
  }

  public long getReceivedCount() {
    return receivedPackets.sum();
  }

  public long getSentCount() {
    return sentPackets.sum();
  }

  public long getDropCount(DropReason reason) {
    return Objects.requireNonNull(drops.get(reason)).sum();
  }

  public void recordDrops(DropReason reason, long count) {
    Objects.requireNonNull(drops.get(reason)).add(count);
  }
}
