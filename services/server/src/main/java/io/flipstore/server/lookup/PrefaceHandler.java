package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Reads the first byte of a connection, and moves one that begins with {@link
 * Frames#LARGE_VALUE_PREFACE} to its own event loop. Checksumming, encrypting and sending 16 MiB
 * takes milliseconds, for which no small lookup may wait.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
final class PrefaceHandler extends ChannelInboundHandlerAdapter {
  private final EventLoop largeValueLoop;
  private final Consumer<Channel> initializer;

  /**
   * {@code initializer} adds the lookup handlers to a channel that has reached its final event
   * loop.
   */
  PrefaceHandler(EventLoop largeValueLoop, Consumer<Channel> initializer) {
    this.largeValueLoop = largeValueLoop;
    this.initializer = initializer;
  }

  /**
   * Returns the transport of the event loop that can take over the sockets of {@code transport}.
   */
  static Transport selectLargeValueTransport(Transport transport) {
    return transport == Transport.NIO ? transport : Transport.EPOLL;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addFirst(new ReadTimeoutHandler(Connection.CLIENT_TIMEOUT_SECONDS, SECONDS));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    Channel channel = context.channel();
    ByteBuf input = (ByteBuf) message;
    channel.pipeline().remove(ReadTimeoutHandler.class);
    if (input.getByte(input.readerIndex()) != Frames.LARGE_VALUE_PREFACE) {
      initializer.accept(channel);
      context.fireChannelRead(input);
    } else {
      input.release();
      moveChannel(channel);
    }
    channel.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void moveChannel(Channel channel) throws IOException {
    if (channel instanceof IoUringSocketChannel socket) {
      // A channel cannot leave its ring, but its socket outlives it through a second descriptor.
      int descriptor = Libc.duplicateDescriptor(socket.fd().intValue());
      channel.close().addListener(_ -> registerChannel(new EpollSocketChannel(descriptor)));
    } else {
      channel.deregister().addListener(_ -> registerChannel(channel));
    }
  }

  private void registerChannel(Channel channel) {
    largeValueLoop
        .register(channel)
        .addListener(registration -> {
          if (registration.isSuccess()) {
            channel.writeAndFlush(Unpooled.buffer(1).writeByte(Frames.LARGE_VALUE_PREFACE));
            initializer.accept(channel);
          }
        });
  }
}
