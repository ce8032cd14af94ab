package io.flipstore.client.internal;

import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ServerState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Picks the untried replica with the lowest penalty, at random among equals. Each penalty is a bit,
 * and so outweighs the sum of all lower ones.
 */
final class ReplicaSelector {
  private static final int TRANSFERRING = 1;
  private static final int SECONDARY_FALLBACK = 2;
  private static final int SLOW = 4;
  private static final int NON_PREFERRED_ZONE = 8;
  private static final int OUT_OF_ROTATION = 16;
  private static final int NOT_READY = 32;
  private static final int STALLED = 64;
  private static final int BACKLOGGED = 128;
  private static final int SILENT = 256;
  private static final int LAST_RESORT = 512;
  private static final int UNUSABLE = 1024;

  /** The penalties that only predict latency. Backlog and silence predict it better. */
  private static final int LATENCY_PENALTIES =
      TRANSFERRING | SECONDARY_FALLBACK | SLOW | NON_PREFERRED_ZONE | STALLED;

  private static final int TIE_BREAKER_BITS = 16;

  // Sets of penalties that exclude a replica.
  static final int EXCLUDE_NONE = 0;
  static final int EXCLUDE_OTHER_ZONES = NON_PREFERRED_ZONE;
  static final int EXCLUDE_SILENT = SILENT;
  static final int EXCLUDE_UNHEALTHY =
      OUT_OF_ROTATION | NOT_READY | STALLED | BACKLOGGED | SILENT | LAST_RESORT;

  private final ConnectionPool pool;
  private final HedgePolicy hedgePolicy;
  private final FailoverDelay failoverDelay;
  private final OverloadBudgets overloadBudgets;
  private final long backlogNanos;

  /** Lookups that spill ignore the transfer turn, and so spread over all groups of the zone. */
  private final SpillController groupSpill;

  /**
   * Lookups that spill prefer other zones to the client's own. Failover cannot replace this: slow
   * answers make it more cautious, because it duplicates requests. See journal/client.md.
   */
  private final SpillController zoneSpill;

  ReplicaSelector(
      ConnectionPool pool,
      HedgePolicy hedgePolicy,
      FailoverDelay failoverDelay,
      OverloadBudgets overloadBudgets,
      long nowNanos) {
    this.pool = pool;
    this.hedgePolicy = hedgePolicy;
    this.failoverDelay = failoverDelay;
    this.overloadBudgets = overloadBudgets;
    backlogNanos = pool.state.settings.getBacklogNanos();
    groupSpill = SpillController.createForGroups(pool.state.settings, nowNanos);
    zoneSpill = SpillController.createForZones(pool.state.settings, nowNanos);
  }

  void recordAnswer(Endpoint endpoint, long latencyNanos, long nowNanos) {
    if (endpoint.isCrossZone) {
      zoneSpill.addAlternativeSample(latencyNanos);
    } else {
      zoneSpill.addPreferredSample(latencyNanos);
      if (!endpoint.hasTransferTurn) {
        groupSpill.addPreferredSample(latencyNanos);
      }
      // Between turns an answer counts for both, so that the next turn starts from equal means.
      if (endpoint.hasTransferTurn || !pool.hasTransferTurnInZone()) {
        groupSpill.addAlternativeSample(latencyNanos);
      }
      groupSpill.adjustShare(nowNanos);
    }
    zoneSpill.adjustShare(nowNanos);
  }

  @Nullable Endpoint selectReplica(
      List<Replica> replicas, KeyLookup lookup, int exclusions, long nowNanos) {
    int ignoredPenalty = groupSpill.shouldSpill(pool.random) ? TRANSFERRING : 0;
    boolean prefersOtherZones =
        (exclusions & EXCLUDE_OTHER_ZONES) == 0 && zoneSpill.shouldSpill(pool.random);
    Endpoint best = null;
    int bestRank = Integer.MAX_VALUE;
    int tieCount = 0;
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      Endpoint endpoint = pool.findEndpoint(replica.serverNumber());
      if (endpoint == null) {
        continue;
      }
      int penalty = endpoint.isCrossZone == prefersOtherZones ? 0 : NON_PREFERRED_ZONE;
      if (penalty << TIE_BREAKER_BITS > bestRank) {
        continue;
      }
      penalty |=
          (computePenalty(endpoint, nowNanos) & ~ignoredPenalty)
              | (replica.isReady() ? 0 : NOT_READY);
      int rank = computeRank(endpoint, penalty, nowNanos);
      if (rank > bestRank
          || (penalty & (exclusions | UNUSABLE)) != 0
          || lookup.hasTried(endpoint)
          || (lookup.isRefusedAsOverloaded() && !overloadBudgets.isRetryAllowed(endpoint.zone))) {
        continue;
      }
      tieCount = rank < bestRank ? 1 : tieCount + 1;
      bestRank = rank;
      if (tieCount == 1 || pool.random.nextInt(tieCount) == 0) {
        best = endpoint;
      }
    }
    return best;
  }

  /** Returns the penalty, with a measure of the expected wait in the low bits to break ties. */
  private static int computeRank(Endpoint endpoint, int penalty, long nowNanos) {
    Connection connection = endpoint.getConnection();
    if (connection == null || (penalty & (BACKLOGGED | SILENT)) == 0) {
      return penalty << TIE_BREAKER_BITS;
    }
    // A server takes turns among its connections, so the wait depends on this client's own queue.
    // A dead server has a short queue, but its silence keeps growing.
    long tieBreaker =
        (penalty & SILENT) == 0
            ? connection.getInFlightCount()
            : TimeUnit.NANOSECONDS.toMillis(connection.getSilenceNanos(nowNanos));
    return ((penalty & ~LATENCY_PENALTIES) << TIE_BREAKER_BITS)
        | (int) Math.min(tieBreaker, (1 << TIE_BREAKER_BITS) - 1);
  }

  private int computePenalty(Endpoint endpoint, long nowNanos) {
    Connection connection = endpoint.getConnection();
    if (endpoint.isDown() || (connection != null && connection.isFull())) {
      return UNUSABLE;
    }
    long silenceNanos = connection == null ? 0 : connection.getSilenceNanos(nowNanos);
    int penalty = endpoint.hasTransferTurn ? TRANSFERRING : 0;
    if (!endpoint.isEstablished()
        || silenceNanos > hedgePolicy.keyDelay.getNanos()
        || endpoint.health.isSlow(nowNanos)) {
      penalty |= SLOW;
    }
    penalty |=
        switch (endpoint.fallbackRank) {
          case PRIMARY -> 0;
          case SECONDARY -> SECONDARY_FALLBACK;
          case LAST_RESORT -> LAST_RESORT;
        };
    if (endpoint.state != ServerState.SERVING || (connection != null && connection.isGoingAway())) {
      penalty |= OUT_OF_ROTATION;
    }
    if (endpoint.health.isStalled(nowNanos)) {
      penalty |= STALLED;
    }
    if (connection != null && connection.hasAttemptOlderThan(backlogNanos, nowNanos)) {
      penalty |= BACKLOGGED;
    }
    if (silenceNanos > failoverDelay.getNanos()) {
      penalty |= SILENT;
    }
    return penalty;
  }
}
