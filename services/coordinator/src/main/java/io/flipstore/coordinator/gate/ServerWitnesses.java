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
import java.util.HashSet;
import java.util.List;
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
   * @param answeredAddresses those of the {@code serverCount} available servers that answered
   */
  record Responses(Routing routing, Set<String> answeredAddresses, int serverCount) {
    /** Returns whether the answers include every acknowledged and every delivered version. */
    boolean hasMajority() {
      return !hasMissingServers()
          || (answeredAddresses.size() * 2 > serverCount
              && (routing.revision() == 0
                  || ServerQuorum.isQuorum(
                      routing, server -> answeredAddresses.contains(server.httpAddress()))));
    }

    boolean hasMissingServers() {
      return answeredAddresses.size() < serverCount;
    }

    String describeAnswers() {
      return "only %d of %d servers answer, expected most servers, and most of those in most zones"
          .formatted(answeredAddresses.size(), serverCount);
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
    Set<String> answered = new HashSet<>();
    Set<String> pending = new HashSet<>(bootstrapAddresses);
    pending.addAll(disk.serverAddresses());
    while (!pending.isEmpty()) {
      pending.stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENT_REQUESTS,
                  address -> Optional.of(address).filter(_ -> fetchRouting(address, reader))))
          .forEach(address -> address.ifPresent(answered::add));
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
    answered.retainAll(Set.copyOf(expected));
    return new Responses(routing, answered, expected.size());
  }

  private boolean fetchRouting(String address, WitnessReader reader) {
    try {
      reader.readServer(address, REQUEST_TIMEOUT);
      return true;
    } catch (IOException | HttpException | ProtocolException e) {
      return false;
    }
  }
}
