package io.flipstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.wire.Lane;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the replica with the lowest cost, at random among equals. The cost is the expected latency
 * plus preferences, in units of the normal latency, so that a noisy network moves no lookups.
 * Confined to one event loop.
 */
final class ReplicaSelector {
  private static final double MEDIAN_STEP = 1 + 1.0 / 32;
  private static final long CONGESTION_COST_NANOS = MILLISECONDS.toNanos(5);
  private static final long LAST_RESORT_COST_NANOS = Long.MAX_VALUE / 2;

  private final ConnectionPool pool;
  private final long minNormalNanos;
  private final long failoverNanos;
  private double ownZoneMedianNanos;
  private double otherZonesMedianNanos = Double.POSITIVE_INFINITY;
  private long normalNanos;
  private long selectedLatencyNanos;

  ReplicaSelector(ConnectionPool pool) {
    this.pool = pool;
    minNormalNanos = pool.state.settings.minHedgeDelay().toNanos();
    failoverNanos = pool.state.settings.failoverDelay().toNanos();
    ownZoneMedianNanos = (double) minNormalNanos;
    normalNanos = 2 * minNormalNanos;
  }

  /**
   * Returns the latency up to which replicas count as equally fast: twice the median of the own
   * zone, or of the other zones if that is lower.
   */
  long getNormalNanos() {
    return normalNanos;
  }

  /** Returns the expected latency of the last result of {@link #selectReplica}. */
  long getSelectedLatencyNanos() {
    return selectedLatencyNanos;
  }

  void recordLatency(Endpoint endpoint, long latencyNanos) {
    if (!endpoint.isCrossZone) {
      ownZoneMedianNanos = updateMedian(ownZoneMedianNanos, latencyNanos);
    } else {
      otherZonesMedianNanos =
          updateMedian(
              Double.isFinite(otherZonesMedianNanos)
                  ? otherZonesMedianNanos
                  : (double) latencyNanos,
              latencyNanos);
    }
    normalNanos = (long) (2 * Math.min(ownZoneMedianNanos, otherZonesMedianNanos));
  }

  /** Returns null if {@code lookup} has tried every usable replica. */
  @Nullable Endpoint selectReplica(KeyLookup lookup, TableView table, long nowNanos) {
    List<Replica> replicas = table.getReplicas(lookup);
    Endpoint best = null;
    long bestCost = Long.MAX_VALUE;
    int tieCount = 0;
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      Endpoint endpoint = pool.findEndpoint(replica.serverNumber());
      if (endpoint == null) {
        continue;
      }
      long preference = computePreference(endpoint);
      if (preference + normalNanos > bestCost
          || !endpoint.isUsable(nowNanos)
          || lookup.hasTried(endpoint)) {
        continue;
      }
      long latencyNanos = estimateLatency(endpoint, replica, lookup, nowNanos);
      // Zones fail as a whole, so a lookup that has lost time in one prefers another.
      long cost =
          preference
              + latencyNanos
              + Math.max(0, lookup.getLostNanos(endpoint.zone, nowNanos) - failoverNanos);
      if (cost <= bestCost) {
        tieCount = cost < bestCost ? 1 : tieCount + 1;
        bestCost = cost;
        if (tieCount == 1 || pool.random.nextInt(tieCount) == 0) {
          best = endpoint;
          selectedLatencyNanos = latencyNanos;
        }
      }
    }
    probeAvoidedReplicas(replicas, best, bestCost, nowNanos);
    return best == null
            || pool.isWithinConnectionLimit(best)
            || hasOnlyLastResorts(lookup, replicas)
        ? best
        : null;
  }

  private boolean hasOnlyLastResorts(KeyLookup lookup, List<Replica> replicas) {
    return replicas.stream()
        .map(replica -> pool.findEndpoint(replica.serverNumber()))
        .allMatch(endpoint ->
            endpoint == null
                || endpoint.fallbackRank == FallbackGroups.Rank.LAST_RESORT
                || endpoint.isDown()
                || (lookup.lastErrorCode != null
                    && !lookup.isRefusedAsOverloaded()
                    && lookup.hasTried(endpoint)));
  }

  private double updateMedian(double medianNanos, long sampleNanos) {
    return Math.max(
        minNormalNanos / 2.0,
        sampleNanos > medianNanos ? medianNanos * MEDIAN_STEP : medianNanos / MEDIAN_STEP);
  }

  private long estimateLatency(
      Endpoint endpoint, Replica replica, KeyLookup lookup, long nowNanos) {
    long nanos =
        Math.max(
            normalNanos,
            Math.max(endpoint.latency.getNanos(), endpoint.getReplyWaitNanos(nowNanos)));
    if (lookup.lane != Lane.LARGE_VALUE) {
      nanos += endpoint.getWindow(lookup.lane).getWaitNanos(lookup.request, nowNanos);
    }
    // One rank per call serves all replicas, so equally congested servers exchange no lookups.
    if (lookup.request.sheddingRank < endpoint.load.getShare(nowNanos)) {
      nanos += CONGESTION_COST_NANOS + 2 * normalNanos;
    }
    int lastChoiceLevel = (endpoint.isInRotation() ? 0 : 1) + (replica.isReady() ? 0 : 2);
    return nanos + lastChoiceLevel * (failoverNanos + 4 * normalNanos);
  }

  private long computePreference(Endpoint endpoint) {
    long zoneCost =
        switch (endpoint.fallbackRank) {
          case PRIMARY -> endpoint.isCrossZone ? normalNanos : 0;
          case SECONDARY -> 3 * normalNanos;
          case LAST_RESORT -> LAST_RESORT_COST_NANOS;
        };
    return zoneCost
        + (endpoint.isEstablished() ? 0 : normalNanos / 2)
        + (endpoint.hasTransferTurn ? normalNanos / 4 : 0);
  }

  /** A replica that loses because of its latency estimate gets no lookups that could correct it. */
  private void probeAvoidedReplicas(
      List<Replica> replicas, @Nullable Endpoint best, long bestCost, long nowNanos) {
    for (int index = 0; index < replicas.size(); index++) {
      Endpoint endpoint = pool.findEndpoint(replicas.get(index).serverNumber());
      if (endpoint != null
          && endpoint != best
          && endpoint.getReplyWaitNanos(nowNanos) == 0
          && endpoint.latency.getNanos() > normalNanos
          && computePreference(endpoint) + normalNanos <= bestCost) {
        endpoint.sendProbeIfDue(nowNanos);
      }
    }
  }
}
