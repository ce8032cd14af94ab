package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.wire.Lane;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It blocks the threads that all clients share")
class LargeValueCloseTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void closesAChannelThatIsNotRegisteredYet() throws Exception {
    EventLoop loop = SharedThreads.IO_LOOPS.acquireEventLoops(1).get(0);
    List<EventLoop> largeValueLoops =
        SharedThreads.LARGE_VALUE_LOOPS.acquireEventLoops(SharedThreads.LARGE_VALUE_THREAD_COUNT);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    // It accepts nothing, like a paused server.
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      largeValueLoops.forEach(blocked -> blocked.execute(resumption::join));
      await().atMost(TIMEOUT).until(() -> countPendingTasks(largeValueLoops) == 0);
      String address = "127.0.0.1:" + server.getLocalPort();
      TransportState state =
          new TransportState(
              ClientSettings.parseValues(Map.of("bootstrap", address)), new RoutingLog(0));
      Endpoint endpoint = new Endpoint(address, false, createPool(state, loop), System.nanoTime());
      loop.submit(() -> endpoint.acquireConnection(Lane.LARGE_VALUE, System.nanoTime())).sync();
      await().atMost(TIMEOUT).until(() -> countPendingTasks(largeValueLoops) > 0);

      loop.submit(endpoint::close).sync();
      resumption.complete(null);
      for (EventLoop resumed : largeValueLoops) {
        resumed.submit(() -> {}).sync();
      }

      assertThat(state.close()).succeedsWithin(TIMEOUT);
    } finally {
      resumption.complete(null);
      SharedThreads.LARGE_VALUE_LOOPS.releaseEventLoops();
      SharedThreads.IO_LOOPS.releaseEventLoops();
    }
  }

  static ConnectionPool createPool(TransportState state, EventLoop loop) {
    ConnectionListener listener =
        (ConnectionListener)
            Proxy.newProxyInstance(
                ConnectionListener.class.getClassLoader(),
                new Class<?>[] {ConnectionListener.class},
                (proxy, method, arguments) -> null);
    return new ConnectionPool(
        state,
        loop,
        listener,
        SocketConnection::openConnection,
        /* network= */ null,
        new SplittableRandom(1),
        System::nanoTime);
  }

  private static int countPendingTasks(List<EventLoop> loops) {
    return loops.stream().mapToInt(loop -> ((SingleThreadEventLoop) loop).pendingTasks()).sum();
  }
}
