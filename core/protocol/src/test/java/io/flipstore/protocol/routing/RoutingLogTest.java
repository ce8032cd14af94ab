package io.flipstore.protocol.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.routing.RoutingLog.Outcome;
import io.flipstore.protocol.wire.ProtocolException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RoutingLogTest {
  private final Random random = new Random(1);
  private final RandomRoutings routings = new RandomRoutings(random);

  @Test
  void followersReachTheLeadersRoutingThroughDeltasAndSnapshots() {
    RoutingLog leader = new RoutingLog(4000);
    RoutingLog server = new RoutingLog(4000);
    RoutingLog client = new RoutingLog(0);
    for (long revision = 1; revision <= 2000; revision++) {
      leader.publish(routings.createRouting(revision));
      if (random.nextInt(3) == 0) {
        synchronizeLog(leader, server);
      }
      if (random.nextInt(5) == 0) {
        synchronizeLog(server, client);
      }
    }
  }

  @Test
  void deltaHoldsOnlyWhatChanged() {
    RoutingLog leader = new RoutingLog();
    leader.publish(routings.createRouting(1));
    leader.publish(leader.getRouting().withRevision(2));
    assertThat(leader.getUpdatesSince(1).get(0)).hasSizeLessThan(40);
    assertThat(leader.getUpdatesSince(0).get(0)).hasSizeGreaterThan(200);
    assertThat(leader.getUpdatesSince(2)).isEmpty();
  }

  @Test
  void ignoresOlderUpdatesAndDeltasFromAnotherRevision() {
    RoutingLog leader = new RoutingLog();
    RoutingLog follower = new RoutingLog();
    leader.publish(routings.createRouting(1));
    synchronizeLog(leader, follower);
    assertThat(follower.applyUpdate(leader.getUpdatesSince(0).get(0))).isEqualTo(Outcome.STALE);
    leader.publish(routings.createRouting(2));
    leader.publish(routings.createRouting(3));
    assertThat(follower.applyUpdate(leader.getUpdatesSince(2).get(0)))
        .isEqualTo(Outcome.BASE_MISMATCH);
    assertThat(follower.getRouting().revision()).isEqualTo(1);
  }

  @Test
  void clientAlternatesBetweenServersWithoutASnapshot() {
    RoutingLog leader = new RoutingLog();
    List<RoutingLog> servers = List.of(new RoutingLog(), new RoutingLog());
    RoutingLog client = new RoutingLog(0);
    for (int revision = 1; revision <= 100; revision++) {
      leader.publish(routings.createRouting(revision));
      RoutingLog server = servers.get(revision % 2);
      server.publish(leader.getRouting(), leader.getUpdatesSince(server.getRouting().revision()));

      if (revision > 2) {
        assertThat(server.getUpdatesSince(client.getRouting().revision()))
            .containsExactlyElementsOf(leader.getUpdatesSince(revision - 1));
      }
      synchronizeLog(server, client);
    }
  }

  @Test
  void deltaKeepsTheIdentityOfUnchangedServers() {
    RoutingLog leader = new RoutingLog();
    RoutingLog follower = new RoutingLog();
    leader.publish(routings.createRouting(1));
    synchronizeLog(leader, follower);
    Map<Integer, ServerInfo> servers = follower.getRouting().servers();

    leader.publish(leader.getRouting().withRevision(2));
    synchronizeLog(leader, follower);

    assertThat(follower.getRouting().servers()).isSameAs(servers);
  }

  @Test
  void newLeaderSendsOnlyThePartsThatDiffer() {
    RoutingLog server = new RoutingLog(0);
    server.publish(routings.createRouting(1));
    for (int epoch = 1; epoch <= 200; epoch++) {
      Routing previous = server.getRouting();
      Routing changed = routings.createRouting(Routing.createRevision(epoch, 1));
      Map<String, TableRouting> tables = new HashMap<>(changed.tables());
      tables.put("t1", previous.tables().get("t1"));
      Map<Integer, ServerInfo> servers = epoch % 2 == 0 ? previous.servers() : changed.servers();
      RoutingLog leader = new RoutingLog();
      leader.publish(
          new Routing("cluster", changed.revision(), servers, changed.transferGroups(), tables));

      byte[] update = leader.getUpdatesSince(previous.revision(), server.getDigests()).get(0);

      assertThat(update).hasSizeLessThan(leader.getUpdatesSince(0).get(0).length);
      assertThat(new RoutingLog().applyUpdate(update)).isEqualTo(Outcome.BASE_MISMATCH);
      assertThat(server.applyUpdate(update)).isEqualTo(Outcome.APPLIED);
      assertThat(server.getRouting()).isEqualTo(leader.getRouting());
      assertThat(server.getRouting().tables().get("t1").versions().get(0).partitions())
          .isSameAs(previous.tables().get("t1").versions().get(0).partitions());
    }
  }

  @Test
  void refusesRoutingOfAnotherCluster() {
    RoutingLog follower = new RoutingLog();
    follower.publish(routings.createRouting(1));
    RoutingLog other = new RoutingLog();
    other.publish(new Routing("other", 2, Map.of(), Map.of(), Map.of()));
    assertThatThrownBy(() -> follower.applyUpdate(other.getUpdatesSince(0).get(0)))
        .hasMessageContaining("cluster 'other', expected 'cluster'");
  }

  @Test
  void malformedUpdateThrowsProtocolExceptionAndChangesNothing() {
    int refusedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      RoutingLog leader = new RoutingLog();
      RoutingLog follower = new RoutingLog();
      leader.publish(routings.createRouting(1));
      Routing before = leader.getRouting();
      follower.publish(before);
      leader.publish(routings.createRouting(2));
      byte[] valid = leader.getUpdatesSince(1).get(0);
      byte[] update =
          Arrays.copyOf(valid, i % 4 == 0 ? 1 + random.nextInt(valid.length) : valid.length);
      update[random.nextInt(update.length)] = (byte) random.nextInt();
      try {
        follower.applyUpdate(update);
      } catch (ProtocolException e) {
        refusedCount++;
        assertThat(follower.getRouting()).isSameAs(before);
      }
    }
    assertThat(refusedCount).isGreaterThan(5000);
  }

  private static void synchronizeLog(RoutingLog source, RoutingLog follower) {
    for (byte[] update : source.getUpdatesSince(follower.getRouting().revision())) {
      assertThat(follower.applyUpdate(update)).isEqualTo(Outcome.APPLIED);
    }
    assertThat(follower.getRouting()).isEqualTo(source.getRouting());
  }
}
