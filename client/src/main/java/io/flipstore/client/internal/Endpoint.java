package io.flipstore.client.internal;

import io.flipstore.client.internal.FallbackGroups.Rank;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LoadSignal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One server address: its connection, windows and latency, and its keep-alive and reconnect
 * backoff. Confined to one loop.
 */
final class Endpoint {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_UNAVAILABLE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_ROUTING_LAG_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long MIN_UNRESPONSIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(450);
  private static final long MIN_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final String address;

  /**
   * Whether this is the second endpoint of its address, which only holds the connection of {@link
   * Lane#LARGE_VALUE}.
   */
  final boolean isForLargeValues;

  final LatencyEstimate latency;
  final LoadSignal load = new LoadSignal();
  private final ConnectionPool pool;
  private final long pingIntervalNanos;
  private final long unresponsiveNanos;
  private final SendWindow interactiveWindow;
  private final SendWindow batchWindow;
  private final SendWindow largeValueWindow;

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
  private @Nullable Endpoint largeValueEndpoint;
  private long lastProbeNanos;
  private long probeIntervalNanos;
  private long laggingRevision;
  private long laggingSinceNanos;

  Endpoint(String address, boolean isForLargeValues, ConnectionPool pool, long nowNanos) {
    this.isForLargeValues = isForLargeValues;
    this.address = address;
    this.pool = pool;
    pingIntervalNanos = applyJitter(pool.state.settings.pingInterval().toNanos());
    unresponsiveNanos =
        Math.max(MIN_UNRESPONSIVE_NANOS, pool.state.settings.timeout().toNanos() * 9 / 20);
    latency = new LatencyEstimate(nowNanos);
    interactiveWindow = new SendWindow(this, /* minSize= */ 1, /* maxSize= */ 512, nowNanos);
    batchWindow = new SendWindow(this, /* minSize= */ 48, /* maxSize= */ 512, nowNanos);
    largeValueWindow = new SendWindow(this, /* minSize= */ 8, /* maxSize= */ 8, nowNanos);
    lastUseNanos = nowNanos;
    lastProbeNanos = nowNanos;
  }

  SendWindow getWindow(Lane lane) {
    return switch (lane) {
      case INTERACTIVE -> interactiveWindow;
      case BATCH -> batchWindow;
      case LARGE_VALUE -> largeValueWindow;
    };
  }

  long getReplyWaitNanos(long nowNanos) {
    return connection == null ? 0 : connection.getReplyWaitNanos(nowNanos);
  }

  /**
   * Returns whether a lookup may be sent, which excludes a server that has been unresponsive for
   * almost half of the timeout.
   */
  boolean isUsable(long nowNanos) {
    return !isDown
        && (connection == null || !connection.isFull())
        && getReplyWaitNanos(nowNanos) < unresponsiveNanos;
  }

  /** Returns whether the server asks for less than half of its lookups. */
  boolean isCongested(long nowNanos) {
    return load.getShare(nowNanos) > 0.5;
  }

  boolean isInRotation() {
    return state == ServerState.SERVING && (connection == null || !connection.isGoingAway());
  }

  /** Measures the latency with a ping. The interval doubles while probes follow each other. */
  void sendProbeIfDue(long nowNanos) {
    long elapsedNanos = nowNanos - lastProbeNanos;
    long replyWaitNanos = getReplyWaitNanos(nowNanos);
    // A ping tells a queue from a dead server. A congested one gets it only before it would become
    // unusable.
    boolean isDue =
        replyWaitNanos == 0
            ? elapsedNanos >= probeIntervalNanos
            : (!isCongested(nowNanos) || replyWaitNanos > unresponsiveNanos / 2)
                && elapsedNanos > replyWaitNanos;
    if (isDue && connection != null) {
      lastProbeNanos = nowNanos;
      probeIntervalNanos =
          elapsedNanos > 2 * MAX_PROBE_INTERVAL_NANOS
              ? MIN_PROBE_INTERVAL_NANOS
              : Math.min(
                  MAX_PROBE_INTERVAL_NANOS, MIN_PROBE_INTERVAL_NANOS + 2 * probeIntervalNanos);
      connection.writePing(nowNanos);
    }
  }

  /**
   * Records that the server's routing {@code revision} is below the client's, and returns whether
   * its next heartbeat is worth waiting for. It is not if the server has no routing, or has stopped
   * receiving it.
   */
  boolean recordRoutingLag(long revision, long nowNanos) {
    if (revision != laggingRevision) {
      laggingRevision = revision;
      laggingSinceNanos = nowNanos;
    }
    return revision != 0 && nowNanos - laggingSinceNanos < MAX_ROUTING_LAG_NANOS;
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

  Connection acquireConnection(Lane lane, long nowNanos) {
    if (lane != Lane.LARGE_VALUE) {
      return acquireConnection(nowNanos);
    }
    if (largeValueEndpoint == null) {
      largeValueEndpoint = new Endpoint(address, /* isForLargeValues= */ true, pool, nowNanos);
    }
    return largeValueEndpoint.acquireConnection(nowNanos);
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
    latency.clearSamples();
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

  /** Closes a unresponsive or unused connection, and pings an idle one. */
  void maintainConnection(long nowNanos) {
    for (Lane lane : Lane.values()) {
      getWindow(lane).expireAttempts(nowNanos);
    }
    if (largeValueEndpoint != null) {
      largeValueEndpoint.maintainConnection(nowNanos);
    }
    Connection current = connection;
    if (current == null) {
      return;
    }
    long replyWaitNanos = current.getReplyWaitNanos(nowNanos);
    long timeoutNanos =
        current.isEstablished()
            ? Math.max(MIN_REPLY_TIMEOUT_NANOS, pool.state.settings.timeout().toNanos())
            : HANDSHAKE_TIMEOUT_NANOS;
    long idleTimeoutNanos = fallbackRank == Rank.LAST_RESORT ? timeoutNanos : IDLE_TIMEOUT_NANOS;
    if (replyWaitNanos > timeoutNanos) {
      isDown = true;
      current.close("no reply for " + TimeUnit.NANOSECONDS.toMillis(replyWaitNanos) + " ms");
    } else if (!isPreconnected && nowNanos - lastUseNanos > idleTimeoutNanos) {
      current.close("connection was idle");
    } else {
      current.refreshToken();
      if (replyWaitNanos == 0 && current.getNanosSinceInput(nowNanos) > pingIntervalNanos) {
        current.writePing(nowNanos);
      }
    }
  }

  /** Closes the connection permanently. */
  void close() {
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
