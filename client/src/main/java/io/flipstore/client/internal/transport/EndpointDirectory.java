package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.transport.FallbackGroups.Rank;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives one endpoint per bootstrap address and per server from the routing. Confined to one event
 * loop.
 *
 * <p>The <i>topology</i> is the servers' ids, addresses, zones, groups and transports. It changes
 * rarely, and is then rebuilt as a whole. States change with every fault, while the loop has least
 * time, so only the affected endpoints are updated.
 */
final class EndpointDirectory {
  /** Up to this cluster size, a client connects to every server at its start. */
  static final int MAX_FULL_MESH_SERVERS = 32;

  private record GroupKey(String zone, int number) {}

  private final ConnectionPool pool;
  private final long fallbackSeed;
  private final Map<GroupKey, GroupHealth> groups = new HashMap<>();
  private final Map<String, String> addressesByServerId = new HashMap<>();
  private final Set<String> addressesOfAvailableServers = new HashSet<>();

  /** The states of the servers with such an address decide which of them gets its endpoint. */
  private final Set<String> sharedAddresses = new HashSet<>();

  private List<ServerInfo> servers = List.of();
  private Map<String, Endpoint> endpointsByAddress = new HashMap<>();
  private List<Endpoint> endpoints = List.of();
  private @Nullable Endpoint[] endpointsByNumber = new Endpoint[0];

  EndpointDirectory(ConnectionPool pool, long fallbackSeed) {
    this.pool = pool;
    this.fallbackSeed = fallbackSeed;
  }

  @Nullable Endpoint findEndpoint(int serverNumber) {
    return serverNumber < endpointsByNumber.length ? endpointsByNumber[serverNumber] : null;
  }

  /** Returns an immutable list, in which each endpoint has its {@link Endpoint#index}. */
  List<Endpoint> getEndpoints() {
    return endpoints;
  }

  Collection<GroupHealth> getGroups() {
    return groups.values();
  }

  int getServerCount() {
    return servers.size();
  }

  boolean isSmallCluster() {
    return servers.size() <= MAX_FULL_MESH_SERVERS;
  }

  /** Returns whether the routing expects another server than {@code serverId} at the address. */
  boolean isUnexpectedServer(String address, String serverId) {
    return !serverId.isEmpty()
        && addressesOfAvailableServers.contains(address)
        && !address.equals(addressesByServerId.get(serverId));
  }

  /** Returns whether the topology has changed. */
  boolean applyRouting(Routing routing, long nowNanos) {
    List<ServerInfo> previousServers = servers;
    servers = List.copyOf(routing.servers().values());
    List<ServerInfo> changedServers =
        endpoints.isEmpty() ? null : findStateChanges(previousServers);
    if (changedServers == null) {
      rebuildEndpoints(routing.clusterId(), nowNanos);
    } else {
      changedServers.forEach(server -> applyState(server, nowNanos));
    }
    groups.forEach(
        (key, group) -> group.hasTransferTurn = routing.hasTransferTurn(key.zone, key.number));
    return changedServers == null;
  }

  /** Returns the servers whose states may have changed, or null if the topology has. */
  @SuppressWarnings("ReferenceEquality") // Revisions share the servers that did not change.
  private @Nullable List<ServerInfo> findStateChanges(List<ServerInfo> previousServers) {
    if (previousServers.size() != servers.size()) {
      return null;
    }
    List<ServerInfo> changedServers = new ArrayList<>();
    for (int index = 0; index < servers.size(); index++) {
      ServerInfo previous = previousServers.get(index);
      ServerInfo server = servers.get(index);
      if (previous != server && !previous.equals(server)) {
        if (!previous.withState(server.state()).equals(server)
            || sharedAddresses.contains(server.lookupAddress())) {
          return null;
        }
        changedServers.add(server);
      }
    }
    return changedServers;
  }

  private void applyState(ServerInfo server, long nowNanos) {
    if (server.state() == ServerState.UNAVAILABLE) {
      addressesOfAvailableServers.remove(server.lookupAddress());
    } else {
      addressesOfAvailableServers.add(server.lookupAddress());
    }
    Objects.requireNonNull(endpointsByNumber[server.number()]).applyState(server.state(), nowNanos);
  }

  private void rebuildEndpoints(String clusterId, long nowNanos) {
    indexAddresses();
    groups.values().forEach(group -> group.endpoints.clear());
    Map<Endpoint, ServerInfo> datagramServers = new HashMap<>();
    Map<String, Endpoint> unclaimed = endpointsByAddress;
    endpointsByAddress = new HashMap<>();
    for (String address : pool.settings.bootstrap()) {
      claimEndpoint(address, unclaimed, nowNanos).isPreconnected = false;
    }
    endpointsByNumber =
        new Endpoint[servers.stream().mapToInt(ServerInfo::number).max().orElse(-1) + 1];
    String zone = pool.settings.zone();
    List<ServerInfo> crossZoneServers =
        servers.stream().filter(server -> !server.zone().equals(zone)).toList();
    boolean isFullMesh = isSmallCluster() || crossZoneServers.size() == servers.size();
    FallbackGroups fallbackGroups = new FallbackGroups(crossZoneServers, fallbackSeed);
    for (ServerInfo server : servers) {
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
          groups.computeIfAbsent(
              new GroupKey(server.zone(), server.group()), unused -> new GroupHealth());
      endpoint.group.endpoints.add(endpoint);
      if (pool.settings.transport() != ClientTransport.TCP
          && server.fields().getValue(ServerInfo.ACCEPTS_DATAGRAMS)) {
        datagramServers.put(endpoint, server);
      }
      endpoint.isPreconnected =
          pool.settings.isWarmUpEnabled() && endpoint.meshRank == Rank.PRIMARY;
      endpoint.isStandby = !isFullMesh && endpoint.isCrossZone;
    }
    groups.values().removeIf(group -> group.endpoints.isEmpty());

    List<Endpoint> rotated = new ArrayList<>(endpointsByAddress.values());
    // Clients that start together must not connect to the servers in the same order.
    Collections.rotate(rotated, Math.floorMod(fallbackSeed, rotated.size()));
    endpoints = List.copyOf(rotated);
    for (int index = 0; index < endpoints.size(); index++) {
      Endpoint endpoint = endpoints.get(index);
      endpoint.index = index;
      endpoint.applyDatagramServer(datagramServers.get(endpoint), clusterId, nowNanos);
    }
    for (Endpoint endpoint : unclaimed.values()) {
      endpoint.index = Endpoint.UNLISTED;
      // Closing retries lookups, which must not happen in the middle of a routing change.
      pool.eventLoop.execute(endpoint::close);
    }
  }

  private void indexAddresses() {
    addressesByServerId.clear();
    addressesOfAvailableServers.clear();
    sharedAddresses.clear();
    Set<String> addresses = new HashSet<>();
    for (ServerInfo server : servers) {
      addressesByServerId.put(server.id(), server.lookupAddress());
      if (!addresses.add(server.lookupAddress())) {
        sharedAddresses.add(server.lookupAddress());
      }
      if (server.state() != ServerState.UNAVAILABLE) {
        addressesOfAvailableServers.add(server.lookupAddress());
      }
    }
  }

  private Endpoint claimEndpoint(String address, Map<String, Endpoint> unclaimed, long nowNanos) {
    return endpointsByAddress.computeIfAbsent(
        address,
        unused -> {
          Endpoint existing = unclaimed.remove(address);
          return existing != null
              ? existing
              : new Endpoint(address, /* isForLargeValues= */ false, pool, nowNanos);
        });
  }
}
