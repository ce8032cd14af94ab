package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.ScriptedServer.Lookup;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.FrameType;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Server 0 is the preferred replica, server 1 is transferring and server 2 is in another zone. */
class FailoverTest {
  private static final Duration SHORT_DELAY = Duration.ofMillis(5);

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();
  private ScriptedServer preferred;

  @BeforeEach
  void startServers() {
    cluster.transferGroups.put("a", 1);
    cluster.startServers("a", "a", "b");
    preferred = cluster.servers.get(0);
  }

  @Test
  void avoidsTransferringGroupAndOtherZones() {
    FlipstoreClient client = connectToAllServers();
    assertLookupsSucceed(client, 100);
    assertThat(cluster.getLookupCounts()).containsExactly(100, 0, 0);

    cluster.transferGroups.clear();
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.waitForRouting(client);
    assertLookupsSucceed(client, 400);
    assertThat(cluster.getLookupCounts().get(1)).isBetween(100, 300);
    assertThat(cluster.getLookupCounts().get(2)).isZero();
  }

  @Test
  void retriesInFlightLookupsOfCrashedServerAndReadmitsIt() {
    FlipstoreClient client = connectToAllServers();
    preferred.lookupHandler = lookup -> {};
    CompletableFuture<List<LookupResult>> batch = client.getAllAsync(TABLE, List.of("a", "b"));
    waitUntil(() -> preferred.lookupCount.get() == 2);
    preferred.simulateCrash();
    assertThat(batch.join()).extracting(LookupResult::valueAsString).containsExactly("a@1", "b@1");
    assertThat(client.getMetrics().crossZoneAnswerCount()).isZero();

    preferred.lookupHandler = Lookup::sendAnswer;
    preferred.isRefusing = false;
    waitUntil(() -> client.get(TABLE, "key").isPresent() && preferred.lookupCount.get() > 2);
  }

  @Test
  void hedgesWithinZoneAndEjectsUnresponsiveServer() {
    Duration hedgeDelay = Duration.ofMillis(100);
    FlipstoreClient client = cluster.connectClient(builder -> builder.minHedgeDelay(hedgeDelay));
    cluster.waitForConnections(client);
    Set<String> preferredKeys = recordKeys(preferred);
    Set<String> otherLocalKeys = recordKeys(cluster.servers.get(1));
    Set<String> crossZoneKeys = recordKeys(cluster.servers.get(2));
    preferred.isUnresponsive = true;
    Set<String> lateKeys = new HashSet<>();
    for (int index = 0; index < 200; index++) {
      String key = "key" + index;
      long startNanos = System.nanoTime();
      assertThat(client.get(TABLE, key).valueAsString()).isEqualTo(key + "@1");
      long elapsedNanos = System.nanoTime() - startNanos;
      // Only a pause that also makes server 1 miss the hedge delay justifies a hedge to zone b.
      if (elapsedNanos >= hedgeDelay.toNanos() * (preferredKeys.contains(key) ? 2 : 1)) {
        lateKeys.add(key);
      }
    }
    assertThat(client.getMetrics().hedgeCount()).isPositive();
    assertThat(preferred.lookupCount.get()).isLessThan(10);
    assertThat(lateKeys).containsAll(crossZoneKeys);
    waitUntil(() -> otherLocalKeys.containsAll(crossZoneKeys));
  }

