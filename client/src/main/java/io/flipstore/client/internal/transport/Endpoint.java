package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LoadSignal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One server address: its connection, keep-alive and reconnect backoff. Confined to one loop. */
public final class Endpoint {
  /**
   * A server is congested while it asks clients to send more than this share of its load elsewhere.
   */
  public static final double CONGESTED_SHARE = 0.5;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_UNAVAILABLE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_ROUTING_LAG_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A connection to an unexpected server stays open this long, because the routing may be outdated
   * and that server may be the only source of a newer one.
   */
  private static final long UNEXPECTED_SERVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Applies to connections that open on demand, each of which costs a handshake. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long MAX_STALL_NANOS =
      TimeUnit.SECONDS.toNanos(Limits.HANDSHAKE_TIMEOUT_SECONDS);

  public final String address;

  /**
   * Whether this is the second endpoint of its address, which only holds the connection of {@link
   * Lane#LARGE_VALUE}.
   */
  final boolean isForLargeValues;

  public final LoadSignal load = new LoadSignal();
  private final ConnectionPool pool;
  private final long pingIntervalNanos;

  // Derived from routing by the pool.
  public ServerState state = ServerState.SERVING;
  public String zone = "";
  public boolean isCrossZone;
  public Rank fallbackRank = Rank.PRIMARY;
  public boolean hasTransferTurn;
  boolean isPreconnected;

  /**
   * Whether it is in another zone of a large cluster. Such connections are many and rarely used, so
   * they open slowly.
   */
  boolean isStandby;

  /** The id in the last handshake. Another server may have had the address before. */
  public String serverId = "";

  private @Nullable Connection connection;
  private @Nullable ConnectionFailure lastFailure;
  private boolean isDown;
  private boolean isRemoved;
  private boolean isReconnectScheduled;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long connectStartNanos;
  private long lastUseNanos;
  private @Nullable Endpoint largeValueEndpoint;
  private long lastProbeNanos;
  private long laggingRevision;
  private long laggingSinceNanos;

  Endpoint(String address, boolean isForLargeValues, ConnectionPool pool, long nowNanos) {
    this.isForLargeValues = isForLargeValues;
    this.address = address;
    this.pool = pool;
    pingIntervalNanos = applyJitter(pool.settings.pingInterval().toNanos());
    lastUseNanos = nowNanos;
    lastProbeNanos = nowNanos;
  }

  public long getReplyWaitNanos(long nowNanos) {
    return connection == null ? 0 : connection.getReplyWaitNanos(nowNanos);
  }

  /** Returns whether a lookup can be sent. */
  public boolean isUsable() {
    return !isDown && (connection == null || !connection.isFull());
  }

  /** Returns whether it has owed a reply for almost half of the timeout. */
  public boolean isUnresponsive(long nowNanos) {
    return getReplyWaitNanos(nowNanos) >= pool.unresponsiveNanos;
  }

  /** Returns whether the connection for large values is not unresponsive. */
  public boolean isSendingLargeValues(long nowNanos) {
    return largeValueEndpoint != null && !largeValueEndpoint.isUnresponsive(nowNanos);
  }

  /** As {@link Connection#predictValueNanos}, on the connection for large values. */
  public long predictValueNanos(int requestId, long minSampleNanos, long nowNanos) {
    Connection current = largeValueEndpoint == null ? null : largeValueEndpoint.connection;
    return current == null ? 0 : current.predictValueNanos(requestId, minSampleNanos, nowNanos);
  }

  public boolean isCongested(long nowNanos) {
    return load.getShare(nowNanos) > CONGESTED_SHARE;
  }

  /** Sends a ping unless a reply is already awaited. */
  public void pingIfIdle(long nowNanos) {
    if (getReplyWaitNanos(nowNanos + 1) == 0) {
      acquireConnection(nowNanos).writePing(nowNanos);
    }
  }

  public boolean isInRotation() {
    return state == ServerState.SERVING && (connection == null || !connection.isGoingAway());
  }

