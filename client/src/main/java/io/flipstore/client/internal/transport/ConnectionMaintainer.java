package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.ServerState;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Decides when the connection of one {@link Endpoint} opens without a lookup, is pinged and closes.
 * Confined to one event loop.
 *
 * <p>A silent server counts as down until it replies. Its connection is kept for two minutes, as
 * long as the server's host acknowledges its packets. Without epoll, and on connections for large
 * values, acknowledgements cannot be seen, so only connections in their handshake are kept.
 */
final class ConnectionMaintainer {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_UNAVAILABLE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A connection to an unexpected server stays open this long, because the routing may be outdated
   * and that server may be the only source of a newer one.
   */
  private static final long UNEXPECTED_SERVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Applies to connections that open on demand, each of which costs a handshake. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Applies to a connection that has carried no lookup, because datagrams do. */
  private static final long CONTROL_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_STALL_NANOS =
      TimeUnit.SECONDS.toNanos(Limits.HANDSHAKE_TIMEOUT_SECONDS);

  long connectStartNanos;
  long lastUseNanos;
  boolean hasCarriedLookups;

  private final Endpoint endpoint;
  private final ConnectionPool pool;
  private final long pingIntervalNanos;
  private boolean isReconnectScheduled;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  ConnectionMaintainer(Endpoint endpoint, ConnectionPool pool, long nowNanos) {
    this.endpoint = endpoint;
    this.pool = pool;
    pingIntervalNanos = applyJitter(pool.settings.pingInterval().toNanos());
    lastUseNanos = nowNanos;
  }

  void resetBackoff() {
    backoffNanos = MIN_BACKOFF_NANOS;
  }

  void recordClose() {
    hasCarriedLookups = false;
    if (needsReconnect()
        || (!endpoint.isRemoved && !isReconnectScheduled && needsPreconnection())) {
      scheduleReconnect();
    }
  }

  long getMaxBackoffNanos() {
    return endpoint.state == ServerState.UNAVAILABLE
        ? MAX_UNAVAILABLE_BACKOFF_NANOS
        : MAX_BACKOFF_NANOS;
  }

  /** Returns whether its connection is opened ahead of use. */
  boolean needsPreconnection() {
    return endpoint.isPreconnected
        && endpoint.isInMesh()
        && (endpoint.link == null || !pool.selector.isDeciding());
  }

  /** Returns whether the endpoint has no connection of either kind, and none is scheduled. */
  boolean isIdle() {
    Endpoint largeValueEndpoint = endpoint.largeValueEndpoint;
    return endpoint.getConnection() == null
        && !isReconnectScheduled
        && (largeValueEndpoint == null
            || (!largeValueEndpoint.isDown() && largeValueEndpoint.maintainer.isIdle()));
  }

  boolean hasPendingConnection() {
    return endpoint.getConnection() == null ? isReconnectScheduled : !endpoint.isEstablished();
  }

  boolean tryPreconnect(long nowNanos) {
    if (endpoint.getConnection() != null
        || isReconnectScheduled
        || !needsPreconnection()
        || !pool.budget.hasToken(endpoint.isKnownDead())) {
      return false;
    }
    endpoint.acquireConnection(nowNanos);
    return true;
  }

  /** Detects a stalled connection, closes an unused or misdirected one, and pings an idle one. */
  void maintainConnection(long nowNanos) {
    if (endpoint.largeValueEndpoint != null) {
      endpoint.largeValueEndpoint.maintainer.maintainConnection(nowNanos);
    }
    DatagramLink usable = endpoint.findUsableLink();
    if (usable != null) {
      maintainLink(usable, nowNanos);
    }
    Connection current = endpoint.getConnection();
    if (current == null) {
      if (needsReconnect()) {
        scheduleReconnect();
      }
      return;
    }
    long replyWaitNanos = current.getReplyWaitNanos(nowNanos);
    if (Math.min(replyWaitNanos, current.getNanosSinceInput(nowNanos)) > pool.replyTimeoutNanos) {
      handleStall(current, replyWaitNanos, nowNanos);
    } else if (!needsPreconnection() && nowNanos - lastUseNanos > getIdleTimeoutNanos()) {
      current.close("connection was idle");
    } else if (current.isEstablished()
        && nowNanos - connectStartNanos > UNEXPECTED_SERVER_TIMEOUT_NANOS
        && pool.directory.isUnexpectedServer(endpoint.address, endpoint.serverId)) {
      // The next connection resolves the host name again.
      current.close("the address leads to the unexpected server " + endpoint.serverId);
    } else {
      current.refreshToken();
      // In a larger cluster, these pings could outnumber lookups, so TCP keep-alive replaces them.
      if (pool.directory.isSmallCluster()
          && replyWaitNanos == 0
          && current.getNanosSinceInput(nowNanos) > pingIntervalNanos) {
        current.writePing(nowNanos);
      }
    }
  }

