package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.LONG_DURATION;
import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A pause can expire an answer at any time, so each test repeats its steps until they hit. */
class HotKeyTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServer() {
    cluster.startServers("a");
    cluster.setLookupHandlers(lookup -> lookup.sendAnswerWithLease(LONG_DURATION));
  }

  @Test
  void hitsReachNoServerAndAreReportedAsCalls() {
    AtomicInteger reportedCount = new AtomicInteger();
    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder.lookupListener((table, nanos, hitCount, absentCount, errorCount) ->
                reportedCount.incrementAndGet()));
    waitUntil(() -> isCacheHit(client, "key"));
    waitUntil(() -> isCacheHit(client, "absent"));
    assertThat(client.get(TABLE, "absent").isPresent()).isFalse();
    ClientMetrics metrics = client.getMetrics();
    assertThat(metrics.lookupCount())
        .isEqualTo(reportedCount.get())
        .isEqualTo(getServerLookupCount() + metrics.cacheHitCount());
    assertThat(metrics.pendingLookupCount()).isZero();
  }

  @Test
  void callersCannotModifyEachOthersValues() {
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> {
      LookupResult result = client.get(TABLE, "key");
      assertThat(result.valueAsString()).isEqualTo("key@1");
      Arrays.fill(result.value(), (byte) 0);
      return client.getMetrics().cacheHitCount() > 2;
    });
  }

  @Test
  void flipReplacesTheCachedAnswer() {
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> isCacheHit(client, "key"));
    cluster.publishVersions(2, Map.of("a", 2L));
    cluster.waitForRouting(client);
    assertThat(client.get(TABLE, "key").valueAsString()).isEqualTo("key@2");
  }

  @Test
  void raisedFloorReplacesTheCachedAnswer() {
    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> isCacheHit(client, "key"));
    assertThat(client.get(TABLE, "other", 2).version()).isEqualTo(2);
    assertThat(client.get(TABLE, "key").valueAsString()).isEqualTo("key@2");
  }

  @Test
  void lostRightEndsTheCachedAnswer() {
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> isCacheHit(client, "key"));
    cluster.servers.get(0).readableTables = ReadableTables.of("second");
    cluster.publishVersions(1, Map.of("a", 1L));
    cluster.waitForRouting(client);
    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void batchMixesCachedAndSentKeys() {
    FlipstoreClient client = cluster.connectClient();
    // More misses than one slice of a batch has.
    AtomicInteger round = new AtomicInteger();
    waitUntil(() -> {
      String prefix = "key-" + round.incrementAndGet() + "-";
      List<String> keys =
          IntStream.range(0, 1200)
              .mapToObj(index -> index % 2 == 0 ? "hot" : prefix + index)
              .toList();
      int previousCount = getServerLookupCount();
      assertThat(client.getAll(TABLE, keys).stream().map(LookupResult::valueAsString))
          .containsExactlyElementsOf(keys.stream().map(key -> key + "@1").toList());
      return getServerLookupCount() - previousCount == 600;
    });
  }

  @Test
  void concurrentCallsShareOneLookup() {
    FlipstoreClient client = cluster.connectClient();
    AtomicInteger round = new AtomicInteger();
    waitUntil(() -> {
      String key = "key-" + round.incrementAndGet();
      int previousCount = getServerLookupCount();
      List<CompletableFuture<LookupResult>> calls = new ArrayList<>();
      // Calls that start on the I/O thread all begin before it reads the next reply.
      client
          .getAsync(TABLE, key)
          .thenRun(() ->
              Stream.generate(() -> client.getAsync(TABLE, key)).limit(50).forEach(calls::add))
          .join();
      calls.forEach(call -> assertThat(call.join().valueAsString()).isEqualTo(key + "@1"));
      return getServerLookupCount() - previousCount == 2;
    });
  }

  @Test
  void joinedCallSharesNeitherAStallNorAFailure() throws InterruptedException {
    FlipstoreClient client = cluster.connectClient();
    client.get(TABLE, "key");
    BlockingQueue<ScriptedServer.Lookup> lookups = new LinkedBlockingQueue<>();
    cluster.setLookupHandlers(lookups::add);
    CompletableFuture<LookupResult> first = client.getAsync(TABLE, "key");
    CompletableFuture<LookupResult> second = client.getAsync(TABLE, "key");
    ScriptedServer.Lookup firstLookup = lookups.take();
    lookups.take().sendAnswerWithLease(LONG_DURATION);
    assertThat(second.join().valueAsString()).isEqualTo("key@1");
    firstLookup.sendError(ErrorCode.PERMISSION_DENIED, 0);
    assertThatThrownBy(first::join).hasCauseInstanceOf(AccessDeniedException.class);
  }

  @Test
  void answerWithoutALeaseIsNeverRepeated() {
    cluster.setLookupHandlers(ScriptedServer.Lookup::sendAnswer);
    assertEveryLookupIsSent(cluster.connectClient());
  }

  @Test
  void cacheSizeZeroSendsEveryLookup() {
    assertEveryLookupIsSent(cluster.connectClient(builder -> builder.cacheSize(0)));
  }

  private void assertEveryLookupIsSent(FlipstoreClient client) {
    for (int count = 0; count < 10; count++) {
      assertThat(isCacheHit(client, "key")).isFalse();
    }
    assertThat(getServerLookupCount()).isEqualTo(10);
  }

  private int getServerLookupCount() {
    return cluster.getLookupCounts().get(0);
  }

  private static boolean isCacheHit(FlipstoreClient client, String key) {
    long previousCount = client.getMetrics().cacheHitCount();
    client.get(TABLE, key);
    return client.getMetrics().cacheHitCount() > previousCount;
  }
}
