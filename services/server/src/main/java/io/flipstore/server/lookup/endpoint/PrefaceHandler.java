package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/**
 * Reads the first byte of a connection, and moves one that begins with {@link
 * Frames#LARGE_VALUE_PREFACE} to its own event loop. Checksumming, encrypting and sending 16 MiB
 * takes milliseconds, for which no small lookup may wait.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public // A failure closes the channel.
final class PrefaceHandler extends ChannelInboundHandlerAdapter {
  private final EventLoop largeValueLoop;
  private final Consumer<Channel> initializer;

  /**
   * {@code initializer} adds the lookup handlers to a channel that has reached its final event
   * loop.
   */
  public PrefaceHandler(EventLoop largeValueLoop, Consumer<Channel> initializer) {
    this.largeValueLoop = largeValueLoop;
    this.initializer = initializer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = context.channel();
    ByteBuf input = (ByteBuf) message;

    if (input.getByte(input.readerIndex()) != Frames.LARGE_VALUE_PREFACE) {
      initializer.accept(channel);
      context.fireChannelRead(input);
    } else {
      input.release();
      channel.deregister().addListener(_ -> registerChannel(channel));
    }
    channel.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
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
