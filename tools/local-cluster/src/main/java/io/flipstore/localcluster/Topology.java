package io.flipstore.localcluster;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.runtime.LoopbackPorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a local cluster and their ports. The blob service has the base port. Servers,
 * coordinators, gateways and nodes added later follow from {@code basePort + 10}.
 */
record Topology(int basePort, List<LocalNode> nodes) {
  static final Topology EMPTY = new Topology(7400, List.of());

  private static final int FIRST_NODE_PORT_OFFSET = 10;
  private static final int MAX_BOOTSTRAP_SERVERS_PER_ZONE = 4;

  /**
   * Returns the result of applying the node counts of {@code options}. Servers are never removed.
   */
  Topology withOptions(LocalClusterOptions options) {
    boolean isNew = nodes.isEmpty();
    int zoneCount = selectFixedCount("zones", options.zoneCount, getZones().size());
    int coordinatorCount =
        selectFixedCount(
            "coordinators", options.coordinatorCount, getNodes(NodeRole.COORDINATOR).size());
    int serversPerZone =
        requireNonNullElse(options.serversPerZone, isNew ? 4 : getMinServersPerZone());
    if (serversPerZone < getMinServersPerZone()) {
      throw createMismatchError("servers per zone", getMinServersPerZone(), serversPerZone);
    }

    List<String> zones =
        IntStream.range(0, zoneCount).mapToObj(index -> Character.toString('a' + index)).toList();
    Topology result = this;
    for (String zone : zones) {
      while (result.getServers(zone).size() < serversPerZone) {
        result = result.withServer(zone);
      }
    }
    for (int index = 0; index < coordinatorCount; index++) {
      result =
          result.withNode(
              "coordinator-" + index, NodeRole.COORDINATOR, zones.get(index % zoneCount));
    }
    boolean hasGateways =
        requireNonNullElse(options.hasGateways, isNew || hasRole(NodeRole.GATEWAY));
    for (String zone : zones) {
      result =
          hasGateways
              ? result.withNode("gateway-" + zone, NodeRole.GATEWAY, zone)
              : result.withoutRole(NodeRole.GATEWAY);
    }
    return requireNonNullElse(options.hasBlobService, isNew || hasRole(NodeRole.BLOB_SERVICE))
        ? result.withNode("blob-service", NodeRole.BLOB_SERVICE, null)
        : result.withoutRole(NodeRole.BLOB_SERVICE);
  }

  /** Returns a copy whose last node is a new server in {@code zone}. */
  Topology withServer(String zone) {
    return withNode("server-" + zone + "-" + getServers(zone).size(), NodeRole.SERVER, zone);
  }

  Topology withBasePort(int port) {
    if (port + getPortCount() - 1 > LoopbackPorts.MAX_PORT) {
      throw new IllegalArgumentException(
          "Base port %d is too high: the cluster needs %d ports".formatted(port, getPortCount()));
    }
    return new Topology(
        port,
        nodes.stream()
            .map(node ->
                new LocalNode(node.id(), node.role(), node.zone(), node.port() - basePort + port))
            .toList());
  }

  int getPortCount() {
    return nodes.stream()
        .mapToInt(node -> node.getEndPort() - basePort)
        .reduce(FIRST_NODE_PORT_OFFSET, Math::max);
  }

  LocalNode getNode(String id) {
    return nodes.stream()
        .filter(node -> node.id().equals(id))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "Unknown node '"
                    + id
                    + "': expected an id from cluster.json, such as "
                    + nodes.getFirst().id()));
  }

  List<LocalNode> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  List<String> getZones() {
    return getNodes(NodeRole.SERVER).stream()
        .map(node -> Objects.requireNonNull(node.zone()))
        .distinct()
        .toList();
  }

  int getMinServersPerZone() {
    return getZones().stream().mapToInt(zone -> getServers(zone).size()).min().orElse(0);
  }

  List<String> getBootstrap() {
    return getZones().stream()
        .flatMap(zone -> getServers(zone).stream().limit(MAX_BOOTSTRAP_SERVERS_PER_ZONE))
        .map(LocalNode::getAddress)
        .toList();
  }

  private List<LocalNode> getServers(String zone) {
    return getNodes(NodeRole.SERVER).stream().filter(node -> zone.equals(node.zone())).toList();
  }

  private boolean hasRole(NodeRole role) {
    return !getNodes(role).isEmpty();
  }

  private Topology withNode(String id, NodeRole role, @Nullable String zone) {
    if (nodes.stream().anyMatch(node -> node.id().equals(id))) {
      return this;
    }
    List<LocalNode> result = new ArrayList<>(nodes);
    result.add(
        new LocalNode(
            id, role, zone, basePort + (role == NodeRole.BLOB_SERVICE ? 0 : getPortCount())));
    return new Topology(basePort, List.copyOf(result));
  }

  private Topology withoutRole(NodeRole role) {
    return new Topology(basePort, nodes.stream().filter(node -> node.role() != role).toList());
  }

  /** Selects a count that is 3 by default and cannot change once the cluster exists. */
  private int selectFixedCount(String name, @Nullable Integer requestedCount, int currentCount) {
    if (nodes.isEmpty()) {
      return requireNonNullElse(requestedCount, 3);
    }
    if (requestedCount != null && requestedCount != currentCount) {
      throw createMismatchError(name, currentCount, requestedCount);
    }
    return currentCount;
  }

  private static IllegalArgumentException createMismatchError(
      String name, int currentCount, int requestedCount) {
    return new IllegalArgumentException(
        "Cannot change the %s of an existing cluster from %d to %d. Choose another --dir"
            .formatted(name, currentCount, requestedCount));
  }
}
