package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static io.flipstore.client.internal.QueueingModel.expectFailureIf;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.LookupTimeoutException;
import io.flipstore.client.embedding.ClientTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Lookups that start while the disks or processes of all servers are stalled. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class SharedStallTest {
  private final ClientTransport transport;

  SharedStallTest(ClientTransport transport) {
    this.transport = transport;
  }

  private static final int SEED_COUNT = 6;

  @ParameterizedTest
  @CsvSource({"1,100", "1,500", "3,100", "3,500"})
  void busyClientFailsNoLookupInADiskStall(int serversPerZone, int lookupsPerSecond) {
    assertNoFailureInDiskStall(serversPerZone, lookupsPerSecond);
  }

  @Test
  void sparseClientFailsNoLookupInADiskStall() {
    assertNoFailureInDiskStall(/* serversPerZone= */ 3, /* lookupsPerSecond= */ 50);
  }

  /** The pause shrinks the windows, and cached answers cause duplicates that wait in them. */
  @ParameterizedTest
  @ValueSource(ints = {100, 500})
  void queuedDuplicateFailsNoLookupInADiskStall(int lookupsPerSecond) {
    assertNoFailureInDiskStallWithCache(/* serversPerZone= */ 1, lookupsPerSecond);
  }

  @Test
  void cachedAnswersSuppressNoPingInADiskStall() {
    assertNoFailureInDiskStallWithCache(/* serversPerZone= */ 3, /* lookupsPerSecond= */ 100);
  }

  @Test
  void busyClientFailsNoLookupInRepeatedDiskStallsOfLoadedServers() {
    expectFailureIf(
        transport == ClientTransport.UDP,
        "After several stalls, one that is shorter than the timeout fails hundreds",
        () -> {
          QueueingModel model =
              createModel(/* serversPerZone= */ 1, /* lookupsPerSecond= */ 500, 1);
          Random random = new Random(1);
          List<CompletableFuture<?>> lookups = runLookups(model, 500, 2000);
          for (int stallIndex = 0; stallIndex < 10; stallIndex++) {
            model.servers.forEach(
                server -> server.diskBusyUntilNanos = model.nowNanos + 800 * MILLISECOND);
            for (int millis = 0; millis < 1200; millis += 200) {
              model.servers.forEach(server ->
                  server.pausedUntilNanos = model.nowNanos + random.nextInt(60) * MILLISECOND);
              lookups.addAll(runLookups(model, 500, 200));
            }
          }

          assertThat(lookups.stream().filter(CompletableFuture::isCompletedExceptionally).count())
              .isZero();
        });
  }

  @Test
  void failsFastInAPauseFiveSecondsAfterAnother() {
    assertThat(countTimeoutsInSecondPause(/* gapMillis= */ 5000, /* lookupsPerSecond= */ 100))
        .isZero();
  }

  @Test
  @ExpectedToFail("A few lookups from the start of the second pause wait for their timeout")
  void failsFastInAPause100MillisAfterAnother() {
    assertThat(countTimeoutsInSecondPause(/* gapMillis= */ 100, /* lookupsPerSecond= */ 500))
        .isZero();
  }

  private void assertNoFailureInDiskStall(int serversPerZone, int lookupsPerSecond) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      QueueingModel model = createModel(serversPerZone, lookupsPerSecond, seed);
      model.servers.forEach(
          server -> server.diskBusyUntilNanos = model.nowNanos + 800 * MILLISECOND);
      assertThat(model.runLoad(lookupsPerSecond, 1, 3).errorShare()).isZero();
    }
  }

  private void assertNoFailureInDiskStallWithCache(int serversPerZone, int lookupsPerSecond) {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      QueueingModel model = createModel(serversPerZone, lookupsPerSecond, seed);
      pauseServers(model, 1500);
      runLookups(model, lookupsPerSecond, 4000);
      for (int count = 0; count < 4; count++) {
        for (ModelServer server : model.servers) {
          server.cachedShare = 0.1;
          server.diskBusyUntilNanos = model.nowNanos + 800 * MILLISECOND;
        }
        assertThat(runLookups(model, lookupsPerSecond, 3000))
            .filteredOn(CompletableFuture::isCompletedExceptionally)
            .isEmpty();
      }
    }
  }

  private long countTimeoutsInSecondPause(int gapMillis, int lookupsPerSecond) {
    return LongStream.rangeClosed(1, SEED_COUNT)
        .map(seed -> {
          QueueingModel model = createModel(/* serversPerZone= */ 2, lookupsPerSecond, seed);
          pauseServers(model, 2000);
          runLookups(model, lookupsPerSecond, 2000 + gapMillis);
          pauseServers(model, 4000);
          List<CompletableFuture<?>> lookups = runLookups(model, lookupsPerSecond, 2000);
          model.runUntil(model.nowNanos + 1100 * MILLISECOND);
          assertThat(lookups).allMatch(CompletableFuture::isCompletedExceptionally);
          return lookups.stream()
              .map(lookup -> lookup.handle((unused, failure) -> failure).join())
              .filter(LookupTimeoutException.class::isInstance)
              .count();
        })
        .sum();
  }

  private QueueingModel createModel(int serversPerZone, int lookupsPerSecond, long seed) {
    QueueingModel model = new QueueingModel(transport, 1, serversPerZone, 100_000, 1, seed);
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    model.runLoad(lookupsPerSecond, 1, 4);
    return model;
  }

  private void pauseServers(QueueingModel model, int millis) {
    model.servers.forEach(
        server -> server.pausedUntilNanos = model.nowNanos + millis * MILLISECOND);
  }

  private List<CompletableFuture<?>> runLookups(
      QueueingModel model, int lookupsPerSecond, int millis) {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (int index = 0; index < millis * lookupsPerSecond / 1000; index++) {
      lookups.add(model.clients.get(0).startRequest(1));
      model.runUntil(model.nowNanos + 1000 * MILLISECOND / lookupsPerSecond);
    }
    return lookups;
  }
}
