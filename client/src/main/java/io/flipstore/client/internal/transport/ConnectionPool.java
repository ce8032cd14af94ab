package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.routing.Routing;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints of one event loop, and the limits on their connections.
 *
 * <p>Most endpoints of a large cluster are {@linkplain Endpoint#isIdle idle}. Periodic work visits
 * only the <i>active</i> ones, which include all others: every event that can end an endpoint's
 * idleness calls {@link #markActive}.
 */
public final class ConnectionPool {
  /** Applies unless the cluster is small. */
  private static final int MAX_CONCURRENT_HANDSHAKES = 4;

  /**
   * A standby connection waits this many durations of the last handshake, so that it takes only
   * spare CPU time.
   */
  private static final int STANDBY_DELAY_FACTOR = 20;

  /** The connections outside the own zone and the fallback groups that failovers may open. */
  public static final int MAX_LAST_RESORT_CONNECTIONS = 32;

  /** Silent servers get a connection only while fewer handshakes than this are in progress. */
  private static final int MAX_CHECK_HANDSHAKES = 2;

  private static final long MAX_SPARE_DELAY_NANOS = MILLISECONDS.toNanos(8000);
  private static final long MIN_UNRESPONSIVE_NANOS = MILLISECONDS.toNanos(450);

  /** Outlasts four retransmissions, so that a congested link does not cause reconnects. */
  private static final long MIN_REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(5000);

  /** A server that owes a reply and sends nothing for this long is unresponsive. */
  public final long unresponsiveNanos;

  /** After this long without a reply it is down. */
  final long replyTimeoutNanos;

  public final ClientSettings settings;
  final TransportState state;
  public final EventLoop eventLoop;
  final ConnectionListener listener;
  final Connection.Factory connectionFactory;
  public final SplittableRandom random;

  /**
   * The source of every {@code nowNanos} argument. Only scheduled tasks, which get none, read it.
   */
  final LongSupplier clock;

  final EndpointDirectory directory;
  final ConnectionBudget budget;
  final TransportSelector selector;

  /** Whether connections carry many lookups even to servers that have datagrams. */
  public boolean hasTableOfLongValues;

  // As of the last maintenance.
  boolean hasEstablishedConnection;
  public int datagramServerCount;
  public int fallbackServerCount;

  private final ArrayDeque<Connection> unflushedConnections = new ArrayDeque<>();
  private final BitSet activeIndexes = new BitSet();
  private long lastInputNanos;
  private long spareConnectionNanos;
  private int checkHandshakeCount;
  private long lastHandshakeNanos;
  private long handshakeDurationNanos;

  public ConnectionPool(
      TransportState state,
      EventLoop eventLoop,
      ConnectionListener listener,
      Connection.Factory connectionFactory,
      DatagramNetwork network,
      SplittableRandom random,
      LongSupplier clock) {
    this.state = state;
    settings = state.settings;
    unresponsiveNanos = Math.max(MIN_UNRESPONSIVE_NANOS, settings.timeout().toNanos() * 9 / 20);
    replyTimeoutNanos = Math.max(MIN_REPLY_TIMEOUT_NANOS, settings.timeout().toNanos());
    this.eventLoop = eventLoop;
    this.listener = listener;
    this.connectionFactory = connectionFactory;
    this.random = random;
    this.clock = clock;
    long nowNanos = clock.getAsLong();
    spareConnectionNanos = nowNanos;
    directory = new EndpointDirectory(this, random.nextLong());
    budget = new ConnectionBudget(eventLoop, () -> listener.onReadComplete());
    selector = new TransportSelector(this, network, nowNanos);
  }

  public @Nullable Endpoint findEndpoint(int serverNumber) {
    return directory.findEndpoint(serverNumber);
  }

  /** Returns an immutable list. */
  public List<Endpoint> listEndpoints() {
    return directory.getEndpoints();
  }

  /** Returns at least the endpoints that have a connection or owe a reply. */
  public List<Endpoint> listActiveEndpoints() {
    List<Endpoint> endpoints = listEndpoints();
    return hasTableOfLongValues
            || !selector.reachesAllGroups()
            || activeIndexes.cardinality() == endpoints.size()
        ? endpoints
        : activeIndexes.stream().mapToObj(endpoints::get).toList();
  }

  void markActive(Endpoint endpoint) {
    setActive(endpoint, true);
  }

  private void setActive(Endpoint endpoint, boolean isActive) {
    if (endpoint.index != Endpoint.UNLISTED) {
      activeIndexes.set(endpoint.index, isActive);
    }
  }

  /** Opens the next connections of the mesh, if the choice of a transport has made it necessary. */
  void extendMesh(long nowNanos) {
    preconnectEndpoints(
        /* isStandby= */ false,
        directory.isSmallCluster()
            ? EndpointDirectory.MAX_FULL_MESH_SERVERS
            : MAX_CONCURRENT_HANDSHAKES,
        nowNanos);
  }

  /** Adds, updates and removes endpoints to match {@code routing}. */
  public void applyRouting(Routing routing, long nowNanos) {
    if (directory.applyRouting(routing, nowNanos)) {
      List<Endpoint> endpoints = listEndpoints();
      activeIndexes.clear();
      activeIndexes.set(0, endpoints.size());
      selector.setLinks(
          endpoints.stream().map(endpoint -> endpoint.link).filter(Objects::nonNull).toList(),
          nowNanos);
      extendMesh(nowNanos);
    }
  }

  public void recordInput(long nowNanos) {
    lastInputNanos = nowNanos;
  }

  /** Returns whether any connection has received anything after {@code nanos}. */
  public boolean hasInputSince(long nanos) {
    return lastInputNanos - nanos > 0;
  }

  /** Accepts the reply to a ticket request that was made with {@code token}. */
  public void acceptTicket(@Nullable Ticket ticket, String token, long nowNanos) {
    selector.acceptTicket(ticket, token, nowNanos);
  }

  /** Returns whether the client does not know yet if datagrams reach the servers. */
  public boolean isSelectingTransport() {
    return selector.isDeciding();
  }

  /**
   * Returns whether a connection that no lookup needs may be opened. A zone's loss closes those of
   * all its clients at once, and their handshakes would compete with the failover of the lookups.
   */
  public boolean mayOpenSpareConnection(long nowNanos) {
    return datagramServerCount == 0 || nowNanos - spareConnectionNanos >= 0;
  }

  void recordLostConnection(long nowNanos) {
    if (mayOpenSpareConnection(nowNanos)) {
      spareConnectionNanos =
          nowNanos + random.nextLong(MAX_SPARE_DELAY_NANOS / 4, MAX_SPARE_DELAY_NANOS);
    }
  }

  /** Returns whether a connection for a {@link FallbackCheck} may start in this maintenance. */
  boolean tryReserveCheckConnection() {
    return checkHandshakeCount++ < MAX_CHECK_HANDSHAKES;
  }

  List<Endpoint> listEstablishedEndpoints() {
    return listActiveEndpoints().stream().filter(Endpoint::isEstablished).toList();
  }

  void recordHandshake(long durationNanos, long nowNanos) {
    lastHandshakeNanos = nowNanos;
    handshakeDurationNanos = Math.min(durationNanos, MIN_REPLY_TIMEOUT_NANOS);
    budget.recordSuccess();
    extendMesh(nowNanos);
    selector.recordHandshake(nowNanos);
  }

  /** Returns whether {@code endpoint} has a connection, or one more is within the limit. */
  public boolean isWithinConnectionLimit(Endpoint endpoint) {
    return endpoint.getFallbackRank() != Rank.LAST_RESORT
        || endpoint.getConnection() != null
        || listActiveEndpoints().stream()
                .filter(other ->
                    other.getFallbackRank() == Rank.LAST_RESORT && other.getConnection() != null)
                .count()
            < MAX_LAST_RESORT_CONNECTIONS;
  }

  /**
   * Makes room for one more connection if all that the client may have are open, by closing the
   * oldest attempt to reach a host that is down. The listener may be called before this returns.
   */
  void evictReconnect(long nowNanos) {
    List<Endpoint> endpoints = listEndpoints();
    int spareCount = MAX_LAST_RESORT_CONNECTIONS;
    for (Endpoint endpoint : endpoints) {
      spareCount += endpoint.getFallbackRank() == Rank.LAST_RESORT ? 0 : 1;
      spareCount -= endpoint.getConnection() == null ? 0 : 1;
    }
    if (spareCount <= 0) {
      endpoints.stream()
          .filter(Endpoint::isDown)
          .map(Endpoint::getConnection)
          .filter(connection ->
              connection != null && !connection.isEstablished() && !connection.isHostReachable())
          .max(Comparator.comparingLong(connection -> connection.getReplyWaitNanos(nowNanos)))
          .ifPresent(connection -> connection.close("too many connections"));
    }
  }

  /** Runs each endpoint's periodic checks and returns the number of established connections. */
  public int maintainConnections(long nowNanos) {
    int establishedCount = 0;
    checkHandshakeCount =
        (int)
            listActiveEndpoints().stream()
                .filter(endpoint -> endpoint.maintainer.hasPendingConnection())
                .count();
    selector.maintainTransport(nowNanos);
    directory.getGroups().forEach(group -> group.pingIfDown(random, nowNanos));
    List<DatagramLink> unusableLinks = selector.listUnusableLinks();
    datagramServerCount = selector.getLinkCount() - unusableLinks.size();
    // A server that has refused the token did so in a datagram, so UDP is not blocked.
    fallbackServerCount =
        selector.isDeciding()
            ? 0
            : (int) unusableLinks.stream().filter(link -> !link.isTicketRefused()).count();
    for (Endpoint endpoint : listActiveEndpoints()) {
      endpoint.maintainer.maintainConnection(nowNanos);
      establishedCount += endpoint.isEstablished() ? 1 : 0;
      setActive(endpoint, !endpoint.isIdle(nowNanos));
    }
    hasEstablishedConnection = establishedCount > 0;
    extendMesh(nowNanos);
    if (!hasRecentHandshake(STANDBY_DELAY_FACTOR, nowNanos)) {
      preconnectEndpoints(/* isStandby= */ true, /* maxHandshakeCount= */ 1, nowNanos);
    }
    return establishedCount;
  }

  /**
   * Opens connections ahead of use until {@code maxHandshakeCount} handshakes are in progress.
   * Thousands of clients may start together, and without a limit their handshakes would all time
   * out in the servers' queues.
   */
  private void preconnectEndpoints(boolean isStandby, int maxHandshakeCount, long nowNanos) {
    List<Endpoint> endpoints = listActiveEndpoints();
    long handshakeCount = endpoints.stream().filter(Endpoint::isConnecting).count();
    for (Endpoint endpoint : endpoints) {
      if (handshakeCount < maxHandshakeCount
          && endpoint.isStandby == isStandby
          && endpoint.maintainer.tryPreconnect(nowNanos)) {
        handshakeCount++;
      }
    }
  }

  /** Returns whether a connection that is opened ahead of use is still in its first handshake. */
  public boolean isPreconnecting() {
    return listActiveEndpoints().stream()
        .anyMatch(endpoint ->
            endpoint.isConnecting()
                && !endpoint.isStandby
                && endpoint.maintainer.needsPreconnection());
  }

  /**
   * Returns whether the last handshake ended less than {@code durationCount} of its durations ago.
   */
  public boolean hasRecentHandshake(int durationCount, long nowNanos) {
    return handshakeDurationNanos > 0
        && nowNanos - lastHandshakeNanos < durationCount * handshakeDurationNanos;
  }

  void scheduleFlush(Connection connection) {
    unflushedConnections.add(connection);
  }

  /** Returns the time until {@link #expireTimers} has work, or {@link Long#MAX_VALUE}. */
  public long getNanosToNextTimer(long nowNanos) {
    return selector.getNanosToNextTimer(nowNanos);
  }

  public void expireTimers(long nowNanos) {
    selector.expireTimers(nowNanos);
  }

  /** Closes every connection and the datagram socket, permanently. */
  public void close() {
    listEndpoints().forEach(Endpoint::close);
    selector.close();
  }

  /**
   * Returns whether short lookups use datagrams for every server, as of the last maintenance, and
   * no other frame waits to be sent.
   */
  public boolean isReadyForDatagram() {
    return datagramServerCount == directory.getServerCount()
        && !hasTableOfLongValues
        && selector.hasTicket()
        && !selector.getTransport().hasQueuedFrames();
  }

  public void flushDatagrams(long nowNanos) {
    selector.flushRequests(nowNanos);
  }

  /** Sends the frames that have been written, on both transports. */
  public void flushOutput(long nowNanos) {
    flushDatagrams(nowNanos);
    for (Connection connection; (connection = unflushedConnections.poll()) != null; ) {
      connection.flushOutput();
    }
  }
}
