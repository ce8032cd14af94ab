package io.flipstore.protocol.routing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.wire.ProtocolException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewLogTest {
  private static final int PARTITION_COUNT = 2048;

  /** A server that receives the leader's deltas, or a snapshot if {@code skipsRevisions}. */
  private final class Server {
    final RoutingLog log = new RoutingLog();
    final ViewLog viewLog = new ViewLog();

    void followLeader(boolean skipsRevisions) {
      long revision = log.getRouting().revision();
      if (leader.getRouting().revision() > revision) {
        log.publish(leader.getRouting(), leader.getUpdatesSince(skipsRevisions ? 0 : revision));
      }
      viewLog.followLog(log);
    }

    byte[] createUpdate(ViewPosition position, ReadableTables readable) {
      followLeader(false);
      return viewLog.getUpdatesSince(position, readable).get(0);
    }
  }

  private final Random random = new Random(1);
  private final RoutingLog leader = new RoutingLog();
  private final Server server = new Server();
  private final RoutingLog client = new RoutingLog(0);
  private final RoutingFollower follower = new RoutingFollower(client);
  private final Map<Integer, ServerInfo> servers = new HashMap<>();

  @Test
  void clientHoldsTheViewOfItsRevisionWhicheverServersItFollows() {
    RandomRoutings routings = new RandomRoutings(random);
    List<Server> sources = List.of(server, new Server(), new Server());
    List<ReadableTables> rights =
        List.of(ReadableTables.ALL, ReadableTables.of("t0"), ReadableTables.of("t1", "t2"));
    // Few distinct routings, so that one often returns after a revision that a server has skipped.
    List<Routing> states = IntStream.range(0, 6).mapToObj(routings::createRouting).toList();
    Map<Long, Routing> routingsByRevision = new HashMap<>();
    ViewPosition[] assumedPositions = {ViewPosition.NONE, ViewPosition.NONE, ViewPosition.NONE};
    ReadableTables readable = ReadableTables.ALL;
    Routing state = states.get(0);
    for (long revision = 1; revision <= 5000; revision++) {
      state = random.nextBoolean() ? state : states.get(random.nextInt(states.size()));
      leader.publish(state.withRevision(revision));
      routingsByRevision.put(revision, leader.getRouting());
      readable = random.nextInt(50) == 0 ? rights.get(random.nextInt(rights.size())) : readable;
      sources.get(revision == 1 ? 0 : random.nextInt(3)).followLeader(random.nextInt(5) == 0);

      int index = revision == 1 ? 0 : random.nextInt(3);
      ViewLog source = sources.get(index).viewLog;
      boolean hasSubscribed = random.nextInt(4) == 0;
      long previousRevision = client.getRouting().revision();
      source
          .getUpdatesSince(
              hasSubscribed ? follower.getViewPosition() : assumedPositions[index], readable)
          .forEach(follower::applyUpdate);
      assumedPositions[index] = new ViewPosition(source.getRevision(), readable.computeDigest());

      Routing view = client.getRouting();
      assertThat(view.revision())
          .isGreaterThanOrEqualTo(
              Math.max(previousRevision, hasSubscribed ? source.getRevision() : 0));
      assertThat(view)
          .isEqualTo(
              createExpectedView(
                  routingsByRevision.get(view.revision()), view.getReadableTables()));
    }
  }

  @Test
  void swapWithInheritedPlacementTakesBytesAndSharesThePlacement() {
    VersionRouting live = createVersion(1, VersionPhase.ACTIVATED, partition -> true);
    publishTable(live);
    assertThat(updateClient()).isGreaterThan(10 * PARTITION_COUNT);
    ReplicaLists placement = getClientVersion(1).partitions();
    Map<Integer, ServerInfo> clientServers = client.getRouting().servers();

    publishTable(live, createVersion(2, VersionPhase.DOWNLOADING, partition -> false));
    assertThat(updateClient()).isLessThan(200);
    assertThat(getClientVersion(2).partitions()).isSameAs(placement);

    publishTable(live, createVersion(2, VersionPhase.DOWNLOADING, partition -> partition % 2 == 0));
    server.followLeader(false);
    assertThat(server.viewLog.hasChangesSince(follower.getViewPosition(), ReadableTables.ALL))
        .isFalse();

    VersionRouting activated = createVersion(2, VersionPhase.ACTIVATED, index -> index > 9);
    publishTable(live, activated);
    assertThat(updateClient()).isLessThan(300);
    assertThat(getClientVersion(2)).isEqualTo(activated);

    publishTable(
        createVersion(1, VersionPhase.RETAINED, partition -> true),
        createVersion(2, VersionPhase.ACTIVATED, partition -> true));
    assertThat(updateClient()).isLessThan(200);
    assertThat(getClientVersion(1).phase()).isEqualTo(VersionPhase.RETAINED);
    assertThat(getClientVersion(2).partitions()).isSameAs(placement);
    assertThat(client.getRouting().servers()).isSameAs(clientServers);
  }

  @Test
  void changeOfServerStateTakesFourBytes() {
    for (int number = 0; number < 200; number++) {
      servers.put(
          number, new ServerInfo(number, "id", "a", 0, "host:1", "host:2", ServerState.SERVING));
    }
    publishTable();
    updateClient();
    servers.replaceAll((number, info) -> info.withState(ServerState.UNAVAILABLE));
    publishTable();
    assertThat(updateClient()).isLessThan(4 * servers.size());
    assertThat(client.getRouting().servers()).isEqualTo(servers);
  }

  @Test
  void updatesNameNoUnreadableTable() {
    ReadableTables readable = ReadableTables.of("other");
    publishTable(createVersion(1, VersionPhase.ACTIVATED, partition -> true));
    byte[] snapshot = server.createUpdate(ViewPosition.NONE, readable);
    follower.applyUpdate(snapshot);
    publishTable(createVersion(2, VersionPhase.ACTIVATED, partition -> true));
    leader.publish(leader.getRouting().withTables(Map.of()).withRevision(3));
    byte[] delta = server.createUpdate(follower.getViewPosition(), readable);

    assertThat(List.of(snapshot, delta))
        .noneMatch(update -> new String(update, ISO_8859_1).contains("table"));
  }

  @Test
  void clientsOfOnePositionShareAnUpdate() {
    publishTable(createVersion(1, VersionPhase.ACTIVATED, partition -> true));
    assertThat(server.createUpdate(ViewPosition.NONE, ReadableTables.of("table")))
        .isSameAs(server.createUpdate(ViewPosition.NONE, ReadableTables.of("table")));
  }

  @Test
  void clientAsksForSnapshotAfterPlacementWithWrongChecksum() {
    publishTable(createVersion(1, VersionPhase.ACTIVATED, partition -> true));
    updateClient();
    VersionRouting changed = createVersion(1, VersionPhase.ACTIVATED, partition -> partition > 0);
    publishTable(changed);
    byte[] update = server.createUpdate(follower.getViewPosition(), ReadableTables.ALL).clone();
    update[update.length - Integer.BYTES - 1]--;

    assertThatThrownBy(() -> follower.applyUpdate(update))
        .isInstanceOf(ProtocolException.class)
        .hasMessageContaining("checksum");
    assertThat(client.getRouting().revision()).isEqualTo(1);
    assertThat(follower.getViewPosition()).isEqualTo(ViewPosition.NONE);
    updateClient();
    assertThat(getClientVersion(1)).isEqualTo(changed);
  }

  /** Returns the size of the update. */
  private int updateClient() {
    byte[] update = server.createUpdate(follower.getViewPosition(), ReadableTables.ALL);
    follower.applyUpdate(update);
    return update.length;
  }

  private VersionRouting getClientVersion(long number) {
    return client.getRouting().tables().get("table").findVersion(number);
  }

  private void publishTable(VersionRouting... versions) {
    TableRouting table = new TableRouting("table", Map.of("a", 1L), List.of(versions));
    long revision = leader.getRouting().revision() + 1;
    leader.publish(new Routing("cluster", revision, servers, Map.of(), Map.of("table", table)));
  }

  private static VersionRouting createVersion(
      long number, VersionPhase phase, IntPredicate isReady) {
    List<List<Replica>> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition ->
                IntStream.range(0, 6)
                    .mapToObj(
                        group -> new Replica(50 * group + partition % 50, isReady.test(partition)))
                    .toList())
            .toList();
    return new VersionRouting(number, new BuildId(number), 0, phase, partitions);
  }

  private static Routing createExpectedView(Routing routing, ReadableTables readable) {
    Map<String, TableRouting> tables =
        new HashMap<>(
            ViewProjection.projectRouting(routing, Routing.EMPTY, Routing.EMPTY).tables());
    tables.keySet().removeIf(readable.negate());
    return new Routing(
        routing.clusterId(),
        routing.revision(),
        routing.servers(),
        routing.transferGroups(),
        tables,
        routing.fields().withValue(Routing.READABLE_TABLES, readable));
  }
}
