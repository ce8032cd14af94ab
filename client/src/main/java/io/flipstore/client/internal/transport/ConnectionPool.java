package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The endpoints of one event loop: one per bootstrap address and per server in the routing. */
public final class ConnectionPool {
  /** Up to this cluster size, a client connects to every server at its start. */
  private static final int MAX_FULL_MESH_SERVERS = 32;

  /** Applies to larger clusters. */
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
   * In a larger cluster, pings of idle connections could outnumber lookups, so only TCP keep-alive
   * probes them.
   */
  boolean isSmallCluster;

  final TransportSelector selector;

  /** Whether connections carry many lookups even to servers that have datagrams. */
  public boolean hasTableOfLongValues;

  // As of the last maintenance.
  boolean hasEstablishedConnection;
  public int datagramServerCount;
  public int fallbackServerCount;

  private final long fallbackSeed;
  private final Map<String, GroupHealth> groupsByName = new HashMap<>();
  private Map<Integer, ServerInfo> servers = Map.of();

  // They limit reconnects and the pings of silent servers. They are separate, so that a zone that
  // is
  // known to be dead delays no other server's return.
  private final ReconnectLimiter availableServerLimiter;
  private final ReconnectLimiter unavailableServerLimiter;

  private final ArrayDeque<Connection> unflushedConnections = new ArrayDeque<>();
  private Map<String, Endpoint> endpointsByAddress = new HashMap<>();
  private final Map<String, String> addressesByServerId = new HashMap<>();
  private Set<String> addressesOfAvailableServers = Set.of();
  private List<Endpoint> endpoints = List.of();
  private @Nullable Endpoint[] endpointsByNumber = new Endpoint[0];
  private long lastInputNanos;
  private long spareConnectionNanos;
  private int handshakeLimit;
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
      long nowNanos) {
    this.state = state;
    settings = state.settings;
    unresponsiveNanos = Math.max(MIN_UNRESPONSIVE_NANOS, settings.timeout().toNanos() * 9 / 20);
    replyTimeoutNanos = Math.max(MIN_REPLY_TIMEOUT_NANOS, settings.timeout().toNanos());
    this.eventLoop = eventLoop;
    this.listener = listener;
    this.connectionFactory = connectionFactory;
    this.random = random;
    spareConnectionNanos = nowNanos;
    fallbackSeed = random.nextLong();
    availableServerLimiter = new ReconnectLimiter(eventLoop, () -> listener.onReadComplete());
    unavailableServerLimiter = new ReconnectLimiter(eventLoop, () -> listener.onReadComplete());
    selector = new TransportSelector(this, network, nowNanos);
  }

  public @Nullable Endpoint findEndpoint(int serverNumber) {
    return serverNumber < endpointsByNumber.length ? endpointsByNumber[serverNumber] : null;
  }

  /** Returns a mutable copy. */
  public List<Endpoint> listEndpoints() {
    return new ArrayList<>(endpoints);
  }

  /**
   * Opens the first connections of the mesh, if the choice of a transport has made it necessary.
   */
  void startMesh(long nowNanos) {
    preconnectEndpoints(/* isStandby= */ false, handshakeLimit, nowNanos);
  }

  /** Adds, updates and removes endpoints to match {@code routing}. */
  public void applyRouting(Routing routing, long nowNanos) {
    if (endpoints.isEmpty() || !servers.equals(routing.servers())) {
      servers = routing.servers();
      applyServers(routing, nowNanos);
    }
    for (ServerInfo server : servers.values()) {
      Endpoint endpoint = findEndpoint(server.number());
      if (endpoint != null) {
        endpoint.hasTransferTurn = routing.hasTransferTurn(server);
      }
    }
  }

  private void applyServers(Routing routing, long nowNanos) {
    groupsByName.values().forEach(group -> group.endpoints.clear());
    Map<Endpoint, ServerInfo> datagramServers = new HashMap<>();
    Map<String, Endpoint> unclaimed = endpointsByAddress;
    endpointsByAddress = new HashMap<>();
    for (String address : state.settings.bootstrap()) {
      claimEndpoint(address, unclaimed, nowNanos).isPreconnected = false;
    }
    int highestNumber = routing.servers().keySet().stream().reduce(-1, Math::max);
    endpointsByNumber = new Endpoint[highestNumber + 1];
    String zone = state.settings.zone();
    isSmallCluster = routing.servers().size() <= MAX_FULL_MESH_SERVERS;
    boolean isFullMesh =
        isSmallCluster
            || routing.servers().values().stream().noneMatch(server -> server.zone().equals(zone));
    handshakeLimit = isSmallCluster ? MAX_FULL_MESH_SERVERS : MAX_CONCURRENT_HANDSHAKES;
    FallbackGroups fallbackGroups =
        new FallbackGroups(
            routing.servers().values().stream()
                .filter(server -> !server.zone().equals(zone))
                .toList(),
            fallbackSeed);
    addressesOfAvailableServers =
        routing.servers().values().stream()
            .filter(server -> server.state() != ServerState.UNAVAILABLE)
            .map(ServerInfo::lookupAddress)
            .collect(Collectors.toSet());
    addressesByServerId.clear();
    for (ServerInfo server : routing.servers().values()) {
      addressesByServerId.put(server.id(), server.lookupAddress());
      if (server.state() == ServerState.UNAVAILABLE
          && addressesOfAvailableServers.contains(server.lookupAddress())) {
        continue; // Another server has taken over its address.
      }
      Endpoint endpoint = claimEndpoint(server.lookupAddress(), unclaimed, nowNanos);
      endpointsByNumber[server.number()] = endpoint;
      endpoint.applyState(server.state(), nowNanos);
      endpoint.routedServerId = server.id();
      endpoint.zone = server.zone();
      endpoint.isCrossZone = zone != null && !zone.equals(server.zone());
      endpoint.meshRank =
          isFullMesh || !endpoint.isCrossZone ? Rank.PRIMARY : fallbackGroups.getRank(server);
      endpoint.group =
          groupsByName.computeIfAbsent(
              server.zone() + "/" + server.group(), unused -> new GroupHealth());
      endpoint.group.endpoints.add(endpoint);
      if (settings.transport() != ClientTransport.TCP
          && server.fields().getValue(ServerInfo.ACCEPTS_DATAGRAMS)) {
        datagramServers.put(endpoint, server);
      }
      endpoint.isPreconnected =
          state.settings.isWarmUpEnabled() && endpoint.meshRank == Rank.PRIMARY;
      endpoint.isStandby = !isFullMesh && endpoint.isCrossZone;
    }
    endpoints = new ArrayList<>(endpointsByAddress.values());
    // Clients that start together must not connect to the servers in the same order.
    Collections.rotate(endpoints, Math.floorMod(fallbackSeed, endpoints.size()));
    groupsByName.values().removeIf(group -> group.endpoints.isEmpty());
    for (Endpoint endpoint : endpoints) {
      endpoint.applyDatagramServer(datagramServers.get(endpoint), routing.clusterId(), nowNanos);
    }
    selector.setLinks(
        endpoints.stream().map(endpoint -> endpoint.link).filter(Objects::nonNull).toList(),
        nowNanos);
    preconnectEndpoints(/* isStandby= */ false, handshakeLimit, nowNanos);
    // Closing retries lookups, which must not happen in the middle of a routing change.
    unclaimed.values().forEach(endpoint -> eventLoop.execute(endpoint::close));
  }

  /** Returns whether the routing expects another server than {@code serverId} at the address. */
  boolean isUnexpectedServer(String address, String serverId) {
    return !serverId.isEmpty()
        && addressesOfAvailableServers.contains(address)
        && !address.equals(addressesByServerId.get(serverId));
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
    return endpoints.stream().filter(Endpoint::isEstablished).toList();
  }

  ReconnectLimiter getReconnectLimiter(Endpoint endpoint) {
    return endpoint.state == ServerState.UNAVAILABLE || endpoint.group.isDown()
        ? unavailableServerLimiter
        : availableServerLimiter;
  }

  void recordHandshake(long durationNanos, long nowNanos) {
    lastHandshakeNanos = nowNanos;
    handshakeDurationNanos = Math.min(durationNanos, MIN_REPLY_TIMEOUT_NANOS);
    preconnectEndpoints(/* isStandby= */ false, handshakeLimit, nowNanos);
    recordRecovery();
    selector.recordHandshake(nowNanos);
  }

  /** Records that a reconnect or a ping has reached its server. */
  void recordRecovery() {
    availableServerLimiter.recordHandshake();
    unavailableServerLimiter.recordHandshake();
  }

  /** Returns whether {@code endpoint} has a connection, or one more is within the limit. */
  public boolean isWithinConnectionLimit(Endpoint endpoint) {
    return endpoint.getFallbackRank() != Rank.LAST_RESORT
        || endpoint.getConnection() != null
        || endpoints.stream()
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
            endpoints.stream()
                .filter(endpoint -> endpoint.maintainer.hasPendingConnection())
                .count();
    selector.maintainTransport(nowNanos);
    groupsByName.values().forEach(group -> group.pingIfDown(random, nowNanos));
    datagramServerCount = (int) selector.getLinks().stream().filter(DatagramLink::isUsable).count();
    fallbackServerCount =
        selector.isDeciding() ? 0 : selector.getLinks().size() - datagramServerCount;
    for (Endpoint endpoint : endpoints) {
      endpoint.maintainer.maintainConnection(nowNanos);
      establishedCount += endpoint.isEstablished() ? 1 : 0;
    }
    hasEstablishedConnection = establishedCount > 0;
    preconnectEndpoints(/* isStandby= */ false, handshakeLimit, nowNanos);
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
    return endpoints.stream()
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
    return datagramServerCount == servers.size()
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

  private Endpoint claimEndpoint(String address, Map<String, Endpoint> unclaimed, long nowNanos) {
    return endpointsByAddress.computeIfAbsent(
        address,
        unused -> {
          Endpoint existing = unclaimed.remove(address);
          return existing != null
              ? existing
              : new Endpoint(address, /* isForLargeValues= */ false, this, nowNanos);
        });
  }
}
