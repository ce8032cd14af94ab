package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LoadSignal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One server address: whether it answers, on either transport, and its connection's keep-alive and
 * reconnect backoff. Confined to one event loop.
 */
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

  /** Applies to a connection that has carried no lookup, because datagrams do. */
  private static final long CONTROL_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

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
  public String routedServerId = "";
  public String zone = "";
  public boolean isCrossZone;
  public GroupHealth group = new GroupHealth();
  Rank meshRank = Rank.PRIMARY;
  public boolean hasTransferTurn;
  boolean isPreconnected;

  /**
   * Whether it is in another zone of a large cluster. Such connections are many and rarely used, so
   * they open slowly.
   */
  boolean isStandby;

  /** The id in the last handshake. Another server may have had the address before. */
  public String serverId = "";

  /** Null unless the server accepts datagrams, and the settings allow them. */
  @Nullable DatagramLink link;

  private @Nullable Connection connection;
  private boolean hasCarriedLookups;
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

  /**
   * Returns the time since the first request that no input other than PENDING has followed, or 0.
   */
  public long getReplyWaitNanos(long nowNanos) {
    long waitNanos = connection == null ? 0 : connection.getReplyWaitNanos(nowNanos);
    DatagramLink usable = findUsableLink();
    return usable == null
        ? waitNanos
        : Math.max(
            usable.scope.getReplyWaitNanos(nowNanos),
            Math.min(waitNanos, usable.getNanosSinceReply(nowNanos)));
  }

  /** Returns how long it has owed a reply and sent nothing. A slow disk does not cause that. */
  public long getSilenceNanos(long nowNanos) {
    long waitNanos = getReplyWaitNanos(nowNanos);
    if (waitNanos == 0) {
      return 0;
    }
    DatagramLink usable = findUsableLink();
    return Math.min(
        waitNanos,
        usable != null ? usable.getNanosSinceReply(nowNanos) : getNanosSinceInput(nowNanos));
  }

  /** Returns the time since any input, or {@link Long#MAX_VALUE} if none could have arrived. */
  public long getNanosSinceInput(long nowNanos) {
    return Math.min(
        connection == null ? Long.MAX_VALUE : connection.getNanosSinceInput(nowNanos),
        link == null ? Long.MAX_VALUE : link.getNanosSinceReply(nowNanos));
  }

  /** Returns whether the lookups that fit in a datagram use one. */
  public boolean usesDatagrams() {
    return findUsableLink() != null;
  }

  /** Returns whether a lookup would wait for no handshake. */
  public boolean isReady(boolean needsConnection) {
    return isEstablished() || (!needsConnection && usesDatagrams());
  }

  /** Returns whether a lookup would start no handshake. */
  public boolean hasTransport(boolean needsConnection) {
    return connection != null || (!needsConnection && usesDatagrams());
  }

  /** Returns its rank for connections. Datagrams cost the same for every server. */
  public Rank getFallbackRank() {
    return meshRank == Rank.PRIMARY || isInMesh() ? meshRank : Rank.PRIMARY;
  }

  /** May flush. If that closes the connection, the listener is called before this returns. */
  public void writeLookup(LookupFrame frame, boolean needsConnection, long nowNanos) {
    DatagramLink usable =
        needsConnection || frame.getLane() == Lane.LARGE_VALUE ? null : findUsableLink();
    if (usable != null) {
      usable.writeLookup(frame);
    } else {
      hasCarriedLookups |= frame.getLane() != Lane.LARGE_VALUE;
      acquireConnection(frame.getLane(), nowNanos).writeLookup(frame, nowNanos);
    }
  }

  /**
   * Returns whether the server knows the flags in a lookup's lane byte. They belong to the same
   * release as tickets and datagrams.
   */
  public boolean acceptsLookupFlags() {
    return (connection != null && connection.isEstablished())
        ? connection.issuesTickets()
        : findUsableLink() != null;
  }

  /** Records that another replica has answered a lookup that this one got first. */
  public void recordLostRace(long nowNanos) {
    long waitNanos = getReplyWaitNanos(nowNanos);
    if (waitNanos > 0 && getSilenceNanos(nowNanos) == waitNanos) {
      recordGroupFailure(nowNanos);
      DatagramLink usable = findUsableLink();
      if (usable != null) {
        usable.recordLostRace(nowNanos);
      }
    }
  }

  /** Finds out whether a server that has left datagrams unanswered for a while has stopped. */
  public void probePortIfSilent(long minWaitNanos, long nowNanos) {
    DatagramLink usable = findUsableLink();
    if (usable != null && usable.getSilenceNanos(nowNanos) > minWaitNanos) {
      boolean isOvertaken =
          pool.selector
              .getTransport()
              .hasReplyToRequestAfter(nowNanos - usable.getSilenceNanos(nowNanos));
      pool.selector.portProber.probePort(usable, isOvertaken, nowNanos);
    }
  }

  /** Returns whether a lookup can be sent. */
  public boolean isUsable() {
    return !isDown && (connection == null || !connection.isFull());
  }

  /** Returns whether it has been silent for almost half of the timeout. */
  public boolean isUnresponsive(long nowNanos) {
    return getSilenceNanos(nowNanos) >= pool.unresponsiveNanos;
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
      writePing(nowNanos);
    }
  }

  public boolean isInRotation() {
    DatagramLink usable = findUsableLink();
    return state == ServerState.SERVING
        && (usable == null || !usable.isGoingAway)
        && (connection == null || !connection.isGoingAway());
  }

  /**
   * Sends one ping when the server is halfway to counting as unresponsive. That keeps the last
   * replica of a partition usable if only one read is stuck.
   */
  public void pingBeforeUnresponsive(long nowNanos) {
    long silenceNanos = getSilenceNanos(nowNanos);
    if (silenceNanos > pool.unresponsiveNanos / 2 && nowNanos - lastProbeNanos > silenceNanos) {
      lastProbeNanos = nowNanos;
      writePing(nowNanos);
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

  Connection acquireConnection(Lane lane, long nowNanos) {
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
    if (newState == ServerState.SERVING && state != ServerState.SERVING) {
      DatagramLink usable = findUsableLink();
      if (usable != null) {
        usable.resetState();
        if (isDown) {
          usable.queueProbe();
        }
      }
      if (isDown && needsPreconnection() && !isStandby) {
        acquireConnection(nowNanos);
      }
      readmitServer();
    }
    state = newState;
  }

  /** Gives it a link to {@code server}, or none if that is null. */
  void applyDatagramServer(@Nullable ServerInfo server, String clusterId, long nowNanos) {
    DatagramLink previous = link;
    if (server == null || previous == null || !previous.path.getServerId().equals(server.id())) {
      // The lookups on the previous link are hedged, or repeated there until they end.
      link = server == null ? null : new DatagramLink(this, clusterId, server.id(), pool, nowNanos);
    }
  }

  /** Makes the next connection reread the token file. */
  void markTokenRefused() {
    lastFailure = new ConnectionFailure(ErrorCode.UNAUTHENTICATED.toString(), true);
  }

  void readmitServer() {
    isDown = false;
    backoffNanos = MIN_BACKOFF_NANOS;
  }

  /** Marks the server as down, and moves the lookups that it has as datagrams. */
  void recordDatagramFailure(ConnectionFailure failure, long nowNanos) {
    isDown = true;
    lastFailure = failure;
    if (link != null) {
      link.endLookups(nowNanos);
    }
  }

  void recordGroupFailure(long nowNanos) {
    group.recordFailure(this, pool.random, nowNanos);
  }

  long getMaxBackoffNanos() {
    return state == ServerState.UNAVAILABLE ? MAX_UNAVAILABLE_BACKOFF_NANOS : MAX_BACKOFF_NANOS;
  }

  boolean issuesTickets() {
    return connection != null && connection.issuesTickets();
  }

  /** Returns whether its connection is opened ahead of use. */
  boolean needsPreconnection() {
    return isPreconnected && isInMesh() && (link == null || !pool.selector.isDeciding());
  }

  /** Records a reply on an established connection, or a datagram. */
  public void recordReply(long nowNanos) {
    isDown = false;
    lastFailure = null;
    group.recordReply(nowNanos);
  }

  public void recordHandshake(long nowNanos) {
    recordReply(nowNanos);
    backoffNanos = MIN_BACKOFF_NANOS;
    if (link != null) {
      link.recordHandshake();
    }
    pool.recordHandshake(nowNanos - connectStartNanos, nowNanos);
  }

  public void recordClose(ConnectionFailure failure, boolean wasEstablished, long nowNanos) {
    connection = null;
    hasCarriedLookups = false;
    lastFailure = failure;
    // The loss of an established connection does not show that the next one will fail.
    isDown |= !wasEstablished;
    if (!isRemoved && !wasEstablished) {
      recordGroupFailure(nowNanos);
    }
    DatagramLink usable = findUsableLink();
    if (usable != null && failure.isReset()) {
      pool.recordLostConnection(nowNanos);
      pool.selector.portProber.probeAfterReset(usable);
    }
    if (needsReconnect() || (!isRemoved && !isReconnectScheduled && needsPreconnection())) {
      scheduleReconnect();
    }
  }

  /** Returns whether a handshake is in progress with a server that is not known to be down. */
  boolean isConnecting() {
    return connection != null && !connection.isEstablished() && !isDown;
  }

  boolean hasPendingConnection() {
    return connection == null ? isReconnectScheduled : !connection.isEstablished();
  }

  boolean tryPreconnect(long nowNanos) {
    if (connection != null || isReconnectScheduled || !needsPreconnection()) {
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
    DatagramLink usable = findUsableLink();
    if (usable != null) {
      maintainLink(usable, nowNanos);
    }
    Connection current = connection;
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

  private void maintainLink(DatagramLink usable, long nowNanos) {
    long waitNanos = usable.getSilenceNanos(nowNanos);
    if (waitNanos > pool.replyTimeoutNanos && !isDown) {
      recordDatagramFailure(describeSilence(waitNanos), nowNanos);
    }
    usable.maintainLink(nowNanos);
    if (connection == null
        && !isReconnectScheduled
        && pool.settings.transport() == ClientTransport.AUTO
        && usable.needsFallbackCheck(nowNanos)
        && (state == ServerState.SERVING || !pool.hasEstablishedConnection)
        && pool.tryReserveCheckConnection()) {
      scheduleReconnect();
    }
  }

  private long getIdleTimeoutNanos() {
    if (getFallbackRank() == Rank.LAST_RESORT) {
      return pool.replyTimeoutNanos;
    }
    // A bootstrap address that the routing lacks has no link.
    boolean isForControl =
        link == null ? zone.isEmpty() && pool.datagramServerCount > 0 : !isInMesh();
    return isForControl && !isForLargeValues && !hasCarriedLookups && isEstablished()
        ? CONTROL_IDLE_TIMEOUT_NANOS
        : IDLE_TIMEOUT_NANOS;
  }

  private @Nullable DatagramLink findUsableLink() {
    return link != null && link.isUsable() ? link : null;
  }

  /** Returns whether lookups regularly need its connection. */
  private boolean isInMesh() {
    return pool.hasTableOfLongValues || !usesDatagrams();
  }

  /**
   * Returns whether only a new connection can readmit it. Otherwise a ping does. A refused token
   * needs a connection too, on which its successor gets a ticket.
   */
  private boolean needsReconnect() {
    return isDown
        && !isRemoved
        && !isReconnectScheduled
        && (isInMesh() || (lastFailure != null && lastFailure.isTokenRefused()));
  }

  private void writePing(long nowNanos) {
    DatagramLink usable = findUsableLink();
    if (usable != null) {
      usable.writePing();
    } else {
      acquireConnection(nowNanos).writePing(nowNanos);
    }
  }

  private static ConnectionFailure describeSilence(long waitNanos) {
    return new ConnectionFailure(
        "no reply for " + TimeUnit.NANOSECONDS.toMillis(waitNanos) + " ms", false);
  }

  /** Keeps the connection to a slow process, since a new one would add a handshake to its work. */
  private void handleStall(Connection current, long replyWaitNanos, long nowNanos) {
    ConnectionFailure failure = describeSilence(replyWaitNanos);
    if (getSilenceNanos(nowNanos) > pool.replyTimeoutNanos) {
      isDown = true;
      lastFailure = failure;
    }
    if (!current.isHostReachable() || replyWaitNanos > MAX_STALL_NANOS) {
      current.close(failure.reason());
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
    link = null;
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
        () -> pool.getReconnectLimiter(this).submitReconnect(this::tryReconnect),
        applyJitter(backoffNanos),
        TimeUnit.NANOSECONDS);
    isReconnectScheduled = true;
    backoffNanos = Math.min(getMaxBackoffNanos(), 2 * backoffNanos);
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
