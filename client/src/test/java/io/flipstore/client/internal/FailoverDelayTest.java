package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On the model's clock, because a busy machine's real delays would justify further hedges. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class FailoverDelayTest {
  private final ClientTransport transport;

  FailoverDelayTest(ClientTransport transport) {
    this.transport = transport;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stopsFailingOverWhenEveryServerAnswersLate(long seed) {
    QueueingModel model =
        new QueueingModel(transport, 2, 1, 100_000, /* clientsPerZone= */ 0, seed);
    model.timeoutNanos = 30_000 * MILLISECOND;
    model.clientSettings.putAll(
        Map.of(
            "client.timeout", "30s",
            "client.min_hedge_delay", "5ms",
            "client.max_hedge_delay", "30s",
            "client.failover_delay", "5ms",
            "client.hedge_budget", 0));
    for (ModelServer server : model.servers) {
      server.replyDelayNanos = 30 * MILLISECOND;
      server.meanJitterNanos = MILLISECOND;
    }
    model.startClients(1);
    model.runUntil(model.nowNanos + 1000 * MILLISECOND);

    // With a fixed failover delay, only the retry budget would limit the hedges.
    assertThat(countHedges(model, 10)).isPositive();
    assertThat(countHedges(model, 30)).isZero();
  }

  private long countHedges(QueueingModel model, int lookupCount) {
    ModelClient client = model.clients.get(0);
    for (int index = 0; index < lookupCount; index++) {
      CompletableFuture<?> lookup = client.startRequest(1);
      while (!lookup.isDone()) {
        model.runUntil(model.nowNanos + MILLISECOND);
      }
      assertThat(lookup).isCompleted();
    }
    return client.state.counters.hedgeCount.sumThenReset();
  }
}
