package io.flipstore.adminapi.heartbeat;

import io.flipstore.protocol.datagram.TicketKeys;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's answer to a {@link Heartbeat}.
 *
 * @param rejection why the server may not join, such as an id that another process holds; the lists
 *     are then empty
 * @param routingUpdates the arguments for {@code RoutingLog.applyUpdate}, in order
 * @param leases all of the server's leases; an earlier lease that is not listed ends at once
 * @param usesTransferTurns whether the server transfers only in its replica group's turn
 * @param ticketKeys null in a rejection, and if a coordinator of release 0.4.0 made or relayed the
 *     response; the server then keeps its keys
 * @param rateShares the keys per second that this server may admit for each caller that is over its
 *     rate, by token name
 */
public record HeartbeatResponse(
    @Nullable String rejection,
    List<byte[]> routingUpdates,
    List<Lease> leases,
    boolean usesTransferTurns,
    long nextHeartbeatDelayMillis,
    @Nullable TicketKeys ticketKeys,
    Map<String, Double> rateShares) {

  public HeartbeatResponse {
    rateShares = Objects.requireNonNullElse(rateShares, Map.of());
  }

  /** Creates a response without rate shares. */
  public HeartbeatResponse(
      @Nullable String rejection,
      List<byte[]> routingUpdates,
      List<Lease> leases,
      boolean usesTransferTurns,
      long nextHeartbeatDelayMillis,
      @Nullable TicketKeys ticketKeys) {
    this(
        rejection,
        routingUpdates,
        leases,
        usesTransferTurns,
        nextHeartbeatDelayMillis,
        ticketKeys,
        Map.of());
  }

  /** Creates a response without ticket keys. */
  public HeartbeatResponse(
      @Nullable String rejection,
      List<byte[]> routingUpdates,
      List<Lease> leases,
      boolean usesTransferTurns,
      long nextHeartbeatDelayMillis) {
    this(rejection, routingUpdates, leases, usesTransferTurns, nextHeartbeatDelayMillis, null);
  }

  public HeartbeatResponse withRateShares(Map<String, Double> shares) {
    return new HeartbeatResponse(
        rejection,
        routingUpdates,
        leases,
        usesTransferTurns,
        nextHeartbeatDelayMillis,
        ticketKeys,
        shares);
  }
}
