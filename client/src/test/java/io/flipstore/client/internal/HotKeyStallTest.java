package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@ModelTest
class HotKeyStallTest {
  @Test
  void sendsFewLookupsOfAHotKeyWhileItsReplicasArePaused() {
    QueueingModel model = new QueueingModel(ClientTransport.UDP, 1, 1, 10_000, 1);
    model.servers.forEach(server -> server.statesLeases = true);
    model.runLoad(1000, 1, 1);
    model.servers.forEach(server -> {
      server.requestCount = 0;
      server.pausedUntilNanos = model.nowNanos + 300 * MILLISECOND;
    });

    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int count = 0; count < 400; count++) {
      calls.add(model.clients.get(0).startRequest(new byte[][] {new byte[Long.BYTES]}));
      model.runUntil(model.nowNanos + MILLISECOND);
    }

    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
    assertThat(model.servers.stream().mapToLong(server -> server.requestCount).sum())
        .isLessThan(20);
  }
}
