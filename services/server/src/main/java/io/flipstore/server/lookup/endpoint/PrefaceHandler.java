package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/**
 * Reads the first byte of a connection, and returns it if it is {@link Frames#LARGE_VALUE_PREFACE}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
public final class PrefaceHandler extends ChannelInboundHandlerAdapter {
  private final Consumer<Channel> lookupInitializer;
  private final Consumer<Channel> largeValueInitializer;

  /** One of the initializers adds the next handlers: the second one after the preface. */
  public PrefaceHandler(
      Consumer<Channel> lookupInitializer, Consumer<Channel> largeValueInitializer) {
    this.lookupInitializer = lookupInitializer;
    this.largeValueInitializer = largeValueInitializer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = context.channel();
    ByteBuf input = (ByteBuf) message;

    if (input.getByte(input.readerIndex()) != Frames.LARGE_VALUE_PREFACE) {
      lookupInitializer.accept(channel);
      context.fireChannelRead(input);
    } else {
      input.release();
      channel.writeAndFlush(Unpooled.buffer(1).writeByte(Frames.LARGE_VALUE_PREFACE));
      largeValueInitializer.accept(channel);
    }
    channel.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
