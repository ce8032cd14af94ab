package io.flipstore.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time, input and unread replies of a connection that has not presented a valid token,
 * and leaves the pipeline once it has.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the outcome of a close.
final class AuthenticationLimits extends SimpleChannelInboundHandler<ByteBuf> {
  static final long TIMEOUT_SECONDS = 30;
  private static final int MAX_INPUT_BYTES = 32 << 10;
  private static final int MAX_QUEUED_REPLIES = 100;

  /** One read can hold the token and megabytes after it, so the limits are checked per slice. */
  private static final int SLICE_BYTES = 256;

  private final Session session;
  private final ReplyQueue queue;
  private @Nullable Future<?> timeout;
  private int inputBytes;
  private boolean isExceeded;

  AuthenticationLimits(Session session, ReplyQueue queue) {
    this.session = session;
    this.queue = queue;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (input.isReadable() && !isExceeded) {
      int length = Math.min(SLICE_BYTES, input.readableBytes());
      inputBytes += length;
      context.fireChannelRead(input.readBytes(length));
      if (session.isAuthenticated()) {
        context.fireChannelRead(input.retain());
        context.pipeline().remove(this);
        return;
      }
      if (inputBytes > MAX_INPUT_BYTES || queue.getReplyCount() > MAX_QUEUED_REPLIES) {
        isExceeded = true;
        queue.closeAfterReplies();
      }
    }
  }
}