  private void maintainLink(DatagramLink usable, long nowNanos) {
    long waitNanos = usable.getSilenceNanos(nowNanos);
    if (waitNanos > pool.replyTimeoutNanos && !endpoint.isDown()) {
      endpoint.recordDatagramFailure(describeSilence(waitNanos), nowNanos);
    }
    usable.maintainLink(nowNanos);
    if (endpoint.getConnection() == null
        && !isReconnectScheduled
        && pool.settings.transport() == ClientTransport.AUTO
        && usable.needsFallbackCheck(nowNanos)
        && (endpoint.state == ServerState.SERVING || !pool.hasEstablishedConnection)
        && pool.tryReserveCheckConnection()) {
      // The check tests whether the silence means a dead server, so it must not assume that.
      scheduleReconnect(/* isServerDead= */ () -> false);
    }
  }

  private long getIdleTimeoutNanos() {
    if (endpoint.getFallbackRank() == Rank.LAST_RESORT) {
      return pool.replyTimeoutNanos;
    }
    // A bootstrap address that the routing lacks has no link.
    boolean isForControl =
        endpoint.link == null
            ? endpoint.zone.isEmpty() && pool.datagramServerCount > 0
            : !endpoint.isInMesh();
    return isForControl
            && !endpoint.isForLargeValues
            && !hasCarriedLookups
            && endpoint.isEstablished()
        ? CONTROL_IDLE_TIMEOUT_NANOS
        : IDLE_TIMEOUT_NANOS;
  }

  /**
   * Returns whether only a new connection can readmit it. Otherwise a ping does. A refused token
   * needs a connection too, on which its successor gets a ticket.
   */
  private boolean needsReconnect() {
    return endpoint.isDown()
        && !endpoint.isRemoved
        && !isReconnectScheduled
        && (endpoint.isInMesh()
            || (endpoint.getLastFailure() != null && endpoint.getLastFailure().isTokenRefused()));
  }

  private static ConnectionFailure describeSilence(long waitNanos) {
    return new ConnectionFailure(
        "no reply for " + TimeUnit.NANOSECONDS.toMillis(waitNanos) + " ms", false);
  }

  /** Keeps the connection to a slow process, since a new one would add a handshake to its work. */
  private void handleStall(Connection current, long replyWaitNanos, long nowNanos) {
    ConnectionFailure failure = describeSilence(replyWaitNanos);
    if (endpoint.getSilenceNanos(nowNanos) > pool.replyTimeoutNanos) {
      endpoint.markDown(failure);
    }
    if (!current.isHostReachable() || replyWaitNanos > MAX_STALL_NANOS) {
      current.close(failure.reason());
      closeSilentLargeValueConnection(nowNanos);
    } else if (current.isEstablished()
        && nowNanos - endpoint.lastProbeNanos > pool.replyTimeoutNanos / 2) {
      endpoint.lastProbeNanos = nowNanos;
      current.writePing(nowNanos);
    }
  }

  /**
   * A fault that drops one flow usually drops both. The connection for large values gets requests
   * only after a reply on the main connection, so its own reply timeout would start only then.
   */
  private void closeSilentLargeValueConnection(long nowNanos) {
    Connection current =
        endpoint.largeValueEndpoint == null ? null : endpoint.largeValueEndpoint.getConnection();
    if (current != null && current.getNanosSinceInput(nowNanos) > pool.replyTimeoutNanos / 2) {
      current.close("the main connection to the server has stalled");
    }
  }

  private void scheduleReconnect() {
    scheduleReconnect(endpoint::isKnownDead);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task checks isRemoved instead.
  private void scheduleReconnect(BooleanSupplier isServerDead) {
    pool.eventLoop.schedule(
        () -> pool.budget.submitAttempt(isServerDead, this::reconnectEndpoint),
        applyJitter(backoffNanos),
        TimeUnit.NANOSECONDS);
    isReconnectScheduled = true;
    backoffNanos = Math.min(getMaxBackoffNanos(), 2 * backoffNanos);
  }

  private void reconnectEndpoint() {
    isReconnectScheduled = false;
    if (endpoint.isRemoved || endpoint.getConnection() != null) {
      return;
    }
    if (pool.isWithinConnectionLimit(endpoint)) {
      long nowNanos = pool.clock.getAsLong();
      pool.evictReconnect(nowNanos);
      endpoint.acquireConnection(nowNanos);
    } else {
      scheduleReconnect();
    }
  }

  private long applyJitter(long maxNanos) {
    return pool.random.nextLong(maxNanos / 2, maxNanos);
  }
}
