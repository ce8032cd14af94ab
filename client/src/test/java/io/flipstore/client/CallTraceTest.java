package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.LONG_DURATION;
import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.embedding.RequestObserver;
import io.flipstore.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CallTraceTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();
  private final AtomicInteger lookupCount = new AtomicInteger();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "a");
    cluster.setLookupHandlers(lookup -> lookup.sendAnswerWithLease(LONG_DURATION));
  }

  @Test
  void tracesTheServersTimesAndThenTheCache() {
    FlipstoreClient client = cluster.connectClient();
    CallTrace trace = traceLookup(client);
    assertThat(trace.queueNanos()).isEqualTo(2000);
    assertThat(trace.diskNanos()).isEqualTo(3000);
    assertThat(trace.retryNanos()).isZero();
    assertThat(trace.attempts())
        .extracting(CallTrace.Attempt::serverId)
        .containsExactly("server-" + cluster.getLookupCounts().indexOf(1));
    waitUntil(() -> {
      CallTrace repeated = traceLookup(client);
      return repeated.isCached() && repeated.attempts().isEmpty();
    });
  }

  @Test
  void tracesAHedge() {
    cluster.setLookupHandlers(lookup -> {
      if (lookupCount.incrementAndGet() > 1) {
        lookup.sendAnswer();
      }
    });
    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder.minHedgeDelay(Duration.ofMillis(1)).maxHedgeDelay(Duration.ofMillis(1)));
    cluster.waitForConnections(client);
    CallTrace trace = traceLookup(client);
    assertThat(trace.attempts())
        .extracting(CallTrace.Attempt::isHedge)
        .containsExactly(false, true);
    assertThat(trace.attempts())
        .extracting(CallTrace.Attempt::describeOutcome)
        .containsExactlyInAnyOrder("unanswered", "answered");
  }

  @Test
  void keepsTheAttemptsInAnEarlierVersion() {
    cluster.publishVersions(2, Map.of("a", 1L, "b", 2L));
    cluster.setLookupHandlers(lookup -> {
      if (lookup.version == 1) {
        lookup.sendError(ErrorCode.LEASE_EXPIRED, 2);
      } else {
        lookup.sendAnswer();
      }
    });
    CallTrace trace = traceLookup(cluster.connectClient());
    assertThat(trace.attempts())
        .extracting(CallTrace.Attempt::describeOutcome)
        .startsWith("lease_expired")
        .endsWith("answered");
    assertThat(trace.getHedgeCount()).isZero();
    assertThat(trace.retryNanos()).isPositive();
  }

  @Test
  void timeoutNamesTheServer() {
    cluster.setLookupHandlers(lookup -> {});
    FlipstoreClient client = cluster.connectClient();
    assertThatThrownBy(() -> client.get(TABLE, "secret", Duration.ofMillis(10)))
        .isInstanceOf(LookupTimeoutException.class)
        .hasMessageMatching(".*; no answer from server-[01] \\(127.0.0.1:\\d+\\).*")
        .hasMessageNotContaining("secret");
  }

  private static CallTrace traceLookup(FlipstoreClient client) {
    CompletableFuture<CallTrace> trace = new CompletableFuture<>();
    ((EmbeddedClient) client)
        .getAllAsync(
            TABLE, List.of("key"), 0, LONG_DURATION, RequestObserver.forTrace(trace::complete))
        .join();
    return trace.join();
  }
}
