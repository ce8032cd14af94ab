package io.flipstore.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedList;
import java.util.Queue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connection is read, and passes its input to the decoders in slices while the
 * {@link ReplyQueue} and the memory budget have room. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each task checks whether it is still needed.
final class InputGate extends ChannelDuplexHandler {
  /** The most that one socket read returns, and so that a paused connection holds. */
  static final int MAX_READ_BYTES = 8 << 10;

  /** How long both directions may be blocked before the connection closes. */
  static final long DEADLOCK_TIMEOUT_MILLIS = 10_000;

  static final int SLICE_BYTES = 1024;

  private static final int MIN_SLICE_BYTES = 16;

  private static final int BUFFER_OVERHEAD_BYTES = 128;
  private static final long DRAIN_POLL_MILLIS = 10;
  private static final long LINGER_INTERVAL_MILLIS = 200;
  private static final int MAX_LINGER_INTERVALS = 25;
  private static final long RESET_POLL_MILLIS = 1000;

  /** Linux's {@code TCP_CLOSE}, which follows a reset or a keep-alive timeout. */
  private static final int TCP_STATE_CLOSE = 7;

  private final ReplyQueue queue;
  private final MemoryAccount memory;
  private final PartialRequest partialRequest;
  private final Channel channel;

  @SuppressWarnings("JdkObsolete") // An idle connection would retain an ArrayDeque's array.
  private final Queue<ByteBuf> buffers = new LinkedList<>();

  private @Nullable ChannelHandlerContext handlerContext;
  private @Nullable Future<?> resetCheck;
  private boolean isReading = true;
  private boolean isDecoding;
  private boolean isEndOfInputPending;
  private boolean isLingering;
  private boolean isDeadlockCheckScheduled;

  /** Whether the socket has been polled without result since this was last set. */
  private boolean isQuiet;

  InputGate(ReplyQueue queue, Channel channel) {
    this.queue = queue;
    this.channel = channel;
    memory = queue.memory;
    partialRequest = queue.partialRequest;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    isQuiet = false;
    buffers.add(input);
    memory.chargeBytes(countBytes(input));
    decodeInput(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // A socket read that ends within a TLS record causes no channelRead.
    isQuiet = false;
    context.fireChannelReadComplete();
  }

  @Override
  public void read(ChannelHandlerContext context) {
    // Decoders request reads for an incomplete message even while auto-read is off.
    if (isReading) {
      context.read();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof ChannelInputShutdownEvent)) {
      context.fireUserEventTriggered(event);
    } else if (isLingering) {
      context.close();
    } else {
      isEndOfInputPending = true;
      decodeInput(context);
      scheduleResetCheck();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardInput();
    if (resetCheck != null) {
      resetCheck.cancel(false);
    }
    context.fireChannelInactive();
  }

  /** Continues after replies were written, or after the output has stalled. */
  void resumeInput() {
    if (handlerContext != null && !isDecoding && (!isReading || !buffers.isEmpty())) {
      decodeInput(handlerContext);
      handlerContext.fireChannelReadComplete();
    }
  }

  /** Closes the connection once it has answered the input that has arrived, in the socket too. */
  void drainInput() {
    if (queue.isClosing()) {
      return;
    }
    boolean isEmpty =
        isReading
            && buffers.isEmpty()
            && (!partialRequest.isIncomplete() || queue.isRefusingRequests());
    if (isEmpty && isQuiet) {
      queue.closeAfterReplies();
    } else {
      isQuiet = isEmpty;
      // The event loop polls the socket before it runs a scheduled task.
      channel.eventLoop().schedule(this::drainInput, isEmpty ? 0 : DRAIN_POLL_MILLIS, MILLISECONDS);
    }
  }

  /**
   * Ends the output, and closes once the caller has stopped sending. A close with unread input
   * would reset the connection, which discards the replies in the socket's send buffer.
   */
  void closeGracefully() {
    if (!(channel instanceof DuplexChannel socket) || socket.isInputShutdown()) {
      channel.close();
      return;
    }
    isLingering = true;
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> socket.shutdownOutput());
    isQuiet = false;
    closeWhenQuiet(MAX_LINGER_INTERVALS);
  }

