package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import io.netty.util.concurrent.Future;

/**
 * Sends large output one slice per cycle of the event loop, so that the loop's other connections
 * never wait while a whole value is copied and encrypted. Netty's {@code ChunkedWriteHandler} would
 * not yield to them while the caller reads quickly. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each write reports its failure to its promise.
final class SlicingWriter extends ChannelOutboundHandlerAdapter {
  static final int SLICE_BYTES = 128 << 10;

  /** Longer than TCP's minimum retransmission timeout. */
  static final long STALL_TIMEOUT_MILLIS = 250;

  private final StalledConnections stalledConnections;

  /** Its bytes count against the channel's writability. */
  private final CoalescingBufferQueue backlog;

  private int unflushedBytes;
  private boolean isSending;

  SlicingWriter(Channel channel, StalledConnections stalledConnections) {
    this.stalledConnections = stalledConnections;
    backlog = new CoalescingBufferQueue(channel, 4, /* updateWritability= */ true);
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
    if (!sent.isDone()) {
      watchForStall(context.channel(), sent);
    }
    sent.addListener(_ -> {
      isSending = false;
      if (sent.isSuccess()) {
        scheduleSlice(context);
      } else {
        context.close();
        backlog.releaseAndFailAll(sent.cause());
      }
    });
  }

  private void watchForStall(Channel channel, ChannelPromise sent) {
    Future<?> timeout =
        channel
            .eventLoop()
            .schedule(
                () -> stalledConnections.addChannel(channel, backlog.readableBytes()),
                STALL_TIMEOUT_MILLIS,
                MILLISECONDS);
    sent.addListener(_ -> {
      if (!timeout.cancel(false)) {
        stalledConnections.removeChannel(channel);
      }
    });
  }
}
