package io.flipstore.client.internal;

import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ServerState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Picks the untried replica with the lowest penalty, at random among equals. Each penalty outweighs
 * the sum of all lower ones.
 */
final class ReplicaSelector {
  private static final int TRANSFERRING = 1;
  private static final int SECONDARY_FALLBACK = 2;
  private static final int SLOW = 4;
  private static final int NON_PREFERRED_ZONE = 8;
  private static final int OUT_OF_ROTATION = 16;
  private static final int NOT_READY = 32;
  private static final int STALLED = 64;
  private static final int SILENT = 128;
  private static final int LAST_RESORT = 256;

  /** The penalty limit that admits working replicas of the client's zone. */
  static final int HEALTHY_IN_ZONE = NON_PREFERRED_ZONE - 1;

  /** The penalty limit that admits working replicas of all zones. */
  static final int HEALTHY_IN_ANY_ZONE = OUT_OF_ROTATION - 1;

  /** The penalty limit that admits every replica that may still answer. */
  static final int ANY_REPLICA = 2 * LAST_RESORT - 1;

  private static final int UNUSABLE = ANY_REPLICA + 1;

  private final ConnectionPool pool;
  private final HedgePolicy hedgePolicy;
  private final FailoverDelay failoverDelay;
  private final OverloadBudgets overloadBudgets;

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
      // Between turns an answer counts for both means, so that the next turn starts from equal
      // ones.
      if (endpoint.hasTransferTurn || !pool.hasTransferTurnInZone()) {
        groupSpill.addAlternativeSample(latencyNanos);
      }
      groupSpill.adjustShare(nowNanos);
    }
    zoneSpill.adjustShare(nowNanos);
  }

  @Nullable Endpoint selectReplica(
      List<Replica> replicas, KeyLookup lookup, int maxPenalty, long nowNanos) {
    int ignoredPenalty = groupSpill.shouldSpill(pool.random) ? TRANSFERRING : 0;
    boolean prefersOtherZones = maxPenalty > HEALTHY_IN_ZONE && zoneSpill.shouldSpill(pool.random);
    Endpoint best = null;
    int bestPenalty = maxPenalty;
    int tieCount = 0;
    for (int index = 0; index < replicas.size(); index++) {
      Replica replica = replicas.get(index);
      Endpoint endpoint = pool.findEndpoint(replica.serverNumber());
      if (endpoint == null) {
        continue;
      }
      int zonePenalty = endpoint.isCrossZone == prefersOtherZones ? 0 : NON_PREFERRED_ZONE;
      if (zonePenalty > bestPenalty) {
        continue;
      }
      int penalty =
          (computePenalty(endpoint, nowNanos) & ~ignoredPenalty)
              | zonePenalty
              | (replica.isReady() ? 0 : NOT_READY);
      if (penalty > bestPenalty
          || lookup.hasTried(endpoint)
          || (lookup.isRefusedAsOverloaded() && !overloadBudgets.isRetryAllowed(endpoint.zone))) {
        continue;
      }
      tieCount = penalty < bestPenalty ? 1 : tieCount + 1;
      bestPenalty = penalty;
      if (tieCount == 1 || pool.random.nextInt(tieCount) == 0) {
        best = endpoint;
      }
    }
    return best;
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
    if (silenceNanos > failoverDelay.getNanos()) {
      penalty |= SILENT;
    }
    return penalty;
  }
}
