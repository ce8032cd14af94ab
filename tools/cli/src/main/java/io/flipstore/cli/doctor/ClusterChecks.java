package io.flipstore.cli.doctor;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.cli.EnumNames;
import io.flipstore.cli.doctor.DatagramProbe.Outcome;
import io.flipstore.client.factory.ClientFactory;
import io.flipstore.gateway.ClientConfigurations;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;

/** Checks the bucket, coordinators and servers that a configuration names. */
final class ClusterChecks {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_LISTED_NAMES = 3;

  private ClusterChecks() {}

  static void checkBucket(Configuration configuration, Findings findings) throws IOException {
    BlobStoreSettings settings =
        configuration.getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
    List<String> problems = new ArrayList<>();
    for (BlobStoreSettings endpoint : settings.splitByEndpoint()) {
      findEndpointProblem(endpoint).ifPresent(problem -> problems.add(endpoint + " " + problem));
    }
    problems.forEach(findings::addError);
    if (problems.isEmpty()) {
      findings.addOk(settings + ": put, conditional put, range read and list work");
    }
  }

  private static Optional<String> findEndpointProblem(BlobStoreSettings settings)
      throws IOException {
    String key = "doctor/" + UUID.randomUUID();
    try (BlobStore store = BlobStore.open(settings)) {
      store.put(key, new byte[] {1, 2, 3});
      try (InputStream range = store.openRange(key, 1, 1, TIMEOUT)) {
        if (!Arrays.equals(range.readAllBytes(), new byte[] {2})) {
          return Optional.of("returned the wrong bytes for a range request");
        }
        if (store.list(key).isEmpty()) {
          return Optional.of("does not list an object right after it was written");
        }
        return store.putIfAbsent(key, new byte[] {4})
            ? Optional.of("ignores If-None-Match, which publishing depends on")
            : Optional.empty();
      } finally {
        store.delete(key);
      }
    }
  }

  static void checkCoordinators(Configuration configuration, Findings findings) {
    CoordinatorClient client = CoordinatorClient.create(configuration, TIMEOUT);
    boolean hasLeader = false;
    for (CoordinatorStatus coordinator : client.getCoordinators()) {
      hasLeader |= coordinator.role() == CoordinatorRole.LEADER;
      String state =
          "%s (%s) is %s"
              .formatted(
                  coordinator.id(),
                  coordinator.address(),
                  EnumNames.formatName(coordinator.role()));
      if (coordinator.process().certificateProblem() != null) {
        findings.addWarning(coordinator.id() + ": " + coordinator.process().certificateProblem());
      }
      switch (coordinator.role()) {
        case LEADER, FOLLOWER -> findings.addOk(state);
        default ->
            findings.addWarning(
                coordinator.reason() == null ? state : state + ": " + coordinator.reason());
      }
    }
    if (hasLeader) {
      findings.runCheck("servers", _ -> checkServers(configuration, client.getStatus(), findings));
    } else {
      findings.addError("No leader was reached");
    }
  }

  static void checkBootstrap(Configuration configuration, Findings findings) {
    List<String> addresses = configuration.getBootstrap();
    List<String> unreachable =
        addresses.stream()
            .gather(
                Gatherers.mapConcurrent(
                    64, address -> Optional.of(address).filter(ClusterChecks::isUnreachable)))
            .flatMap(Optional::stream)
            .toList();
    if (unreachable.isEmpty()) {
      findings.addOk("All " + addresses.size() + " addresses accept connections");
    } else if (unreachable.size() < addresses.size()) {
      findings.addWarning("Cannot connect to " + formatNames(unreachable));
    } else {
      findings.addError("Cannot connect to any of " + formatNames(unreachable));
    }
  }

  static void checkDatagrams(Configuration configuration, Findings findings) {
    Map<Outcome, List<String>> addressesByOutcome = new TreeMap<>();
    configuration.getBootstrap().stream()
        .gather(
            Gatherers.mapConcurrent(
                64,
                address ->
                    Map.entry(DatagramProbe.probeServer(configuration, address, TIMEOUT), address)))
        .forEach(result ->
            addressesByOutcome
                .computeIfAbsent(result.getKey(), _ -> new ArrayList<>())
                .add(result.getValue()));
    addressesByOutcome.forEach((outcome, addresses) -> {
      String names = formatNames(addresses);
      switch (outcome) {
        case ANSWERED -> findings.addOk("Datagrams are answered by " + names);
        case UNANSWERED ->
            findings.addWarning(
                "No datagram was answered by "
                    + names
                    + ", so lookups use TCP. Check lookup.datagrams, and that firewalls allow UDP on the lookup port");
        case NO_TICKET ->
            findings.addWarning(
                "No ticket was issued by "
                    + names
                    + ", so lookups use TCP. Servers and the leader must be newer than release 0.4.0");
        case NO_CONNECTION -> {}
      }
    });
  }

  /** Connects as an application does, which tests the servers' certificates and the token. */
  static void checkLookupAccess(Configuration configuration, Findings findings) {
    try (var _ =
        ClientFactory.connect(
            ClientConfigurations.createSettings(
                configuration.withOverrides(List.of("client.warm_up=false")), null))) {
      findings.addOk("A server accepted the connection and sent its routing");
    }
  }

  private static void checkServers(
      Configuration configuration, ClusterStatus status, Findings findings) {
    String expectedId =
        configuration.findValue("cluster_id", String.class).orElse(status.clusterId());
    if (!expectedId.equals(status.clusterId())) {
      findings.addError(
          "cluster_id is " + expectedId + ", but the coordinators belong to " + status.clusterId());
    }
    if (status.bucketProblem() != null) {
      findings.addError("The leader cannot use the bucket: " + status.bucketProblem());
    }
    Map<String, List<String>> serversByProblem = new TreeMap<>();
    for (ServerStatus server : status.servers()) {
      List<String> problems = new ArrayList<>(server.fallbacks());
      problems.addAll(server.problems());
      if (server.health() != ServerHealth.SERVING) {
        problems.add(EnumNames.formatName(server.health()));
      }
      problems.forEach(problem ->
          serversByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(server.id()));
    }
    serversByProblem.forEach(
        (problem, ids) -> findings.addWarning(formatNames(ids) + ": " + problem));
    if (status.servers().stream().anyMatch(server -> server.process().isCertificateExpired())) {
      findings.addError(
          "Clients refuse servers whose certificate has expired. Renew it with 'flipstore add-host'");
    }
    if (status.servers().isEmpty()) {
      findings.addWarning("No server has joined");
    } else if (serversByProblem.isEmpty()) {
      findings.addOk(
          "All "
              + status.servers().size()
              + " are serving, with no fallback from io_uring or direct I/O");
    }
  }

  private static boolean isUnreachable(String address) {
    try (Socket socket = new Socket()) {
      socket.connect(Addresses.resolveAddress(address), (int) TIMEOUT.toMillis());
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  private static String formatNames(List<String> names) {
    int omittedCount = names.size() - MAX_LISTED_NAMES;
    return omittedCount <= 0
        ? String.join(", ", names)
        : String.join(", ", names.subList(0, MAX_LISTED_NAMES)) + " and " + omittedCount + " more";
  }
}
