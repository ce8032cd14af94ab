package io.flipstore.client.internal;

import io.flipstore.client.internal.FallbackGroups.Rank;
import io.flipstore.protocol.routing.ServerState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One server address: its current connection, keep-alive and reconnect backoff. Confined to one
 * loop.
 */
final class Endpoint {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_UNAVAILABLE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  final String address;
  final ServerHealth health;
  private final ConnectionPool pool;
  private final long pingIntervalNanos;

  // Derived from routing by the pool.
  ServerState state = ServerState.SERVING;
  String zone = "";
  boolean isCrossZone;
  Rank fallbackRank = Rank.PRIMARY;
  boolean hasTransferTurn;
  boolean isPreconnected;

  private @Nullable Connection connection;
  private @Nullable ConnectionFailure lastFailure;
  private boolean isDown;
  private boolean isRemoved;
  private boolean isReconnectScheduled;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private long lastUseNanos;

  Endpoint(String address, ConnectionPool pool, long nowNanos) {
    this.address = address;
    this.pool = pool;
    pingIntervalNanos = applyJitter(pool.state.settings.pingInterval().toNanos());
    health = new ServerHealth(nowNanos);
    lastUseNanos = nowNanos;
  }

  @Nullable Connection getConnection() {
    return connection;
  }

  /** Returns the current connection, starting one if there is none. */
  Connection acquireConnection(long nowNanos) {
    lastUseNanos = nowNanos;
    if (connection == null) {
      connection = pool.connectionFactory.openConnection(this, pool, nowNanos);
    }
    return connection;
  }

  boolean isEstablished() {
    return connection != null && connection.isEstablished();
  }

  /** Returns whether the server is known to be unreachable. A successful handshake readmits it. */
  boolean isDown() {
    return isDown;
  }

  /** Returns why the last connection closed, or null if a handshake has succeeded since. */
  @Nullable ConnectionFailure getLastFailure() {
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
      if (isPreconnected) {
        acquireConnection(nowNanos);
      }
    }
    state = newState;
  }

  void recordHandshake() {
    isDown = false;
    lastFailure = null;
    backoffNanos = MIN_BACKOFF_NANOS;
    pool.recordHandshake();
  }

  void recordClose(ConnectionFailure failure, boolean wasEstablished) {
    connection = null;
    lastFailure = failure;
    // The loss of an established connection does not show that the next one will fail.
    isDown |= !wasEstablished;
    if (!isRemoved && !isReconnectScheduled && (isDown || isPreconnected)) {
      scheduleReconnect();
    }
  }

  void preconnect(long nowNanos) {
    if (isPreconnected && connection == null && !isReconnectScheduled) {
      acquireConnection(nowNanos);
    }
  }

  /** Closes a silent or unused connection, and pings an idle one. */
  void maintainConnection(long nowNanos) {
    Connection current = connection;
    if (current == null) {
      return;
    }
    long silenceNanos = current.getSilenceNanos(nowNanos);
    long timeoutNanos =
        current.isEstablished()
            ? Math.max(MIN_SILENCE_TIMEOUT_NANOS, pool.state.settings.timeout().toNanos())
            : HANDSHAKE_TIMEOUT_NANOS;
    long idleTimeoutNanos = fallbackRank == Rank.LAST_RESORT ? timeoutNanos : IDLE_TIMEOUT_NANOS;
    if (silenceNanos > timeoutNanos) {
      isDown = true;
      current.close("no reply for " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms");
    } else if (!isPreconnected && nowNanos - lastUseNanos > idleTimeoutNanos) {
      current.close("connection was idle");
    } else {
      current.refreshToken();
      if (silenceNanos == 0 && current.getNanosSinceInput(nowNanos) > pingIntervalNanos) {
        current.writePing(nowNanos);
      }
    }
  }

  /** Closes the connection permanently. */
  void close() {
    isRemoved = true;
    isDown = true;
    if (connection != null) {
      connection.close("server was removed from the routing");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task checks isRemoved instead.
  private void scheduleReconnect() {
    isReconnectScheduled = true;
    pool.eventLoop.schedule(
        () -> pool.getReconnectLimiter(state).submitReconnect(this::tryReconnect),
        applyJitter(backoffNanos),
        TimeUnit.NANOSECONDS);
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
    acquireConnection(System.nanoTime());
    return true;
  }

  private long applyJitter(long maxNanos) {
    return pool.random.nextLong(maxNanos / 2, maxNanos);
  }
}
