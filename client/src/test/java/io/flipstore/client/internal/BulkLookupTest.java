package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Large values and very large batches, from one client with one server in each zone. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class BulkLookupTest {
  private final ClientTransport transport;

  BulkLookupTest(ClientTransport transport) {
    this.transport = transport;
  }

  private static final int LARGE_VALUES_PER_SECOND = 50;

  @Test
  void keepsLargeValuesInTheZoneWhileItHasCapacity() {
    Result result = createLargeValueModel().runLoad(0.7 * LARGE_VALUES_PER_SECOND, 1, 20);
    assertThat(result.errorShare()).isZero();
    assertThat(result.crossZoneShare()).isZero();
  }

  @Test
  void readsLargeValuesFromOtherZonesBeforeTheyTimeOut() {
    Result result = createLargeValueModel().runLoad(2 * LARGE_VALUES_PER_SECOND, 1, 20);
    assertThat(result.errorShare()).isZero();
    assertThat(result.crossZoneShare()).isLessThan(0.55);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void deliversLargeValuesAtCapacityDuringOverload(int loadFactor) {
    Result result =
        createLargeValueModel().runLoad(loadFactor * 3 * LARGE_VALUES_PER_SECOND, 1, 20);
    assertThat((1 - result.errorShare()) * loadFactor).isGreaterThan(0.9);
  }

  @Test
  void keepsTheQueueOfVeryLargeBatchesInTheClient() {
    QueueingModel model = createModel(100_000);
    List<CompletableFuture<?>> batches =
        Stream.<CompletableFuture<?>>generate(() -> model.clients.get(0).startRequest(10_000))
            .limit(4)
            .toList();
    int maxQueuedCount = 0;
    while (!batches.stream().allMatch(CompletableFuture::isDone)) {
      model.runUntil(model.nowNanos + MILLISECOND);
      maxQueuedCount = Math.max(maxQueuedCount, model.servers.get(0).queuedCount);
    }
    assertThat(batches).noneMatch(CompletableFuture::isCompletedExceptionally);
    // This is 2 ms of work, for which replies to small lookups may wait in the same socket.
    assertThat(maxQueuedCount).isLessThan(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 30})
  void completesAVeryLargeBatchOnANetworkWithJitter(int roundTripMillis) {
    QueueingModel model = createModel(100_000);
    model.roundTripNanos = roundTripMillis * MILLISECOND;
    model.servers.forEach(server -> server.meanJitterNanos = model.roundTripNanos / 2);
    assertThat(model.runLoad(0.5, 10_000, 10).errorShare()).isZero();
  }

  private QueueingModel createLargeValueModel() {
    QueueingModel model = createModel(LARGE_VALUES_PER_SECOND);
    model.servers.forEach(server -> server.hasLargeValues = true);
    return model;
  }

  private QueueingModel createModel(int serverLookupsPerSecond) {
    QueueingModel model = new QueueingModel(transport, 1, 1, serverLookupsPerSecond, 1);
    model.clients.subList(1, model.clients.size()).clear();
    return model;
  }
}
