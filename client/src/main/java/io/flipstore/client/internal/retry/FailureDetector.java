package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.routing.TableView;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.client.internal.transport.FallbackGroups;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.wire.Lane;
import java.util.Objects;

/**
 * Decides whether a lookup in flight has no replica left, so that it need not wait for its timeout.
 * A paused server's kernel keeps the connection open, so only silence shows that. Confined to one
 * event loop.
 */
final class FailureDetector {
  private final ConnectionPool pool;
  private final LookupSender sender;

  FailureDetector(ConnectionPool pool, LookupSender sender) {
    this.pool = pool;
    this.sender = sender;
  }

  /** Probes the silent servers of {@code lookup} once a first hedge would have been answered. */
  void probePorts(KeyLookup lookup, HedgeDelay delay, long nowNanos) {
    Attempt first = Objects.requireNonNull(lookup.lastAttempt);
    while (first.previous != null) {
      first = first.previous;
    }
    if (nowNanos - first.sentNanos > delay.getUnsuspectedNanos() + delay.getNanos()) {
      for (Attempt attempt = lookup.lastAttempt; attempt != null; attempt = attempt.previous) {
        if (attempt.outcome == null) {
          attempt.endpoint.probePortIfSilent(delay.getLosingNanos() / 2, nowNanos);
        }
      }
    }
  }

  /**
   * Pings the servers of a hedged {@code lookup} before they count as unresponsive. Hedges make
   * every replica owe a reply, so stalled disks would leave new lookups without a replica. Clients
   * with few lookups send none, since together they would lengthen a shared queue.
   */
  void pingHedgedServers(KeyLookup lookup, long nowNanos) {
    if (lookup.inFlightCount < 2 || !sender.hasManyLookupsSinceAnswer()) {
      return;
    }
    for (Attempt attempt = lookup.lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.outcome == null) {
        attempt.endpoint.pingBeforeUnresponsive(nowNanos);
      }
    }
  }

  /** Returns whether every server that has {@code lookup} is unresponsive, or all servers are. */
  boolean isUnanswered(KeyLookup lookup, long nowNanos) {
    if (getWaitNanos(lookup, nowNanos) < pool.unresponsiveNanos / 4 * 5) {
      return false;
    }
    for (Attempt attempt = lookup.lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.outcome == null
          && !(attempt.lane == Lane.LARGE_VALUE
              ? !attempt.endpoint.isSendingLargeValues(nowNanos)
              : isClientSilent(nowNanos) || sender.isUnresponsive(attempt.endpoint, nowNanos))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether an {@linkplain #isUnanswered unanswered} lookup has no replica left. With a
   * long timeout it pings all of them, since its hedges may be far off.
   *
   * <p>A sent lookup is answered as soon as a pause ends, so it waits longer than a new one would.
   */
  boolean probeReplicas(KeyLookup lookup, TableView table, long nowNanos) {
    // Behind a shared queue pings fail other lookups, so they must save a long wait.
    boolean shouldPing = lookup.request.getRemainingNanos(nowNanos) > 4 * pool.unresponsiveNanos;
    boolean hasReplica = false;
    for (Replica replica : table.getReplicas(lookup.version, lookup.partition)) {
      Endpoint endpoint = pool.findEndpoint(replica.serverNumber());
      if (endpoint != null && !endpoint.isDown() && !lookup.wasRefusedBy(endpoint)) {
        if (shouldPing) {
          pingReplica(endpoint, nowNanos);
        }
        hasReplica |=
            !sender.isUnresponsive(endpoint, nowNanos)
                && !(isClientSilent(nowNanos)
                    && endpoint.getReplyWaitNanos(nowNanos) > pool.unresponsiveNanos / 2);
      }
    }
    long waitNanos = getWaitNanos(lookup, nowNanos);
    return waitNanos > pool.unresponsiveNanos / 2 * 3
        && (shouldPing || sender.hasManyLookupsSinceAnswer() || !wasLastAnswerLate())
        && confirmSilence(lookup, nowNanos)
        && waitNanos > pool.unresponsiveNanos / 4 * 7
        && (!hasReplica || sender.isolation.isIsolated(nowNanos));
  }

  /**
   * Pings the server that has had {@code lookup} the longest, and returns whether it has had time
   * to reply. Servers whose disks are slow are silent too, but answer a ping.
   */
  private boolean confirmSilence(KeyLookup lookup, long nowNanos) {
    Endpoint first = null;
    for (Attempt attempt = lookup.lastAttempt; attempt != null; attempt = attempt.previous) {
      first = attempt.outcome == null ? attempt.endpoint : first;
    }
    Objects.requireNonNull(first).pingBeforeUnresponsive(nowNanos);
    return first.getNanosSinceProbe(nowNanos) > pool.unresponsiveNanos / 6;
  }

  /**
   * Returns the time since {@code lookup} was sent. Its wait in the client counts too, as far as
   * its timeout would otherwise expire before this rule applies.
   */
  private long getWaitNanos(KeyLookup lookup, long nowNanos) {
    long spareNanos = Math.max(0, lookup.request.timeoutNanos - 2 * pool.unresponsiveNanos);
    return Math.max(
        nowNanos - lookup.firstSentNanos, nowNanos - lookup.request.startNanos - spareNanos);
  }

  /** A queue then explains the silence of a client with few lookups, and pings would add to it. */
  private boolean wasLastAnswerLate() {
    return sender.getLastLatencyNanos() > pool.unresponsiveNanos / 4;
  }

  private boolean isClientSilent(long nowNanos) {
    return !pool.hasInputSince(nowNanos - pool.unresponsiveNanos);
  }

  private void pingReplica(Endpoint endpoint, long nowNanos) {
    if (endpoint.hasTransport(/* needsConnection= */ false)
        ? endpoint.getNanosSinceInput(nowNanos) > pool.unresponsiveNanos
        : endpoint.getFallbackRank() != FallbackGroups.Rank.LAST_RESORT) {
      endpoint.pingBeforeUnresponsive(nowNanos);
      endpoint.pingIfIdle(nowNanos);
    }
  }
}
