package io.flipstore.server.lookup.endpoint;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a channel from the accepting event loop to its permanent one when its first frame begins.
 * Its TLS handshake has ended by then, so that no lookup waits for one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
public final class HandOffHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandOffHandler.class);

  private final EventLoop targetLoop;
  private final ChannelHandler frameHandler;
  private final ArrayDeque<Object> bufferedInput = new ArrayDeque<>(2);

  /** {@code frameHandler} replaces this handler on {@code targetLoop}, and receives all input. */
  public HandOffHandler(EventLoop targetLoop, ChannelHandler frameHandler) {
    this.targetLoop = targetLoop;
    this.frameHandler = frameHandler;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    bufferedInput.add(message);
    if (bufferedInput.size() == 1) {
      context.channel().deregister().addListener(_ -> registerChannel(context));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    bufferedInput.forEach(ReferenceCountUtil::release);
    bufferedInput.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void registerChannel(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (channel.isOpen()) {
      // A listener that is added before the registration runs before the next socket read.
      targetLoop.register(channel.newPromise().addListener(_ -> replayInput(context)));
    } else {
      handlerRemoved(context);
    }
  }

  private void replayInput(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      handlerRemoved(context);
      return;
    }
    context.pipeline().addLast(frameHandler);
    for (Object message; (message = bufferedInput.poll()) != null; ) {
      context.fireChannelRead(message);
    }
    context.fireChannelReadComplete();
    context.pipeline().remove(this).flush();
  }
}
