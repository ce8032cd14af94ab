package io.flipstore.client.internal;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.TaggedFields;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.params.provider.Arguments;

/** A seeded discrete-event model of three zones under Poisson load. */
final class QueueingModel {
  static final String TABLE = "table";
  static final String CLUSTER_ID = "model";
  static final long MILLISECOND = 1_000_000;
  private static final int SEED_COUNT = Integer.getInteger("flipstore.test.model.seeds", 3);
  private static final long SECOND = 1000 * MILLISECOND;
  private static final List<String> ZONES = List.of("a", "b", "c");

  private static final int PARTITIONS_PER_SERVER = 16;

  /**
   * The outcome of the requests of one {@link #runLoad} call.
   *
   * @param extraShare requests to servers beyond the first, per key
   * @param pingShare pings per key
   * @param groupZeroShare the share of the requests that group 0 of any zone received
   * @param crossZoneShare the share of the keys that another zone than the client's answered
   */
  record Result(
      double errorShare,
      double extraShare,
      double pingShare,
      double groupZeroShare,
      double crossZoneShare,
      double p50Millis,
      double p90Millis,
      double p99Millis,
      double p999Millis) {}

  final SplittableRandom random;
  final ByteBuf frameBuffer = Unpooled.buffer();
  final ModelLink link = new ModelLink();
  final ServerCodec codec = new ServerCodec();
  final TicketKeys firstTicketKeys = createTicketKeys(1);
  final DatagramFaults requestFaults = new DatagramFaults();
  final DatagramFaults replyFaults = new DatagramFaults();

  /** Whether its servers accept datagrams. The clients have their default transport. */
  final boolean hasDatagrams;

  final List<ModelServer> servers = new ArrayList<>();
  final List<ModelClient> clients = new ArrayList<>();

  /** Applies to the clients that start afterwards. */
  final Map<String, Object> clientSettings = new HashMap<>();

  long nowNanos;
  long roundTripNanos = MILLISECOND / 2;
  long zoneDistanceNanos;
  long timeoutNanos = SECOND;
  long pingCount;

  /** The cost of opening a connection, in packets on {@link #link}. */
  int handshakePacketCount;

  private final ModelEventQueue events = new ModelEventQueue();
  private final Map<Integer, ServerInfo> serverInfos = new HashMap<>();
  private final TableRouting table;
  private long revision;

  QueueingModel(
      ClientTransport transport,
      int groupsPerZone,
      int serversPerGroup,
      double serverLookupsPerSecond,
      int clientsPerZone) {
    this(
        transport,
        groupsPerZone,
        serversPerGroup,
        serverLookupsPerSecond,
        clientsPerZone,
        /* seed= */ Long.getLong("flipstore.test.model.seed", 1));
  }

  QueueingModel(
      ClientTransport transport,
      int groupsPerZone,
      int serversPerGroup,
      double serverLookupsPerSecond,
      int clientsPerZone,
      long seed) {
    random = new SplittableRandom(seed);
    hasDatagrams = transport == ClientTransport.UDP;
    List<List<Replica>> partitions = new ArrayList<>();
    IntStream.range(0, serversPerGroup * PARTITIONS_PER_SERVER)
        .forEach(index -> partitions.add(new ArrayList<>()));
    for (String zone : ZONES) {
      for (int group = 0; group < groupsPerZone; group++) {
        Collections.shuffle(partitions, new Random(random.nextLong()));
        for (int index = 0; index < partitions.size(); index++) {
          partitions.get(index).add(new Replica(servers.size() + index % serversPerGroup, true));
        }
        for (int index = 0; index < serversPerGroup; index++) {
          addServer(new ModelServer(this, zone, group, serverLookupsPerSecond));
        }
      }
      IntStream.range(0, clientsPerZone).forEach(index -> clients.add(new ModelClient(this, zone)));
    }
    VersionRouting version =
        new VersionRouting(1, new BuildId(1), 1, VersionPhase.ACTIVATED, partitions);
    table = new TableRouting(TABLE, Map.of("a", 1L, "b", 1L, "c", 1L), List.of(version));
    publishRouting(Map.of());
    runUntil(SECOND);
  }

  static Stream<Arguments> combineWithSeeds(Integer... clientCounts) {
    return LongStream.rangeClosed(1, SEED_COUNT)
        .boxed()
        .flatMap(seed ->
            Stream.of(clientCounts)
                .flatMap(count ->
                    Stream.of(ClientTransport.TCP, ClientTransport.UDP)
                        .map(transport -> Arguments.of(count, seed, transport))));
  }

  /** Like {@code ExpectedToFail}, for a known issue that only some parameters have. */
  static void expectFailureIf(boolean isKnownIssue, String reason, Runnable test) {
    if (isKnownIssue) {
      assertThatThrownBy(test::run, "Expected to fail: %s", reason)
          .isInstanceOf(AssertionError.class);
      Assumptions.abort(reason);
    }
    test.run();
  }

