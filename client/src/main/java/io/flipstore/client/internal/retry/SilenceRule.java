package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.routing.TableView;
import io.flipstore.client.internal.transport.Connection;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.client.internal.transport.FallbackGroups;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.wire.Lane;
import java.util.Objects;

/**
 * Judges whether a lookup in flight has no replica left, so that it need not wait for its timeout.
 * A paused server's kernel keeps the connection open, so only silence shows that. Confined to one
 * event loop.
 */
final class SilenceRule {
  private final ConnectionPool pool;
  private final LookupSender sender;

  SilenceRule(ConnectionPool pool, LookupSender sender) {
    this.pool = pool;
    this.sender = sender;
  }

  /** Returns whether every server that has {@code lookup} is unresponsive, or all servers are. */
  boolean isUnanswered(KeyLookup lookup, long nowNanos) {
    if (nowNanos - lookup.firstSentNanos < pool.unresponsiveNanos / 4 * 5) {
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
    boolean isWorthPinging =
        lookup.request.getRemainingNanos(nowNanos) > 4 * pool.unresponsiveNanos;
    boolean hasReplica = false;
    for (Replica replica : table.getReplicas(lookup.version, lookup.partition)) {
      Endpoint endpoint = pool.findEndpoint(replica.serverNumber());
      if (endpoint != null && !endpoint.isDown() && !lookup.wasRefusedBy(endpoint)) {
        if (isWorthPinging) {
          pingReplica(endpoint, nowNanos);
        }
        hasReplica |=
            !sender.isUnresponsive(endpoint, nowNanos)
                && !(isClientSilent(nowNanos)
                    && endpoint.getReplyWaitNanos(nowNanos) > pool.unresponsiveNanos / 2);
      }
    }
    long waitNanos = nowNanos - lookup.firstSentNanos;
    return waitNanos > pool.unresponsiveNanos / 2 * 3
        && (isWorthPinging || sender.hasManyLookupsSinceAnswer() || !wasLastAnswerLate())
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

  /** A queue then explains the silence of a client with few lookups, and pings would add to it. */
  private boolean wasLastAnswerLate() {
    return sender.getLastLatencyNanos() > pool.unresponsiveNanos / 4;
  }

  private boolean isClientSilent(long nowNanos) {
    return !pool.hasInputSince(nowNanos - pool.unresponsiveNanos);
  }

  private void pingReplica(Endpoint endpoint, long nowNanos) {
    Connection connection = endpoint.getConnection();
    if (connection == null
        ? endpoint.fallbackRank != FallbackGroups.Rank.LAST_RESORT
        : connection.getNanosSinceInput(nowNanos) > pool.unresponsiveNanos) {
      endpoint.pingBeforeUnresponsive(nowNanos);
      endpoint.pingIfIdle(nowNanos);
    }
  }
}
