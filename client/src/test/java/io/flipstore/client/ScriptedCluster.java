package io.flipstore.client;

import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.factory.ClientFactory;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.TaggedFields;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Scripted servers that each hold all of one table and form a replica group of their own. */
final class ScriptedCluster implements AfterEachCallback {
  static final String CLUSTER_ID = "test";
  static final String TABLE = "table";
  static final Duration LONG_DURATION = Duration.ofSeconds(30);

  final List<ScriptedServer> servers = new ArrayList<>();
  final Map<String, Integer> transferGroups = new HashMap<>();
  private final Map<Integer, ServerInfo> serverInfos = new HashMap<>();
  private final List<FlipstoreClient> clients = new ArrayList<>();
  private final EventLoopGroup eventLoop = Transport.NIO.createEventLoopGroup(1, "scripted");
  private final List<EventLoopGroup> gatewayEventLoops = new ArrayList<>();
  private long revision;

  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(LONG_DURATION).pollInterval(Duration.ofMillis(2)).until(condition);
  }

  /** Starts one server per element of {@code zones}, with version 1 active. */
  void startServers(String... zones) {
    for (String zone : zones) {
      int number = servers.size();
      ScriptedServer server = new ScriptedServer("server-" + number, eventLoop);
      servers.add(server);
      serverInfos.put(
          number,
          new ServerInfo(
              number,
              "server-" + number,
              zone,
              number,
              server.getAddress(),
              "",
              ServerState.SERVING));
    }
    publishVersions(1, Map.of("a", 1L));
  }

  /**
   * Creates versions 1 to {@code newestVersion}, with phases that follow {@code activeVersions}.
   */
  Routing createRouting(long newestVersion, Map<String, Long> activeVersions) {
    List<Replica> replicas =
        serverInfos.keySet().stream().map(number -> new Replica(number, true)).toList();
    List<VersionRouting> versions =
        LongStream.rangeClosed(1, newestVersion)
            .mapToObj(version ->
                new VersionRouting(
                    version,
                    new BuildId(version),
                    version,
                    getPhase(version, activeVersions),
                    Collections.nCopies(4, replicas)))
            .toList();
    TableRouting table = new TableRouting(TABLE, activeVersions, versions);
    return new Routing(CLUSTER_ID, ++revision, serverInfos, transferGroups, Map.of(TABLE, table));
  }

  void publishVersions(long newestVersion, Map<String, Long> activeVersions) {
    Routing routing = createRouting(newestVersion, activeVersions);
    servers.forEach(server -> server.publishRouting(routing));
  }

  /**
   * Publishes equal versions of {@link #TABLE} and "second", in {@code dataset} unless that is
   * empty.
   */
  void publishDataset(String dataset, long newestVersion, Map<String, Long> activeVersions) {
    List<VersionRouting> versions =
        createRouting(newestVersion, activeVersions).tables().get(TABLE).versions();
    TaggedFields fields = TaggedFields.EMPTY.withValue(TableRouting.DATASET, dataset);
    Routing routing =
        new Routing(
            CLUSTER_ID,
            revision,
            serverInfos,
            transferGroups,
            Stream.of(TABLE, "second")
                .collect(
                    Collectors.toMap(
                        name -> name,
                        name -> new TableRouting(name, activeVersions, versions, fields))));
    servers.forEach(server -> server.publishRouting(routing));
  }

  void waitForRouting(FlipstoreClient client) {
    waitUntil(() -> client.getMetrics().routingRevision() == revision);
  }

  void setLookupHandlers(Consumer<ScriptedServer.Lookup> handler) {
    servers.forEach(server -> server.lookupHandler = handler);
  }

  List<Integer> getLookupCounts() {
    return servers.stream().map(server -> server.lookupCount.get()).toList();
  }

  FlipstoreClient connectClient() {
    return connectClient(builder -> {});
  }

  /** Connects a client in zone a whose timers fire only if {@code customizer} shortens them. */
  FlipstoreClient connectClient(Consumer<FlipstoreClientBuilder> customizer) {
    FlipstoreClientBuilder builder =
        FlipstoreClient.builder()
            .bootstrap(
                servers.stream().map(ScriptedServer::getAddress).collect(Collectors.joining(",")))
            .zone("a")
            .timeout(LONG_DURATION)
            .minHedgeDelay(LONG_DURATION)
            .maxHedgeDelay(LONG_DURATION)
            .failoverDelay(LONG_DURATION);
    customizer.accept(builder);
    FlipstoreClient client = builder.build();
    clients.add(client);
    return client;
  }

  void waitForConnections(FlipstoreClient client) {
    waitUntil(() -> client.getMetrics().connectionCount() == servers.size());
  }

  @Override
  public void afterEach(ExtensionContext context) {
    clients.forEach(FlipstoreClient::close);
    gatewayEventLoops.forEach(
        group -> group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly());
    eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Starts a client in zone a as a gateway does, without waiting for its readiness. */
  EmbeddedClient startGatewayClient(boolean hasVersionFloors) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap", servers.get(0).getAddress(), "zone", "a", "client.timeout", LONG_DURATION);
    EventLoopGroup group = EmbeddedClient.TRANSPORT.createEventLoopGroup(1, "gateway");
    gatewayEventLoops.add(group);
    EmbeddedClient client =
        ClientFactory.startOnEventLoops(
            ClientSettings.parseValues(settings), List.of(group.next()), hasVersionFloors);
    clients.add(client);
    return client;
  }

  /** Takes effect with the next routing. */
  void setServerState(int number, ServerState state) {
    ServerInfo old = serverInfos.get(number);
    serverInfos.put(
        number,
        new ServerInfo(number, old.id(), old.zone(), old.group(), old.lookupAddress(), "", state));
  }

  /** Gives a routing entry another server's address. Takes effect with the next routing. */
  void shareAddress(int number, int ownerNumber) {
    ServerInfo old = serverInfos.get(number);
    String address = servers.get(ownerNumber).getAddress();
    serverInfos.put(
        number,
        new ServerInfo(number, old.id(), old.zone(), old.group(), address, "", old.state()));
  }

  private static VersionPhase getPhase(long version, Map<String, Long> activeVersions) {
    if (activeVersions.containsValue(version)) {
      return VersionPhase.ACTIVATED;
    }
    return version > Collections.max(activeVersions.values())
        ? VersionPhase.DOWNLOADING
        : VersionPhase.RETAINED;
  }
}