  /**
   * Sends one ping when the server is halfway to counting as unresponsive. That keeps the last
   * replica of a partition usable if only one read is stuck.
   */
  public void pingBeforeUnresponsive(long nowNanos) {
    long replyWaitNanos = getReplyWaitNanos(nowNanos);
    if (connection != null
        && replyWaitNanos > pool.unresponsiveNanos / 2
        && nowNanos - lastProbeNanos > replyWaitNanos) {
      lastProbeNanos = nowNanos;
      connection.writePing(nowNanos);
    }
  }

  /** Returns the time since the last ping that a missing reply caused. */
  public long getNanosSinceProbe(long nowNanos) {
    return nowNanos - lastProbeNanos;
  }

  /**
   * Records that the server's routing {@code revision} is below the client's, and returns whether
   * its next heartbeat is worth waiting for. It is not if the server has no routing, or has stopped
   * receiving it.
   */
  public boolean recordRoutingLag(long revision, long nowNanos) {
    if (revision != laggingRevision) {
      laggingRevision = revision;
      laggingSinceNanos = nowNanos;
    }
    return revision != 0 && nowNanos - laggingSinceNanos < MAX_ROUTING_LAG_NANOS;
  }

  public @Nullable Connection getConnection() {
    return connection;
  }

  /** Returns the current connection, starting one if there is none. */
  public Connection acquireConnection(long nowNanos) {
    lastUseNanos = nowNanos;
    if (connection == null) {
      connectStartNanos = nowNanos;
      connection = pool.connectionFactory.openConnection(this, pool, nowNanos);
    }
    return connection;
  }

  public Connection acquireConnection(Lane lane, long nowNanos) {
    if (lane != Lane.LARGE_VALUE) {
      if (connection == null) {
        pool.evictReconnect(nowNanos);
      }
      return acquireConnection(nowNanos);
    }
    if (largeValueEndpoint == null) {
      largeValueEndpoint = new Endpoint(address, /* isForLargeValues= */ true, pool, nowNanos);
    }
    return largeValueEndpoint.acquireConnection(nowNanos);
  }

  public boolean isEstablished() {
    return connection != null && connection.isEstablished();
  }

  /** Returns whether the server is known to be unreachable. A reply readmits it. */
  public boolean isDown() {
    return isDown;
  }

  /** Returns why the last connection closed or stalled, or null if the server has replied since. */
  public @Nullable ConnectionFailure getLastFailure() {
    return lastFailure;
  }

  /**
   * Readmits a server that returns to rotation at once, since a rolling restart stops the other
   * replica next.
   */
  void applyState(ServerState newState, long nowNanos) {
    if (isDown && newState == ServerState.SERVING && state != ServerState.SERVING) {
      isDown = false;
      backoffNanos = MIN_BACKOFF_NANOS;
      if (isPreconnected && !isStandby) {
        acquireConnection(nowNanos);
      }
    }
    state = newState;
  }

  /** Records a reply on an established connection. */
  public void recordReply() {
    isDown = false;
    lastFailure = null;
  }

  public void recordHandshake(long nowNanos) {
    recordReply();
    backoffNanos = MIN_BACKOFF_NANOS;
    pool.recordHandshake(nowNanos - connectStartNanos, nowNanos);
  }

  public void recordClose(ConnectionFailure failure, boolean wasEstablished) {
    connection = null;
    lastFailure = failure;
    // The loss of an established connection does not show that the next one will fail.
    isDown |= !wasEstablished;
    if (!isRemoved && !isReconnectScheduled && (isDown || isPreconnected)) {
      scheduleReconnect();
    }
  }

  /** Returns whether a handshake is in progress with a server that is not known to be down. */
  boolean isConnecting() {
    return connection != null && !connection.isEstablished() && !isDown;
  }

  boolean tryPreconnect(long nowNanos) {
    if (!isPreconnected || connection != null || isReconnectScheduled) {
      return false;
    }
    acquireConnection(nowNanos);
    return true;
  }

