package io.flipstore.client.internal.balancing;

import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.client.internal.transport.FallbackGroups;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the replica whose worst {@link Penalty} is the mildest, at random among equals. Latency is
 * no input, so a slowdown that all replicas share moves no lookups. Confined to one event loop.
 *
 * @param <T> the lookups
 */
public final class ReplicaSelector<T extends TimerQueue.Entry & ReplicaSelector.Lookup> {
  /** What the choice depends on in a lookup. */
  public interface Lookup {
    Lane getLane();

    /** Returns whether a proxy makes it for a token with the batch priority. */
    boolean isFromBatchCaller();

    /** Returns whether its key or value is too long for a datagram. */
    boolean needsConnection();

    boolean hasTried(Endpoint endpoint);

    /** Returns whether its last error shows that a replica cannot answer it at all. */
    boolean hasPermanentError();

    /**
     * Returns whether it has waited for {@code zone} so long or so often that the zone may be down.
     */
    boolean suspectsZone(String zone, long failoverNanos, long nowNanos);

    boolean wasSent();

    /**
     * Returns whether it is for a large batch or value that has waited so long that it may leave
     * its zone.
     */
    boolean isDelayedBulkLookup(long nowNanos);
  }

  /** The reasons to avoid a replica. Each outweighs all earlier ones together. */
  private enum Penalty {
    TRANSFERRING,
    NOT_CONNECTED,
    WINDOW_FULL,
    OTHER_ZONE,
    SECOND_FALLBACK_GROUP,
    SHEDDING_LOAD,

    DRAINING,
    /** It would keep a lookup waiting that has already waited. */
    BLOCKED,
    SUSPECTED_ZONE,
    EJECTED,
    GROUP_DOWN,

    UNREADY,
    LAST_RESORT;

    @SuppressWarnings("EnumOrdinal") // The order is the priority.
    int getCostIf(boolean applies) {
      return applies ? 1 << (ZONE_ORDER_BITS + ordinal()) : 0;
    }
  }

  private static final int ZONE_ORDER_BITS = 8;

  private final ConnectionPool pool;
  private final long failoverNanos;
  private final List<@Nullable Backend<T>> backendsByNumber = new ArrayList<>();

  // Of the last answer from any server. The latency is 0 before the first.
  private long lastLatencyNanos;
  private long lastAnsweredSendNanos;

  public ReplicaSelector(ConnectionPool pool) {
    this.pool = pool;
    failoverNanos = pool.settings.failoverDelay().toNanos();
  }

  /** Records an answer from any server to a lookup that was sent at {@code sentNanos}. */
  public void recordAnswer(long sentNanos, long nowNanos) {
    lastLatencyNanos = nowNanos - sentNanos;
    lastAnsweredSendNanos = sentNanos;
  }

