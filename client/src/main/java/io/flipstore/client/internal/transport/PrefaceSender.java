package io.flipstore.client.internal.transport;

import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** Exchanges {@link Frames#LARGE_VALUE_PREFACE}, and only then reports the connection as active. */
final class PrefaceSender extends ChannelInboundHandlerAdapter {
  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to the pipeline.
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(
        Unpooled.buffer(1).writeByte(Frames.LARGE_VALUE_PREFACE), context.voidPromise());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    boolean isPreface =
        input.readableBytes() == 1 && input.readByte() == Frames.LARGE_VALUE_PREFACE;
    input.release();
    if (!isPreface) {
      throw new ProtocolException(
          "The server did not return the preface of a large-value connection");
    }
    context.fireChannelActive();
    context.pipeline().remove(this);
  }
}
