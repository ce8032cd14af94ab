package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LoadSignal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One server address, and whether it answers on either transport. Confined to one event loop. */
public final class Endpoint {
  /**
   * A server is congested while it asks clients to send more than this share of its load elsewhere.
   */
  public static final double CONGESTED_SHARE = 0.5;

  static final int UNLISTED = -1;
  private static final long MAX_ROUTING_LAG_NANOS = TimeUnit.SECONDS.toNanos(3);

  public final String address;

  /**
   * Whether this is the second endpoint of its address, which only holds the connection of {@link
   * Lane#LARGE_VALUE}.
   */
  final boolean isForLargeValues;

  public final LoadSignal load = new LoadSignal();
  private final ConnectionPool pool;
  final ConnectionMaintainer maintainer;

  // Derived from routing by the pool.
  public ServerState state = ServerState.SERVING;
  public String routedServerId = "";
  public String zone = "";
  public boolean isCrossZone;
  public GroupHealth group = new GroupHealth();
  Rank meshRank = Rank.PRIMARY;

  /** Its index in {@link ConnectionPool#listEndpoints}. */
  int index = UNLISTED;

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
  private @Nullable ConnectionFailure lastFailure;
  private boolean isDown;
  boolean isRemoved;
  @Nullable Endpoint largeValueEndpoint;
  long lastProbeNanos;
  private long laggingRevision;
  private long laggingSinceNanos;

  Endpoint(String address, boolean isForLargeValues, ConnectionPool pool, long nowNanos) {
    this.isForLargeValues = isForLargeValues;
    this.address = address;
    this.pool = pool;
    maintainer = new ConnectionMaintainer(this, pool, nowNanos);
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
      maintainer.hasCarriedLookups |= frame.getLane() != Lane.LARGE_VALUE;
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
    maintainer.lastUseNanos = nowNanos;
    if (connection == null) {
      pool.markActive(this);
      pool.budget.chargeAttempt(isKnownDead());
      maintainer.connectStartNanos = nowNanos;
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
    pool.markActive(this);
    return largeValueEndpoint.acquireConnection(nowNanos);
  }

  public boolean isEstablished() {
    return connection != null && connection.isEstablished();
  }

  /** Returns whether the server is known to be unreachable. A reply readmits it. */
  public boolean isDown() {
    return isDown;
  }

  /** Returns whether the routing or its group's silence says that an attempt would fail. */
  boolean isKnownDead() {
    return state == ServerState.UNAVAILABLE || group.isDown();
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
      if (isDown && maintainer.needsPreconnection() && !isStandby) {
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
    maintainer.resetBackoff();
  }

  void markDown(ConnectionFailure failure) {
    pool.markActive(this);
    isDown = true;
    lastFailure = failure;
  }

  /** Marks the server as down, and moves the lookups that it has as datagrams. */
  void recordDatagramFailure(ConnectionFailure failure, long nowNanos) {
    markDown(failure);
    if (link != null) {
      link.endLookups(nowNanos);
    }
  }

  void recordGroupFailure(long nowNanos) {
    group.recordFailure(this, pool.random, nowNanos);
  }

  boolean issuesTickets() {
    return connection != null && connection.issuesTickets();
  }

  /** Records a reply on an established connection, or a datagram. */
  public void recordReply(long nowNanos) {
    isDown = false;
    lastFailure = null;
    group.recordReply(nowNanos);
  }

  public void recordHandshake(long nowNanos) {
    recordReply(nowNanos);
    maintainer.resetBackoff();
    if (link != null) {
      link.recordHandshake();
    }
    pool.recordHandshake(nowNanos - maintainer.connectStartNanos, nowNanos);
  }

  public void recordClose(ConnectionFailure failure, boolean wasEstablished, long nowNanos) {
    connection = null;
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
    maintainer.recordClose();
  }

  /** Returns whether a handshake is in progress with a server that is not known to be down. */
  boolean isConnecting() {
    return connection != null && !connection.isEstablished() && !isDown;
  }

  @Nullable DatagramLink findUsableLink() {
    return link != null && link.isUsable() ? link : null;
  }

  /** Returns whether datagrams serve it, and it has nothing that needs a periodic check. */
  boolean isIdle(long nowNanos) {
    DatagramLink usable = findUsableLink();
    return usable != null
        && !usable.isGoingAway
        && usable.scope.getReplyWaitNanos(nowNanos + 1) == 0
        && !isDown
        && maintainer.isIdle();
  }

  /** Returns whether lookups regularly need its connection. */
  boolean isInMesh() {
    return pool.hasTableOfLongValues || !usesDatagrams();
  }

  private void writePing(long nowNanos) {
    DatagramLink usable = findUsableLink();
    if (usable != null) {
      usable.writePing();
    } else {
      acquireConnection(nowNanos).writePing(nowNanos);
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
}
