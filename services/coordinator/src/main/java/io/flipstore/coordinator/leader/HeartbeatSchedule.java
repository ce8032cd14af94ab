package io.flipstore.coordinator.leader;

/**
 * Aligns heartbeats to time slots, so that one commit serves a slot's servers. A small fleet has
 * one slot per interval. A large fleet is spread over many, also after a failover.
 */
final class HeartbeatSchedule {
  static final int SERVERS_PER_SLOT = 100;

  private HeartbeatSchedule() {}

  /** Returns the time until the server's next slot: from 1 to {@code intervalMillis}. */
  static long getDelayMillis(
      String serverId, int serverCount, long intervalMillis, long nowMillis) {
    int slotCount = Math.max(1, Math.ceilDiv(serverCount, SERVERS_PER_SLOT));
    long offsetMillis = intervalMillis * Math.floorMod(serverId.hashCode(), slotCount) / slotCount;
    return intervalMillis - Math.floorMod(nowMillis - offsetMillis, intervalMillis);
  }
}
