package io.flipstore.coordinator.gate;

import io.flipstore.adminapi.witness.WitnessReader;
import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** Finds the servers and asks each for the newest routing that it has seen. Thread-safe. */
final class ServerWitnesses {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_CONCURRENT_REQUESTS = 32;

  /**
   * The answers of one round.
   *
   * @param routing the newest routing that any server reported
   * @param answeredIds those of the {@code serverCount} available servers that answered. An address
   *     would also stand for a dead server that had it before
   */
  record Responses(Routing routing, Set<String> answeredIds, int serverCount) {
    /** Returns whether the answers include every acknowledged and every delivered version. */
    boolean hasMajority() {
      return !hasMissingServers()
          || (answeredIds.size() * 2 > serverCount
              && (routing.revision() == 0
                  || ServerQuorum.isQuorum(routing, server -> answeredIds.contains(server.id()))));
    }

    boolean hasMissingServers() {
      return answeredIds.size() < serverCount;
    }

    String describeAnswers() {
      return "only %d of %d servers answer, expected most servers, and most of those in most zones"
          .formatted(answeredIds.size(), serverCount);
    }
  }

  private final ServiceClient client;
  private final String clusterId;
  private final List<String> bootstrapAddresses;

  ServerWitnesses(Configuration configuration) {
    client = new ServiceClient(configuration);
    clusterId = configuration.getClusterId();
    bootstrapAddresses =
        configuration.getNames().contains("bootstrap")
            ? configuration.getBootstrap().stream().map(Addresses::getNextPortAddress).toList()
            : List.of();
  }

  /** Asks the bootstrap servers, those in {@code disk}, and those in the routing that they hold. */
  Responses queryServers(DiskSummary disk) {
    WitnessReader reader = new WitnessReader(client, clusterId);
    RoutingLog log = reader.getLog();
    Set<String> asked = new HashSet<>();
    Map<String, String> idsByAddress = new HashMap<>();
    Set<String> pending = new HashSet<>(bootstrapAddresses);
    pending.addAll(disk.serverAddresses());
    while (!pending.isEmpty()) {
      pending.stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_REQUESTS,
                  address -> fetchRouting(address, reader).map(id -> Map.entry(address, id))))
          .flatMap(Optional::stream)
          .forEach(answer -> idsByAddress.put(answer.getKey(), answer.getValue()));
      asked.addAll(pending);
      log.getRouting().servers().values().forEach(server -> pending.add(server.httpAddress()));
      pending.removeAll(asked);
    }
    Routing routing = log.getRouting();
    List<String> expected =
        routing.revision() <= disk.revision()
            ? disk.serverAddresses()
            : routing.servers().values().stream()
                .filter(server -> server.state() != ServerState.UNAVAILABLE)
                .map(ServerInfo::httpAddress)
                .toList();
    idsByAddress.keySet().retainAll(Set.copyOf(expected));
    return new Responses(routing, Set.copyOf(idsByAddress.values()), expected.size());
  }

  /** Returns the id of the server that answered at {@code address}. */
  private Optional<String> fetchRouting(String address, WitnessReader reader) {
    try {
      return Optional.of(reader.readServer(address, REQUEST_TIMEOUT).serverId());
    } catch (IOException | HttpException | ProtocolException e) {
      return Optional.empty();
    }
  }
}
