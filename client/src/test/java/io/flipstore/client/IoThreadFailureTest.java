package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.LONG_DURATION;
import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.embedding.RequestObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever is thrown on the I/O thread, every future completes and the client works afterwards. */
class IoThreadFailureTest {
  private static final Duration UNREACHED_TIMEOUT = Duration.ofHours(1);

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  /** Throws within the dispatcher, as an allocation there may. */
  private static final class FailingObserver implements RequestObserver {
    @Override
    public boolean tryKeepAnswer(int valueBytes) {
      throw new OutOfMemoryError("injected");
    }

    @Override
    public void recordRoutingWait() {
      throw new OutOfMemoryError("injected");
    }

    @Override
    public void recordDroppedValue(int valueBytes) {}

    @Override
    public void recordRestart() {}

    @Override
    public boolean isAbandoned() {
      return false;
    }
  }

  @BeforeEach
  void startServers() {
    cluster.startServers("a");
    cluster.setLookupHandlers(lookup -> {
      if (!lookup.key.equals("unanswered")) {
        lookup.sendAnswer();
      }
    });
  }

  /** A token of 99 fails while submissions are drained, and one of 0 while a reply is handled. */
  @ParameterizedTest
  @CsvSource({"0,false", "99,false", "0,true", "99,true"})
  void failsPendingLookupsAndRecovers(long minVersion, boolean isSidecar) {
    EmbeddedClient client =
        isSidecar ? cluster.startGatewayClient(true) : (EmbeddedClient) cluster.connectClient();
    waitUntil(client::isReady);
    CompletableFuture<?> pending = client.getAsync(TABLE, "unanswered", UNREACHED_TIMEOUT);

    CompletableFuture<?> failing =
        client.getAllAsync(
            TABLE, List.of("key"), minVersion, UNREACHED_TIMEOUT, new FailingObserver());

    for (CompletableFuture<?> future : List.of(pending, failing)) {
      assertThat(future)
          .failsWithin(LONG_DURATION)
          .withThrowableThat()
          .havingCause()
          .isInstanceOf(UnavailableException.class)
          .withCauseInstanceOf(OutOfMemoryError.class);
    }
    await()
        .atMost(LONG_DURATION)
        .ignoreException(UnavailableException.class)
        .until(() -> client.get(TABLE, "key").valueAsString().equals("key@1"));
    assertThat(client.getMetrics().pendingLookupCount()).isZero();
    client.close();
    waitUntil(() -> cluster.servers.get(0).getConnectionCount() == 0);
  }

  @Test
  void completesALookupWhoseListenerThrowsAnError() {
    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder.lookupListener((table, latencyNanos, hitCount, absentCount, errorCount) -> {
              throw new NoClassDefFoundError("injected");
            }));

    assertThat(client.getAsync(TABLE, "key")).succeedsWithin(LONG_DURATION);
  }
}
