package io.flipstore.gateway;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves some servers' addresses once none of those in {@code bootstrap} is in rotation, so that a
 * sidecar can restart after they were replaced. The file is only a hint. Thread-safe.
 */
final class KnownServers {
  static final String FILE_NAME = "known-servers.json";

  private static final Logger LOG = LoggerFactory.getLogger(KnownServers.class);
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_ADDRESS_COUNT = 12;

  /** {@code addresses} apply only while {@code bootstrap} is configured, in any order. */
  record Document(int formatVersion, List<String> bootstrap, List<String> addresses) {
    Document {
      bootstrap = List.copyOf(bootstrap);
      addresses = List.copyOf(addresses);
    }
  }

  private final Path file;
  private final List<String> configuredAddresses;
  private final Executor writer;
  private volatile List<String> addresses = List.of();

  /** {@code writer} runs the file writes, so that no routing update waits for the disk. */
  KnownServers(Path directory, List<String> configuredAddresses, Executor writer) {
    file = directory.resolve(FILE_NAME);
    this.configuredAddresses = configuredAddresses;
    this.writer = writer;
    try {
      if (Files.exists(file)) {
        Document document = Json.parse(Files.readAllBytes(file), Document.class);
        addresses =
            Set.copyOf(document.bootstrap()).equals(Set.copyOf(configuredAddresses))
                ? document.addresses()
                : List.of();
      }
    } catch (IOException e) {
      LOG.warn("Ignoring {}: {}", file, Errors.describe(e));
    }
  }

  /** Returns the configured addresses, followed by the saved ones. */
  List<String> getBootstrap() {
    return Stream.concat(configuredAddresses.stream(), addresses.stream()).distinct().toList();
  }

  void recordRouting(Routing routing) {
    List<String> serving =
        routing.servers().values().stream()
            .filter(server -> server.state() == ServerState.SERVING)
            .map(ServerInfo::lookupAddress)
            .toList();
    List<String> next =
        Collections.disjoint(serving, configuredAddresses) ? selectAddresses(routing) : List.of();
    if (!serving.isEmpty() && !next.equals(addresses)) {
      addresses = next;
      writer.execute(this::writeAddresses);
    }
  }

  /**
   * Takes from each zone in turn, and prefers its newest servers in rotation. The others are
   * included because they may only be restarting.
   */
  private static List<String> selectAddresses(Routing routing) {
    List<ServerInfo> servers = new ArrayList<>(routing.servers().values());
    servers.sort(
        Comparator.comparing((ServerInfo server) -> server.state() == ServerState.SERVING)
            .thenComparingInt(ServerInfo::number)
            .reversed());
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<ServerInfo, Integer> ranksInZone = new HashMap<>();
    servers.forEach(
        server -> ranksInZone.put(server, countsByZone.merge(server.zone(), 1, Integer::sum)));
    return servers.stream()
        .sorted(Comparator.comparingInt(server -> ranksInZone.getOrDefault(server, 0)))
        .limit(MAX_ADDRESS_COUNT)
        .map(ServerInfo::lookupAddress)
        .toList();
  }

  private synchronized void writeAddresses() {
    try {
      AtomicFiles.write(
          file, Json.toBytes(new Document(FORMAT_VERSION, configuredAddresses, addresses)));
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, Errors.describe(e));
    }
  }
}