  /** Returns keys of which the first is current. */
  static TicketKeys createTicketKeys(int... ids) {
    List<TicketKey> keys = new ArrayList<>();
    for (int id : ids) {
      keys.add(new TicketKey(id, ByteBuffer.allocate(TicketKey.SECRET_BYTES).putInt(id).array()));
    }
    return new TicketKeys(keys.get(0), keys);
  }

  long getOneWayNanos(String clientZone, ModelServer server) {
    return (roundTripNanos + (server.zone.equals(clientZone) ? 0 : zoneDistanceNanos)) / 2;
  }

  void schedule(long delayNanos, Runnable action) {
    events.addEvent(nowNanos + delayNanos, action);
  }

  ModelServer getServer(String address) {
    return servers.get(Integer.parseInt(address.substring(address.indexOf(':') + 1)) - 1);
  }

  List<ModelServer> findServers(Predicate<ModelServer> filter) {
    return servers.stream().filter(filter).toList();
  }

  /** Gives group 0 of every zone the transfer turn. */
  void startTransfer() {
    publishRouting(Map.of("a", 0, "b", 0, "c", 0));
  }

  /** Sends requests from random clients for {@code seconds}, and waits until all have ended. */
  Result runLoad(double requestsPerSecond, int keyCount, double seconds) {
    servers.forEach(server -> server.requestCount = 0);
    clients.forEach(client -> client.state.counters.crossZoneAnswerCount.reset());
    pingCount = 0;
    List<Double> latencies = sendRequests(requestsPerSecond, keyCount, seconds);
    int requestCount = (int) (requestsPerSecond * seconds);
    while (latencies.size() < requestCount) {
      runUntil(nowNanos + MILLISECOND);
    }
    double[] sorted = latencies.stream().mapToDouble(Double::doubleValue).sorted().toArray();
    double sentCount = countRequests(server -> true);
    return new Result(
        (double) Arrays.stream(sorted).filter(Double::isInfinite).count() / requestCount,
        sentCount / requestCount / keyCount - 1,
        (double) pingCount / requestCount / keyCount,
        countRequests(server -> server.group == 0) / sentCount,
        clients.stream()
                .mapToDouble(client -> client.state.counters.crossZoneAnswerCount.doubleValue())
                .sum()
            / requestCount
            / keyCount,
        sorted[requestCount / 2],
        sorted[requestCount * 9 / 10],
        sorted[requestCount * 99 / 100],
        sorted[(int) (requestCount * 999L / 1000)]);
  }

  /** Returns a list to which each request adds its latency in milliseconds when it ends. */
  List<Double> sendRequests(double requestsPerSecond, int keyCount, double seconds) {
    List<Double> latencies = new ArrayList<>();
    int requestCount = (int) (requestsPerSecond * seconds);
    for (int index = 0; index < requestCount; index++) {
      runUntil(nowNanos + (long) (random.nextExponential() * SECOND / requestsPerSecond));
      long startNanos = nowNanos;
      var unused =
          clients
              .get(random.nextInt(clients.size()))
              .startRequest(keyCount)
              .handle((result, failure) ->
                  latencies.add(
                      failure == null
                          ? (double) (nowNanos - startNanos) / MILLISECOND
                          : Double.POSITIVE_INFINITY));
    }
    return latencies;
  }

  private double countRequests(Predicate<ModelServer> filter) {
    return findServers(filter).stream().mapToDouble(server -> (double) server.requestCount).sum();
  }

  /** Starts {@code clientsPerZone} further clients in each zone, all at once. */
  void startClients(int clientsPerZone) {
    for (String zone : ZONES) {
      IntStream.range(0, clientsPerZone).forEach(index -> clients.add(new ModelClient(this, zone)));
    }
    publishRouting(Map.of());
  }

  private void addServer(ModelServer server) {
    int number = servers.size();
    servers.add(server);
    String address = "localhost:" + (number + 1);
    serverInfos.put(
        number,
        new ServerInfo(
            number,
            server.id,
            server.zone,
            server.group,
            address,
            "",
            ServerState.SERVING,
            TaggedFields.EMPTY.withValue(ServerInfo.ACCEPTS_DATAGRAMS, hasDatagrams)));
  }

  private void publishRouting(Map<String, Integer> transferGroups) {
    Routing routing =
        new Routing(CLUSTER_ID, ++revision, serverInfos, transferGroups, Map.of(TABLE, table));
    clients.forEach(client -> client.applyRouting(routing));
  }

  void runUntil(long endNanos) {
    while (events.hasEventUntil(endNanos)) {
      nowNanos = events.getFirstTimeNanos();
      events.removeFirstAction().run();
    }
    nowNanos = endNanos;
  }
}
