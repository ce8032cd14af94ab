package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.ScriptedServer.Lookup;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class VersionOrderTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "a", "b");
  }

  @Test
  void repeatsWholeBatchAfterLateReply() {
    CompletableFuture<Lookup> held = new CompletableFuture<>();
    cluster.setLookupHandlers(lookup -> {
      if (!lookup.key.equals("late") || !held.complete(lookup)) {
        lookup.sendAnswer();
      }
    });
    FlipstoreClient client = cluster.connectClient();
    CompletableFuture<List<LookupResult>> batch =
        client.getAllAsync(TABLE, List.of("early", "late"));
    Lookup late = held.join();
    cluster.publishVersions(2, Map.of("a", 2L, "b", 1L));
    waitUntil(() -> client.get(TABLE, "key").version() == 2);
    late.sendAnswer();
    assertThat(batch.join())
        .extracting(LookupResult::valueAsString)
        .containsExactly("early@2", "late@2");
  }

  @Test
  void followsOtherZoneOnlyWithTokenAndNeverReturnsToOlderVersion() {
    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    FlipstoreClient client = cluster.connectClient();
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
    assertThat(client.get(TABLE, "key", 2).version()).isEqualTo(2);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(2);
  }

  @Test
  void failsOnlyTheRequestWhoseTokenNamesDownloadingVersion() {
    cluster.publishVersions(2, Map.of("a", 1L));
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.timeout(Duration.ofSeconds(1)));
    assertThatThrownBy(() -> client.get(TABLE, "key", 2))
        .isInstanceOf(VersionUnavailableException.class);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
  }

  @Test
  void resultNamesTheBuildOfItsVersion() {
    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    FlipstoreClient client = cluster.connectClient();
    assertThat(client.get(TABLE, "key").buildId()).isEqualTo("0000000000000001");
    assertThat(client.getAll(TABLE, List.of("a", "b"), 2))
        .extracting(LookupResult::buildId)
        .containsExactly("0000000000000002", "0000000000000002");
  }

  @Test
  void tokenOfAnotherClusterFailsBeforeItsTimeout() {
    FlipstoreClient client = cluster.connectClient(builder -> builder.timeout(Duration.ofHours(1)));
    CompletableFuture<LookupResult> future = client.getAsync(TABLE, "key", 3);
    waitUntil(future::isDone);
    assertThatThrownBy(future::join)
        .hasCauseInstanceOf(VersionUnavailableException.class)
        .hasMessageContainingAll("highest version is 1", "another cluster");
  }

  @Test
  void tokenOfTheFirstVersionAfterARestoreWaitsForItsRouting() {
    FlipstoreClient client = cluster.connectClient(builder -> builder.timeout(Duration.ofHours(1)));
    CompletableFuture<LookupResult> valid = client.getAsync(TABLE, "key", 1002);
    CompletableFuture<LookupResult> foreign = client.getAsync(TABLE, "key", 3);
    waitUntil(foreign::isDone);
    assertThat(valid).isNotDone();
  }

  @Test
  void tokenThatOnlyAnotherZoneKnowsIsAccepted() {
    FlipstoreClient client = cluster.connectClient();
    cluster.servers.get(2).publishRouting(cluster.createRouting(3, Map.of("a", 1L, "b", 3L)));
    assertThat(client.get(TABLE, "key", 3).version()).isEqualTo(3);
  }

  @Test
  void waitsForRoutingThatActivatesTokenVersion() {
    FlipstoreClient client = cluster.connectClient();
    CompletableFuture<LookupResult> future = client.getAsync(TABLE, "key", 2);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    assertThat(future.join().version()).isEqualTo(2);
  }

  @Test
  void movesToDownloadedSuccessorOnlyWhenEveryLeaseHasExpired() {
    cluster.publishVersions(2, Map.of("a", 1L));
    FlipstoreClient client = cluster.connectClient();
    cluster.setLookupHandlers(lookup -> refuseFirstVersion(lookup, ErrorCode.LEASE_EXPIRED));
    cluster.servers.get(2).lookupHandler = Lookup::sendAnswer;
    assertThat(client.get(TABLE, "key").version()).isEqualTo(1);
    cluster.setLookupHandlers(lookup -> refuseFirstVersion(lookup, ErrorCode.LEASE_EXPIRED));
    assertThat(client.get(TABLE, "key").valueAsString()).isEqualTo("key@2");
    cluster.setLookupHandlers(Lookup::sendAnswer);
    assertThat(client.get(TABLE, "key").version()).isEqualTo(2);
  }

  @Test
  void fetchesRoutingWhenErrorShowsNewerRevision() {
    FlipstoreClient client = cluster.connectClient();
    cluster.servers.forEach(server -> server.isPushEnabled = false);
    cluster.publishVersions(2, Map.of("a", 2L));
    cluster.setLookupHandlers(lookup -> refuseFirstVersion(lookup, ErrorCode.VERSION_RETIRED));
    assertThat(client.get(TABLE, "key").valueAsString()).isEqualTo("key@2");
  }

  @Test
  void retriesUntilServersLearnVersionThatClientKnows() {
    Routing routing = cluster.createRouting(2, Map.of("a", 2L));
    cluster.servers.get(2).publishRouting(routing);
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.failoverDelay(Duration.ofMillis(20)));
    cluster.waitForRouting(client);
    cluster.servers.get(2).simulateCrash();
    cluster.setLookupHandlers(lookup -> lookup.sendError(ErrorCode.UNKNOWN_VERSION, 0));
    CompletableFuture<LookupResult> future = client.getAsync(TABLE, "key");
    waitUntil(() -> future.isDone() || client.getMetrics().retryCount() > 3);
    cluster.setLookupHandlers(Lookup::sendAnswer);
    assertThat(future.join().valueAsString()).isEqualTo("key@2");
  }

  @Test
  void neverDecreasesVersionAcrossThreadsAndEventLoops() {
    FlipstoreClient client = cluster.connectClient(builder -> builder.ioThreads(3));
    AtomicLong highestVersion = new AtomicLong();
    long lastVersion = 15;
    Runnable reader =
        () -> {
          for (long floor = 0; floor < lastVersion; floor = highestVersion.get()) {
            List<LookupResult> results = client.getAll(TABLE, List.of("a", "b"));
            long version = results.get(0).version();
            assertThat(version).isGreaterThanOrEqualTo(floor);
            assertThat(results.get(1).valueAsString()).isEqualTo("b@" + version);
            highestVersion.accumulateAndGet(version, Math::max);
          }
        };
    List<CompletableFuture<Void>> readers =
        Stream.generate(() -> CompletableFuture.runAsync(reader, task -> new Thread(task).start()))
            .limit(3)
            .toList();
    // The client's zone stays one version behind, so only the floor keeps the readers in order.
    for (long version = 2; version <= lastVersion; version++) {
      cluster.publishVersions(version, Map.of("a", version - 1, "b", version));
      highestVersion.accumulateAndGet(client.get(TABLE, "key", version).version(), Math::max);
    }
    readers.forEach(CompletableFuture::join);
  }

  @Test
  void ignoresRepliesOfPreviousVersionAfterBatchMovesToSuccessor() {
    cluster.publishVersions(2, Map.of("a", 1L));
    cluster.servers.subList(1, 3).forEach(ScriptedServer::simulateCrash);
    // One connection keeps the replies in order: the refusal, the answer of version 1, then version
    // 2.
    cluster.setLookupHandlers(lookup -> {
      if (lookup.key.equals("refused")) {
        refuseFirstVersion(lookup, ErrorCode.LEASE_EXPIRED);
      } else {
        lookup.sendAnswer();
      }
    });
    FlipstoreClient client = cluster.connectClient();

    assertThat(client.getAll(TABLE, List.of("refused", "answered")))
        .extracting(LookupResult::valueAsString)
        .containsExactly("refused@2", "answered@2");
    assertThat(client.getMetrics().pendingLookupCount()).isZero();
  }

  @Test
  void movesToDownloadedSuccessorWithoutWaitingForLaggingServer() {
    Routing routing = cluster.createRouting(2, Map.of("a", 1L));
    cluster.servers.subList(0, 2).forEach(server -> server.publishRouting(routing));
    cluster.setLookupHandlers(lookup -> refuseFirstVersion(lookup, ErrorCode.LEASE_EXPIRED));
    cluster.servers.get(2).lookupHandler = lookup -> lookup.sendError(ErrorCode.UNKNOWN_VERSION, 0);
    FlipstoreClient client = cluster.connectClient();
    cluster.waitForRouting(client);

    assertThat(client.get(TABLE, "key").valueAsString()).isEqualTo("key@2");
  }

  @Test
  void failsWithoutTimeoutWhenServersHaveNoRouting() {
    FlipstoreClient client = cluster.connectClient();
    cluster.setLookupHandlers(
        lookup -> lookup.sendError(new ErrorReply(ErrorCode.UNKNOWN_VERSION, 0, 0, "")));

    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(UnavailableException.class);
  }

  @Test
  void acceptsTokenOfDownloadedSuccessorOnceLeasesHaveExpired() {
    cluster.publishVersions(2, Map.of("a", 1L));
    cluster.setLookupHandlers(lookup -> refuseFirstVersion(lookup, ErrorCode.LEASE_EXPIRED));
    EmbeddedClient shared = cluster.startGatewayClient(false);
    waitUntil(shared::isReady);

    long token = shared.get(TABLE, "key").version();
    assertThat(shared.get(TABLE, "key", token).valueAsString()).isEqualTo("key@2");
    assertThat(cluster.connectClient().get(TABLE, "key", token).valueAsString()).isEqualTo("key@2");
  }

  @Test
  void requestsTokenVersionThatIsActivatedWhileItsPredecessorIsInFlight() {
    cluster.publishVersions(2, Map.of("a", 1L));
    CompletableFuture<Lookup> held = new CompletableFuture<>();
    cluster.setLookupHandlers(lookup -> {
      if (!held.complete(lookup)) {
        lookup.sendAnswer();
      }
    });
    FlipstoreClient client = cluster.connectClient();
    CompletableFuture<LookupResult> future = client.getAsync(TABLE, "key", 2);
    Lookup predecessorLookup = held.join();

    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    cluster.waitForRouting(client);
    predecessorLookup.sendAnswer();

    assertThat(future.join().valueAsString()).isEqualTo("key@2");
  }

  private static void refuseFirstVersion(Lookup lookup, ErrorCode code) {
    if (lookup.version == 1) {
      lookup.sendError(code, 2);
    } else {
      lookup.sendAnswer();
    }
  }
}