  /**
   * Returns null if {@code lookup} has tried every usable replica.
   *
   * @param sheddingRank from 0 to 1; a server that sheds a share of its load loses the lookups
   *     ranked below it
   */
  public @Nullable Backend<T> selectReplica(
      T lookup, List<Replica> replicas, double sheddingRank, long nowNanos) {
    Backend<T> best = null;
    int bestCost = Integer.MAX_VALUE;
    int tieCount = 0;
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      Endpoint endpoint = pool.findEndpoint(replica.serverNumber());
      if (endpoint == null
          || Penalty.OTHER_ZONE.getCostIf(endpoint.isCrossZone) > bestCost
          || !endpoint.isUsable()
          || lookup.hasTried(endpoint)) {
        continue;
      }
      Backend<T> backend = getBackend(replica.serverNumber(), endpoint, nowNanos);
      int cost = computeCost(backend, replica, lookup, sheddingRank, nowNanos);
      if (cost <= bestCost) {
        tieCount = cost < bestCost ? 1 : tieCount + 1;
        bestCost = cost;
        if (tieCount == 1 || pool.random.nextInt(tieCount) == 0) {
          best = backend;
        }
      }
    }
    // Silence alone moves no lookup, since a shared link causes it too. It only ends hopeless ones.
    if (best != null
        && isUnresponsive(best.endpoint, nowNanos)
        && !hasResponsiveReplica(lookup, replicas, nowNanos)) {
      return null;
    }
    return best == null
            || pool.isWithinConnectionLimit(best.endpoint)
            || hasOnlyLastResorts(lookup, replicas)
        ? best
        : null;
  }

  private int computeCost(
      Backend<T> backend, Replica replica, T lookup, double sheddingRank, long nowNanos) {
    Endpoint endpoint = backend.endpoint;
    boolean isWindowFull = !backend.getWindow(lookup).hasRoom();
    // The keys of a batch that leave their zone all prefer the same other one.
    int zoneOrder =
        (endpoint.zone.hashCode() * Double.hashCode(sheddingRank))
            >>> (Integer.SIZE - ZONE_ORDER_BITS);
    return (endpoint.isCrossZone ? zoneOrder : 0)
        | Penalty.TRANSFERRING.getCostIf(endpoint.group.hasTransferTurn)
        | Penalty.NOT_CONNECTED.getCostIf(!endpoint.isReady(lookup.needsConnection()))
        | Penalty.WINDOW_FULL.getCostIf(isWindowFull)
        | Penalty.OTHER_ZONE.getCostIf(endpoint.isCrossZone)
        | Penalty.SECOND_FALLBACK_GROUP.getCostIf(
            endpoint.getFallbackRank() == FallbackGroups.Rank.SECONDARY)
        | Penalty.SUSPECTED_ZONE.getCostIf(
            lookup.suspectsZone(endpoint.zone, failoverNanos, nowNanos))
        // One rank per call serves all replicas, so equally congested servers exchange no lookups.
        | Penalty.SHEDDING_LOAD.getCostIf(
            sheddingRank
                < Math.max(
                    endpoint.load.getShare(nowNanos), endpoint.group.getAvoidedShare(nowNanos)))
        | Penalty.DRAINING.getCostIf(!endpoint.isInRotation())
        | Penalty.BLOCKED.getCostIf(isBlocked(backend, lookup, nowNanos))
        | Penalty.EJECTED.getCostIf(backend.isEjected(nowNanos))
        | Penalty.GROUP_DOWN.getCostIf(endpoint.group.isDown())
        | Penalty.UNREADY.getCostIf(!replica.isReady())
        | Penalty.LAST_RESORT.getCostIf(
            endpoint.getFallbackRank() == FallbackGroups.Rank.LAST_RESORT);
  }

  private boolean isBlocked(Backend<T> backend, T lookup, long nowNanos) {
    Endpoint endpoint = backend.endpoint;
    SendWindow<T> window = backend.getWindow(lookup);
    boolean isSilent = endpoint.getReplyWaitNanos(nowNanos) > failoverNanos;
    // Silence alone moves no first attempt away from a server, since others may be silent too.
    boolean mayAvoid =
        lookup.wasSent()
            ? endpoint.isCrossZone
                || lookup.suspectsZone(endpoint.zone, /* failoverNanos= */ 0, nowNanos)
            : lookup.isDelayedBulkLookup(nowNanos)
                && (endpoint.isCrossZone || !isSilent || isOvertaken(endpoint, nowNanos));
    return mayAvoid
        && (isSilent
            || !window.hasRoom()
            || window.isSlowerThan(pool.unresponsiveNanos / 2, nowNanos));
  }

  /**
   * Returns whether the last answered lookup was sent in the second half of the silence of {@code
   * endpoint}, which rules out a cause that all servers share.
   */
  private boolean isOvertaken(Endpoint endpoint, long nowNanos) {
    return lastLatencyNanos > 0
        && nowNanos - lastAnsweredSendNanos < endpoint.getReplyWaitNanos(nowNanos) / 2;
  }

  /** Returns false behind a shared queue, where the answers of other servers are about as late. */
  public boolean isUnresponsive(Endpoint endpoint, long nowNanos) {
    return endpoint.isUnresponsive(nowNanos)
        && (!pool.hasInputSince(nowNanos - pool.unresponsiveNanos)
            || endpoint.getSilenceNanos(nowNanos)
                > 2 * Math.min(lastLatencyNanos, pool.unresponsiveNanos));
  }

  private boolean hasResponsiveReplica(T lookup, List<Replica> replicas, long nowNanos) {
    return replicas.stream()
        .map(replica -> pool.findEndpoint(replica.serverNumber()))
        .anyMatch(endpoint ->
            endpoint != null
                && endpoint.isUsable()
                && !isUnresponsive(endpoint, nowNanos)
                && !lookup.hasTried(endpoint));
  }

  private boolean hasOnlyLastResorts(T lookup, List<Replica> replicas) {
    return replicas.stream()
        .map(replica -> pool.findEndpoint(replica.serverNumber()))
        .allMatch(endpoint ->
            endpoint == null
                || endpoint.getFallbackRank() == FallbackGroups.Rank.LAST_RESORT
                || endpoint.isDown()
                || (lookup.hasPermanentError() && lookup.hasTried(endpoint)));
  }

  private Backend<T> getBackend(int serverNumber, Endpoint endpoint, long nowNanos) {
    while (backendsByNumber.size() <= serverNumber) {
      backendsByNumber.add(null);
    }
    Backend<T> backend = backendsByNumber.get(serverNumber);
    if (backend == null || backend.endpoint != endpoint) {
      backend = new Backend<>(endpoint, nowNanos);
      backendsByNumber.set(serverNumber, backend);
    }
    return backend;
  }
}