  /** Detects a stalled connection, closes an unused or misdirected one, and pings an idle one. */
  void maintainConnection(long nowNanos) {
    if (largeValueEndpoint != null) {
      largeValueEndpoint.maintainConnection(nowNanos);
    }
    Connection current = connection;
    if (current == null) {
      if (isDown && !isRemoved && !isReconnectScheduled) {
        scheduleReconnect(); // An error has interrupted the last one.
      }
      return;
    }
    long replyWaitNanos = current.getReplyWaitNanos(nowNanos);
    long idleTimeoutNanos =
        fallbackRank == Rank.LAST_RESORT ? pool.replyTimeoutNanos : IDLE_TIMEOUT_NANOS;
    if (replyWaitNanos > pool.replyTimeoutNanos) {
      handleStall(current, replyWaitNanos, nowNanos);
    } else if (!isPreconnected && nowNanos - lastUseNanos > idleTimeoutNanos) {
      current.close("connection was idle");
    } else if (current.isEstablished()
        && nowNanos - connectStartNanos > UNEXPECTED_SERVER_TIMEOUT_NANOS
        && pool.isUnexpectedServer(address, serverId)) {
      // The next connection resolves the host name again.
      current.close("the address leads to the unexpected server " + serverId);
    } else {
      current.refreshToken();
      if (pool.isSmallCluster
          && replyWaitNanos == 0
          && current.getNanosSinceInput(nowNanos) > pingIntervalNanos) {
        current.writePing(nowNanos);
      }
    }
  }

  /** Keeps the connection to a slow process, since a new one would add a handshake to its work. */
  private void handleStall(Connection current, long replyWaitNanos, long nowNanos) {
    isDown = true;
    lastFailure =
        new ConnectionFailure(
            "no reply for " + TimeUnit.NANOSECONDS.toMillis(replyWaitNanos) + " ms", false);
    if (!current.isHostReachable() || replyWaitNanos > MAX_STALL_NANOS) {
      current.close(lastFailure.reason());
      closeSilentLargeValueConnection(nowNanos);
    } else if (current.isEstablished() && nowNanos - lastProbeNanos > pool.replyTimeoutNanos / 2) {
      lastProbeNanos = nowNanos;
      current.writePing(nowNanos);
    }
  }

  /**
   * A fault that drops one flow usually drops both. The connection for large values gets requests
   * only after a reply on the main connection, so its own reply timeout would start only then.
   */
  private void closeSilentLargeValueConnection(long nowNanos) {
    Connection current = largeValueEndpoint == null ? null : largeValueEndpoint.connection;
    if (current != null && current.getNanosSinceInput(nowNanos) > pool.replyTimeoutNanos / 2) {
      current.close("the main connection to the server has stalled");
    }
  }

  /** Closes the connection permanently. */
  public void close() {
    isRemoved = true;
    isDown = true;
    if (largeValueEndpoint != null) {
      largeValueEndpoint.close();
    }
    if (connection != null) {
      connection.close("server was removed from the routing");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task checks isRemoved instead.
  private void scheduleReconnect() {
    pool.eventLoop.schedule(
        () -> pool.getReconnectLimiter(state).submitReconnect(this::tryReconnect),
        applyJitter(backoffNanos),
        TimeUnit.NANOSECONDS);
    isReconnectScheduled = true;
    long limitNanos =
        state == ServerState.UNAVAILABLE ? MAX_UNAVAILABLE_BACKOFF_NANOS : MAX_BACKOFF_NANOS;
    backoffNanos = Math.min(limitNanos, 2 * backoffNanos);
  }

  private boolean tryReconnect() {
    isReconnectScheduled = false;
    if (isRemoved || connection != null) {
      return false;
    }
    if (!pool.isWithinConnectionLimit(this)) {
      scheduleReconnect();
      return false;
    }
    long nowNanos = System.nanoTime();
    pool.evictReconnect(nowNanos);
    acquireConnection(nowNanos);
    return true;
  }

  private long applyJitter(long maxNanos) {
    return pool.random.nextLong(maxNanos / 2, maxNanos);
  }
}
