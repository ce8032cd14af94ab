package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A client with one lookup every two seconds, whose retry budget only time restores. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class SparseClientBudgetTest {
  private final QueueingModel model;

  SparseClientBudgetTest(ClientTransport transport) {
    model = new QueueingModel(transport, 1, 1, 10_000, 1, /* seed= */ 1);
  }

  @Test
  void leavesASlowServerAfterASharedSlowdown() {
    runLookups(5);
    model.servers.forEach(server -> server.replyDelayNanos = 1600 * MILLISECOND);
    runLookups(3);
    model
        .findServers(server -> !server.zone.equals("a"))
        .forEach(server -> server.replyDelayNanos = 0);
    runLookups(10);

    assertThat(runLookups(10)).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  private List<CompletableFuture<?>> runLookups(int lookupCount) {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (int index = 0; index < lookupCount; index++) {
      lookups.add(model.clients.get(0).startRequest(1));
      model.runUntil(model.nowNanos + 2000 * MILLISECOND);
    }
    return lookups;
  }
}
