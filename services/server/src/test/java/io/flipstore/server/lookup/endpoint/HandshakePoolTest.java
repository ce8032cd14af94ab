package io.flipstore.server.lookup.endpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class HandshakePoolTest {
  @Test
  void skipsTheHandshakesOfClosedChannels() {
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    CompletableFuture<Void> end = new CompletableFuture<>();
    try (HandshakePool pool = new HandshakePool(1)) {
      pool.createExecutor(new EmbeddedChannel()).execute(release::join);
      pool.createExecutor(new EmbeddedChannel()).execute(() -> order.add("old"));
      EmbeddedChannel closed = new EmbeddedChannel();
      pool.createExecutor(closed).execute(() -> order.add("closed"));
      pool.createExecutor(new EmbeddedChannel()).execute(() -> order.add("new"));
      pool.createExecutor(new EmbeddedChannel()).execute(() -> end.complete(null));
      closed.close().syncUninterruptibly();
      release.complete(null);
      end.join();
    }

    assertThat(order).containsExactly("old", "new");
  }
}
