package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class RestartingEventLoopTest {
  @Test
  void continuesAfterAnErrorAndRepeatsAListenerThatFails() {
    AtomicBoolean isFailureDue = new AtomicBoolean(true);
    IoHandlerFactory factory =
        executor -> {
          IoHandler handler = Transport.NIO.createIoHandlerFactory().newHandler(executor);
          return (IoHandler)
              Proxy.newProxyInstance(
                  IoHandler.class.getClassLoader(),
                  new Class<?>[] {IoHandler.class},
                  (proxy, method, arguments) -> {
                    if (method.getName().equals("run") && isFailureDue.getAndSet(false)) {
                      throw new OutOfMemoryError("in the loop");
                    }
                    return method.invoke(handler, arguments);
                  });
        };
    EventLoopGroup group = RestartingEventLoop.createGroup(1, "restarting", factory);
    RestartingEventLoop loop = (RestartingEventLoop) group.next();
    List<String> messages = new CopyOnWriteArrayList<>();
    loop.restartListeners.add(failure -> {
      messages.add(failure.getMessage());
      if (messages.size() == 1) {
        throw new OutOfMemoryError("in the listener");
      }
    });

    try {
      assertThat(loop.submit(loop::isShuttingDown))
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(false);
      assertThat(messages).containsExactly("in the loop", "in the listener");
    } finally {
      group.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  /** The last client's close ends the loop from one of its tasks. */
  @Test
  void closesItsChannelsAfterAShutdownThatBeganInATask() throws InterruptedException {
    EventLoopGroup group =
        RestartingEventLoop.createGroup(1, "restarting", Transport.NIO.createIoHandlerFactory());
    Channel channel = new NioSocketChannel();
    group.register(channel).sync();

    group.execute(() -> {
      var unused = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    });
    group.terminationFuture().sync();

    assertThat(channel.isOpen()).isFalse();
  }
}
