package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;

/**
 * Sends large output one slice per cycle of the event loop, so that the loop's other connections
 * never wait while a whole value is copied and encrypted. Netty's {@code ChunkedWriteHandler} would
 * not yield to them while the caller reads quickly. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each write reports its failure to its promise.
final class SlicingWriter extends ChannelOutboundHandlerAdapter {
  static final int SLICE_BYTES = 128 << 10;

  private final Runnable progressListener;

  /** Its bytes count against the channel's writability. */
  private CoalescingBufferQueue backlog;

  private int unflushedBytes;
  private boolean isSending;

  SlicingWriter(Channel channel, Runnable progressListener) {
    this.progressListener = progressListener;
    backlog = createBacklog(channel);
  }

  private static CoalescingBufferQueue createBacklog(Channel channel) {
    return new CoalescingBufferQueue(channel, 4, /* updateWritability= */ true);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf buffer = (ByteBuf) message;
    if (backlog.isEmpty() && buffer.readableBytes() <= SLICE_BYTES - unflushedBytes) {
      unflushedBytes += buffer.readableBytes();
      context.write(buffer, promise);
    } else {
      backlog.add(buffer, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    unflushedBytes = 0;
    context.flush();
    scheduleSlice(context);
  }

  private void scheduleSlice(ChannelHandlerContext context) {
    if (!isSending && !backlog.isEmpty()) {
      isSending = true;
      // Unlike execute, schedule lets the loop read its sockets first.
      context.executor().schedule(() -> sendSlice(context), 0, MILLISECONDS);
    }
  }

  private void sendSlice(ChannelHandlerContext context) {
    ChannelPromise sent = context.newPromise();
    context.writeAndFlush(backlog.remove(SLICE_BYTES, sent), sent);
    sent.addListener(_ -> {
      isSending = false;
      if (sent.isSuccess()) {
        if (backlog.isEmpty()) {
          // The queue's array never shrinks, and an idle connection would retain it.
          backlog = createBacklog(context.channel());
        }
        progressListener.run();
        scheduleSlice(context);
      } else {
        context.close();
        backlog.releaseAndFailAll(sent.cause());
      }
    });
  }
}