  @Test
  void crossesZonesWithoutHedgeBudgetWhenZoneIsUnresponsive() {
    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder.minHedgeDelay(SHORT_DELAY).failoverDelay(SHORT_DELAY).hedgeBudget(0));
    preferred.isUnresponsive = true;
    cluster.servers.get(1).isUnresponsive = true;
    assertLookupsSucceed(client, 100);
    assertThat(client.getMetrics().crossZoneAnswerCount()).isEqualTo(100);
  }

  @Test
  void limitsHedgesToBudgetWhenAllServersAreSlow() {
    cluster.setLookupHandlers(lookup -> lookup.sendAnswerAfter(100));
    FlipstoreClient client =
        cluster.connectClient(
            builder -> builder.minHedgeDelay(SHORT_DELAY).maxHedgeDelay(SHORT_DELAY));
    Stream.generate(() -> client.getAsync(TABLE, "key"))
        .limit(10_000)
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(client.getMetrics().hedgeCount()).isBetween(1L, 499L);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "UNKNOWN_VERSION",
        "VERSION_RETIRED",
        "LEASE_EXPIRED",
        "PARTITION_NOT_HELD",
        "READ_FAILED",
        "OVERLOADED"
      })
  void triesEachReplicaOnceAndThenFails(ErrorCode code) {
    FlipstoreClient client = connectToAllServers();
    preferred.lookupHandler = lookup -> lookup.sendError(code, 0);
    assertLookupsSucceed(client, 1);
    cluster.setLookupHandlers(preferred.lookupHandler);
    assertThatThrownBy(() -> client.get(TABLE, "secret"))
        .isInstanceOf(
            code == ErrorCode.OVERLOADED ? OverloadedException.class : UnavailableException.class)
        .hasMessageContaining(code.name())
        .hasMessageNotContaining("secret");
    assertThat(cluster.getLookupCounts()).containsExactly(2, 2, 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"PONG", "RESERVED", "TIMED_LOOKUP", "ERROR", "ROUTING"})
  void retriesElsewhereAfterMalformedReply(FrameType type) {
    FlipstoreClient client = connectToAllServers();
    preferred.lookupHandler = lookup -> lookup.sendEmptyFrame(type);
    assertLookupsSucceed(client, 1);
    assertThat(client.getMetrics().retryCount()).isEqualTo(1);
  }

  @Test
  void failsWithoutTimeoutWhenNoReplicaIsLeft() {
    FlipstoreClient client = connectToAllServers();
    cluster.servers.forEach(ScriptedServer::simulateCrash);
    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining(preferred.getAddress());
  }

  @Test
  void reconnectsWhenAllConnectionsAreReset() {
    FlipstoreClient client = connectToAllServers();
    cluster.servers.forEach(ScriptedServer::closeConnections);
    assertLookupsSucceed(client, 10);
  }

  @Test
  void usesServerAfterGoAwayOnlyAsLastReplica() {
    FlipstoreClient client = connectToAllServers();
    preferred.lookupHandler =
        lookup -> {
          preferred.sendGoAway();
          lookup.sendAnswer();
        };
    assertLookupsSucceed(client, 50);
    assertThat(cluster.getLookupCounts()).containsExactly(1, 49, 0);
    cluster.servers.subList(1, 3).forEach(ScriptedServer::simulateCrash);
    assertLookupsSucceed(client, 1);
  }

  @Test
  void ignoresServerOfAnotherCluster() {
    preferred.clusterId = "other";
    preferred.lookupHandler = lookup -> lookup.sendEmptyFrame(FrameType.ABSENT);
    assertLookupsSucceed(
        cluster.connectClient(builder -> builder.bootstrap(cluster.servers.get(1).getAddress())),
        20);
  }

  @Test
  void endsOneCallAtItsOwnTimeout() {
    cluster.setLookupHandlers(lookup -> {});
    FlipstoreClient client = connectToAllServers();
    CompletableFuture<LookupResult> earlier = client.getAsync(TABLE, "earlier");
    assertThatThrownBy(() -> client.get(TABLE, "key", Duration.ofMillis(10)))
        .isInstanceOf(LookupTimeoutException.class)
        .hasMessageContaining("exceeded the timeout of 10 ms");
    assertThat(earlier).isNotDone();
    assertThatThrownBy(() -> client.get(TABLE, "key", Duration.ZERO))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void adaptsHedgeDelayToLargeBatches() {
    cluster.setLookupHandlers(lookup -> lookup.sendAnswerAfter(4));
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.minHedgeDelay(Duration.ofMillis(1)));
    List<String> keys = Collections.nCopies(100, "key");

    // With a fixed delay below the servers' latency, every batch spends the tokens that it adds.
    waitUntil(() -> {
      long hedgeCount = client.getMetrics().hedgeCount();
      for (int index = 0; index < 10; index++) {
        assertThat(client.getAll(TABLE, keys)).hasSameSizeAs(keys);
      }
      return client.getMetrics().hedgeCount() == hedgeCount;
    });
  }

  @Test
  void usesServerThatReturnsToRotationWithoutWaitingForBackoff() {
    preferred.simulateCrash();
    cluster.setServerState(0, ServerState.UNAVAILABLE);
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.setLookupHandlers(lookup -> lookup.sendError(ErrorCode.PARTITION_NOT_HELD, 0));
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> preferred.refusedConnectionCount.get() >= 6);
    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(UnavailableException.class);

    preferred.lookupHandler = Lookup::sendAnswer;
    preferred.isRefusing = false;
    cluster.setServerState(0, ServerState.SERVING);
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.waitForRouting(client);
    assertLookupsSucceed(client, 1);
  }

  private FlipstoreClient connectToAllServers() {
    FlipstoreClient client = cluster.connectClient();
    cluster.waitForConnections(client);
    return client;
  }

  /** Returns a live set of the keys that {@code server} receives. */
  private static Set<String> recordKeys(ScriptedServer server) {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    server.lookupHandler =
        lookup -> {
          keys.add(lookup.key);
          lookup.sendAnswer();
        };
    return keys;
  }

  private static void assertLookupsSucceed(FlipstoreClient client, int lookupCount) {
    for (int index = 0; index < lookupCount; index++) {
      assertThat(client.get(TABLE, "key" + index).valueAsString()).isEqualTo("key" + index + "@1");
    }
  }
}
