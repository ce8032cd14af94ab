package io.flipstore.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/**
 * Replaces itself after a request with a long line. Netty's line buffer never shrinks, and an idle
 * connection would retain it outside the memory budget.
 */
final class HttpDecoder extends HttpRequestDecoder {
  /** Input arrives in smaller slices, so only a long line accumulates this much. */
  private static final int LONG_LINE_BYTES = 2 * InputGate.SLICE_BYTES;

  private final HttpDecoderConfig config;
  private boolean hasLongLine;

  HttpDecoder(HttpDecoderConfig config) {
    super(config);
    this.config = config;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    hasLongLine |= input.readableBytes() > LONG_LINE_BYTES;
    super.decode(context, input, messages);
    // After a failure, this decoder must stay, to discard all further input.
    if (hasLongLine
        && !messages.isEmpty()
        && messages.getLast() instanceof LastHttpContent last
        && last.decoderResult().isSuccess()) {
      // Netty passes the messages and then the remaining input to the replacement.
      context.pipeline().replace(this, context.name(), new HttpDecoder(config));
    }
  }
}