  /** A half-closed socket is not read, so nothing else reports a reset before the next write. */
  private void scheduleResetCheck() {
    if (channel.isOpen()) {
      resetCheck =
          channel.eventLoop().schedule(this::closeIfReset, RESET_POLL_MILLIS, MILLISECONDS);
    }
  }

  private void closeIfReset() {
    if (channel.isOpen() && channel instanceof EpollSocketChannel socket) {
      if (socket.tcpInfo().state() == TCP_STATE_CLOSE) {
        channel.close();
      } else {
        scheduleResetCheck();
      }
    }
  }

  private void closeWhenQuiet(int remainingIntervals) {
    if (isQuiet || remainingIntervals == 0) {
      channel.close();
    } else {
      isQuiet = true;
      channel
          .eventLoop()
          .schedule(
              () -> closeWhenQuiet(remainingIntervals - 1), LINGER_INTERVAL_MILLIS, MILLISECONDS);
    }
  }

  private void decodeInput(ChannelHandlerContext context) {
    if (isDecoding) {
      return;
    }
    isDecoding = true;
    while (!buffers.isEmpty() && !queue.isClosing() && canDecode()) {
      ByteBuf slice = removeSlice(selectSliceBytes());
      partialRequest.recordInput(slice.readableBytes());
      context.fireChannelRead(slice);
    }
    if (queue.isClosing()) {
      discardInput();
    }
    partialRequest.chargeUndecodedBytes();
    if (isEndOfInputPending && buffers.isEmpty()) {
      isEndOfInputPending = false;
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      queue.closeAfterReplies();
    }
    isDecoding = false;
    updateReading();
  }

  private boolean canDecode() {
    return !queue.isFull() && (queue.isIdle() || memory.hasRoomForInput());
  }

  /**
   * Without room in the budget, a slice is no longer than what its request already has. A pipeline
   * is then parsed about one request at a time, and a large request still takes few slices.
   */
  private int selectSliceBytes() {
    return memory.hasRoomForInput()
        ? SLICE_BYTES
        : Math.clamp(partialRequest.getInputBytes(), MIN_SLICE_BYTES, SLICE_BYTES);
  }

  private ByteBuf removeSlice(int maxBytes) {
    ByteBuf first = buffers.element();
    if (first.readableBytes() > maxBytes) {
      return first.readRetainedSlice(maxBytes);
    }
    memory.releaseBytes(countBytes(first));
    return buffers.remove();
  }

  private void updateReading() {
    // A caller that writes a whole pipeline first reads no reply until the gateway has taken it.
    boolean isOutputStalled = memory.outputWait.isStalled();
    isReading = buffers.isEmpty() || (isOutputStalled && memory.hasRoomForInput());
    isQuiet &= isReading;
    channel.config().setAutoRead(isReading);
    memory.inputWait.setWaiting(buffers.isEmpty() && partialRequest.isIncomplete());
    if (isOutputStalled && !isReading && !isDeadlockCheckScheduled) {
      isDeadlockCheckScheduled = true;
      channel.eventLoop().schedule(this::closeIfDeadlocked, DEADLOCK_TIMEOUT_MILLIS, MILLISECONDS);
    }
  }

  private void closeIfDeadlocked() {
    resumeInput();
    isDeadlockCheckScheduled = false;
    if (!isReading && memory.outputWait.isStalled()) {
      channel.close();
    }
  }

  private void discardInput() {
    for (ByteBuf buffer; (buffer = buffers.poll()) != null; ) {
      memory.releaseBytes(countBytes(buffer));
      buffer.release();
    }
  }

  private static long countBytes(ByteBuf buffer) {
    return (long) buffer.capacity() + BUFFER_OVERHEAD_BYTES;
  }
}
