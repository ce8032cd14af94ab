package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.LONG_DURATION;
import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.embedding.ProxiedCaller;
import io.flipstore.client.embedding.RequestObserver;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a gateway needs from its client. */
class EmbeddingTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  private static final class Observer implements RequestObserver {
    volatile int remainingBytes;
    volatile boolean isAwaitingRouting;
    volatile boolean isAbandoned;
    ProxiedCaller caller = ProxiedCaller.NONE;

    @Override
    public ProxiedCaller getCaller() {
      return caller;
    }

    @Override
    public synchronized boolean tryKeepAnswer(int valueBytes) {
      remainingBytes -= valueBytes;
      return remainingBytes >= 0;
    }

    @Override
    public void recordDroppedValue(int valueBytes) {}

    @Override
    public void recordRestart() {}

    @Override
    public void recordRoutingWait() {
      isAwaitingRouting = true;
    }

    @Override
    public boolean isAbandoned() {
      return isAbandoned;
    }
  }

  @Test
  void endsACallWhoseObserverRefusesAnAnswer() {
    EmbeddedClient client = startReadyClient();
    Observer observer = new Observer();
    observer.remainingBytes = 2 * "a@1".length();

    assertThat(client.getAllAsync(TABLE, List.of("a", "b"), 0, LONG_DURATION, observer).join())
        .hasSize(2);
    CompletableFuture<?> refused =
        client.getAllAsync(TABLE, List.of("c"), 0, LONG_DURATION, observer);

    waitUntil(refused::isCancelled);
    assertThat(client.getMetrics().pendingLookupCount()).isZero();
    assertThat(client.getMetrics().errorCount()).isZero();
  }

  @Test
  void freesTheCapacityOfACallThatWaitsForAVersionAndEndsItOnceAbandoned() {
    EmbeddedClient client = startReadyClient();
    Observer observer = new Observer();
    CompletableFuture<?> waiting =
        client.getAllAsync(TABLE, List.of("a", "b"), 2, Duration.ofHours(24), observer);

    waitUntil(() -> observer.isAwaitingRouting);
    assertThat(client.getMetrics().pendingLookupCount()).isZero();
    observer.isAbandoned = true;

    waitUntil(waiting::isCancelled);
    assertThat(client.getMetrics().pendingLookupCount()).isZero();
  }

  @Test
  void isNotReadyWhileEveryServerIsSilent() {
    EmbeddedClient client = startReadyClient();

    cluster.servers.get(0).isUnresponsive = true;
    waitUntil(() -> !client.isReady());

    cluster.servers.get(0).isUnresponsive = false;
    waitUntil(client::isReady);
  }

  @Test
  void replacesASilentConnectionWhileItStarts() {
    cluster.startServers("a");
    ScriptedServer server = cluster.servers.get(0);
    server.isUnresponsive = true;
    EmbeddedClient client = cluster.startGatewayClient(/* hasVersionFloors= */ true);
    waitUntil(server::hasSubscriber);

    server.isRefusing = true;
    await().atMost(Duration.ofSeconds(90)).until(() -> server.refusedConnectionCount.get() > 0);

    server.isUnresponsive = false;
    server.isRefusing = false;
    waitUntil(client::isReady);
  }

  @Test
  void delayedLookupsOfABatchCallerBlockNoBatchOfAnotherCaller() {
    EmbeddedClient client = startReadyClient();
    cluster.setLookupHandlers(lookup -> {
      if (!lookup.key.equals("delayed")) {
        lookup.sendAnswer();
      }
    });
    Observer job = new Observer();
    job.caller = new ProxiedCaller(1, /* isBatch= */ true, /* isRateLimited= */ false);
    CompletableFuture<?> delayed =
        client.getAllAsync(
            TABLE, Collections.nCopies(10_000, "delayed"), 0, Duration.ofHours(1), job);
    waitUntil(() -> cluster.getLookupCounts().get(0) > 0);

    assertThat(client.getAll(TABLE, Collections.nCopies(20, "key"))).hasSize(20);
    assertThat(delayed).isNotDone();
  }

  private EmbeddedClient startReadyClient() {
    cluster.startServers("a");
    EmbeddedClient client = cluster.startGatewayClient(/* hasVersionFloors= */ false);
    waitUntil(client::isReady);
    return client;
  }
}
