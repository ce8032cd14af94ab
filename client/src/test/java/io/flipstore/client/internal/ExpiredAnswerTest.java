package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A client whose servers answer after the timeout, which empties its retry budget. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class ExpiredAnswerTest {
  private final QueueingModel model;

  ExpiredAnswerTest(ClientTransport transport) {
    model = new QueueingModel(transport, 1, 3, 10_000, 1, /* seed= */ 1);
  }

  @ParameterizedTest
  @CsvSource({
    "1000,1100,false",
    "1000,3000,false",
    "300,1600,false",
    "50,3000,false",
    "4000,600,true",
    "1000,900,true"
  })
  void leavesItsSlowZoneAfterASharedSlowdown(
      int intervalMillis, int replyDelayMillis, boolean hasLargeValues) {
    model.servers.forEach(server -> server.hasLargeValues = hasLargeValues);
    runLookups(intervalMillis, 10);
    model.servers.forEach(server -> server.replyDelayNanos = replyDelayMillis * MILLISECOND);
    runLookups(intervalMillis, 6);
    model
        .findServers(server -> !server.zone.equals("a"))
        .forEach(server -> server.replyDelayNanos = 0);
    runLookups(intervalMillis, 6);

    List<CompletableFuture<?>> lookups = runLookups(intervalMillis, 60);
    model.runUntil(model.nowNanos + model.timeoutNanos);
    assertThat(lookups).allMatch(lookup -> lookup.isDone() && !lookup.isCompletedExceptionally());
  }

  @Test
  void sendsFewHedgesWhileAllServersAreSlow() {
    runLookups(/* intervalMillis= */ 50, 10);
    model.servers.forEach(server -> server.replyDelayNanos = 1600 * MILLISECOND);
    runLookups(/* intervalMillis= */ 50, 10);
    model.clients.get(0).state.counters.hedgeCount.reset();

    runLookups(/* intervalMillis= */ 50, 60);
    // One probe every five seconds, which may reach both other zones.
    assertThat(model.clients.get(0).state.counters.hedgeCount.sum()).isBetween(1L, 24L);
  }

  private List<CompletableFuture<?>> runLookups(int intervalMillis, int seconds) {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (int index = 0; index < seconds * 1000 / intervalMillis; index++) {
      lookups.add(model.clients.get(0).startRequest(1));
      model.runUntil(model.nowNanos + intervalMillis * MILLISECOND);
    }
    return lookups;
  }
}
