package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import io.flipstore.runtime.http.HttpException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the lookups of one connection concurrently and writes their replies in request order.
 * Confined to the connection's event loop, on which the client also completes its lookups.
 *
 * <p>A reply may wait in the queue while a newer version is delivered ahead of it, so its version
 * is checked against the floor when it is written: a lower one is looked up again, and a higher one
 * waits until it is on disk.
 *
 * <p>Memory is bounded for a caller that does not read. The socket is not read while too many keys
 * are queued, and values beyond a byte limit are discarded and looked up again in their turn.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Callbacks and exceptionCaught handle every failure.
final class ReplyQueue extends ChannelDuplexHandler {
  static final int MAX_QUEUED_ITEMS = 2048;
  private static final long MAX_BUFFERED_VALUE_BYTES = 4 << 20;
  private static final int MAX_OUTPUT_BYTES = 64 << 10;

  /** Below this size, a copy costs less than a buffer of its own. */
  private static final int MIN_WRAPPED_BYTES = 256;

  private record WaitingRead(Reply reply, TableRead read) {}

  private final Backend backend;
  private final LookupThrottle throttle;
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
  private final Channel channel;
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private final Runnable writeTask = this::writeReadyReplies;
  private @Nullable ByteBuf output;
  private int queuedKeyCount;
  private long queuedRequestBytes;
  private long bufferedValueBytes;
  private boolean isWriteScheduled;
  private boolean isSuspended;
  private boolean isClosing;

  ReplyQueue(Backend backend, Channel channel, LookupThrottle throttle) {
    this.throttle = throttle;
    this.backend = backend;
    this.channel = channel;
  }

  void addReply(Reply reply) {
    if (isClosing) {
      return;
    }
    replies.add(reply);
    queuedKeyCount += reply.getKeyCount();
    queuedRequestBytes += reply.requestBytes;
    for (TableRead read : reply.reads) {
      if (!reply.hasFailed()) {
        startRead(reply, read);
      }
    }
    if (reply.reads.isEmpty() || reply.hasFailed()) {
      scheduleWrite();
    }
    if (isFull()) {
      channel.config().setAutoRead(false);
    }
  }

  int getReplyCount() {
    return replies.size();
  }

  /** Ignores further requests, and closes the connection after the replies that are queued. */
  void closeAfterReplies() {
    isClosing = true;
    scheduleWrite();
  }

  /**
   * Returns the buffer in which consecutive replies are coalesced. Only reply writers may use it.
   */
  ByteBuf getOutput() {
    if (output != null && output.readableBytes() >= MAX_OUTPUT_BYTES) {
      writeOutput();
    }
    if (output == null) {
      output = channel.alloc().ioBuffer();
    }
    return output;
  }

  /** Appends {@code value} to the output, and leaves large copies to the {@link SlicingWriter}. */
  void writeValue(byte[] value) {
    if (value.length < (channel.isWritable() ? MAX_OUTPUT_BYTES : MIN_WRAPPED_BYTES)) {
      getOutput().writeBytes(value);
    } else {
      writeOutput();
      channel.write(Unpooled.wrappedBuffer(value), channel.voidPromise());
    }
  }

  @Override
  public void read(ChannelHandlerContext context) {
    // Decoders request reads for an incomplete message even while auto-read is off.
    if (!isFull()) {
      context.read();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    scheduleWrite();
    context.fireChannelWritabilityChanged();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    context.fireUserEventTriggered(event);
    if (event instanceof ChannelInputShutdownEvent) {
      closeAfterReplies();
    }
  }

  private boolean isFull() {
    return !waitingReads.isEmpty()
        || replies.size() + queuedKeyCount >= MAX_QUEUED_ITEMS
        || queuedRequestBytes >= Gateway.MAX_REQUEST_BYTES;
  }

  private void startRead(Reply reply, TableRead read) {
    read.isInFlight = true;
    // A caller that sends one key at a time cannot add much, and must not wait behind pipelines.
    if (throttle.hasRoom() || queuedKeyCount == 1) {
      submitRead(reply, read);
      return;
    }
    if (waitingReads.isEmpty()) {
      throttle.awaitTurn(this::submitWaitingReads);
    }
    waitingReads.add(new WaitingRead(reply, read));
  }

  private void submitWaitingReads() {
    if (!channel.isActive()) {
      waitingReads.clear();
    }
    for (int keyCount = 0; keyCount < LookupThrottle.KEYS_PER_TURN && !waitingReads.isEmpty(); ) {
      WaitingRead next = waitingReads.remove();
      keyCount += next.read().keys.size();
      submitRead(next.reply(), next.read());
    }
    if (!waitingReads.isEmpty()) {
      throttle.awaitTurn(this::submitWaitingReads);
    }
    scheduleWrite();
  }

  private void submitRead(Reply reply, TableRead read) {
    CompletableFuture<List<LookupResult>> future;
    try {
      future =
          reply.timeout == null
              ? backend.client().getAllAsync(read.table, read.keys, read.minVersion)
              : backend.client().getAllAsync(read.table, read.keys, read.minVersion, reply.timeout);
    } catch (IllegalArgumentException e) {
      reply.setFailure(e);
      return;
    }
    throttle.acquireKeys(read.keys.size());
    future.whenComplete((results, failure) -> {
      finishRead(reply, read, results, failure);
      throttle.releaseKeys(read.keys.size());
    });
  }

  private void finishRead(
      Reply reply, TableRead read, List<LookupResult> results, @Nullable Throwable failure) {
    read.isInFlight = false;
    if (failure != null) {
      reply.setFailure(failure);
    } else if (!reply.hasFailed()) {
      read.results = results;
      bufferedValueBytes += read.countValueBytes();
      boolean isWrittenNext = reply == replies.peek() && channel.isWritable();
      if (bufferedValueBytes > MAX_BUFFERED_VALUE_BYTES && !isWrittenNext) {
        discardResults(read);
      }
    }
    scheduleWrite();
  }

  private void discardResults(TableRead read) {
    bufferedValueBytes -= read.countValueBytes();
    read.results = List.of();
  }

  private void scheduleWrite() {
    if (!isWriteScheduled && channel.isActive()) {
      isWriteScheduled = true;
      channel.eventLoop().execute(writeTask);
    }
  }

  private void writeReadyReplies() {
    isWriteScheduled = false;
    try {
      while (!replies.isEmpty() && channel.isWritable() && prepareReply(replies.element())) {
        Reply reply = replies.remove();
        queuedKeyCount -= reply.getKeyCount();
        queuedRequestBytes -= reply.requestBytes;
        reply.write();
        for (TableRead read : reply.reads) {
          discardResults(read);
        }
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      // A missing or partial reply would pair all later replies with the wrong requests.
      channel.pipeline().fireExceptionCaught(e);
      replies.clear();
    }
    writeOutput();
    channel.flush();
    if (isClosing && replies.isEmpty()) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    } else if (!isFull()) {
      channel.config().setAutoRead(true);
    }
  }

  private void writeOutput() {
    if (output != null) {
      channel.write(output, channel.voidPromise());
      output = null;
    }
  }

  /** Returns whether {@code reply} can be written now; if not, starts what it still needs. */
  private boolean prepareReply(Reply reply) {
    if (isSuspended || reply.hasFailed()) {
      return !isSuspended;
    }
    if (reply.prerequisite != null) {
      suspendUntil(reply.prerequisite, reply);
      reply.prerequisite = null;
      return false;
    }
    FloorStore floors = backend.floors();
    for (TableRead read : reply.reads) {
      if (read.results.isEmpty()) {
        if (!read.isInFlight) {
          startRead(reply, read);
        }
        return false;
      }
      if (read.getVersion() > read.maxVersion) {
        reply.setFailure(
            new HttpException(
                410,
                "version_gone",
                "Version %d of table '%s' has been replaced; repeat the lookups from the first"
                    .formatted(read.maxVersion, read.table)));
        return true;
      }
      if (floors != null) {
        String dataset = backend.client().getDataset(read.table);
        long datasetFloor = floors.getFloor(dataset);
        // A table keeps the floor that it had before it joined its dataset.
        long floor = Math.max(datasetFloor, floors.getFloor(read.table));
        if (read.getVersion() < floor) {
          restartReadsBelow(read.table, floor);
          return false;
        }
        if (read.getVersion() > datasetFloor && !floors.tryRaiseFloor(dataset, read.getVersion())) {
          suspendUntil(floors.saveFloors(Map.of(dataset, read.getVersion())), reply);
          return false;
        }
      }
    }
    if (reply.reads.size() > 1 && restartMismatchedReads(reply)) {
      return false;
    }
    CompletableFuture<?> encoding = reply.startEncodingIfLarge();
    if (encoding != null) {
      // The floor may rise meanwhile, so the checks above run again afterwards.
      suspendUntil(encoding, reply);
    }
    return encoding == null;
  }

  /**
   * Repeats the reads that are older than another of the same dataset, and returns whether any was.
   */
  private boolean restartMismatchedReads(Reply reply) {
    boolean hasMismatch = false;
    for (List<TableRead> reads :
        reply.reads.stream()
            .collect(Collectors.groupingBy(read -> backend.client().getDataset(read.table)))
            .values()) {
      long newestVersion = reads.stream().mapToLong(TableRead::getVersion).max().orElseThrow();
      for (TableRead read : reads) {
        if (read.getVersion() < newestVersion) {
          hasMismatch = true;
          read.minVersion = newestVersion;
          discardResults(read);
          startRead(reply, read);
        }
      }
    }
    return hasMismatch;
  }

  private void restartReadsBelow(String table, long floor) {
    for (Reply reply : replies) {
      for (TableRead read : reply.reads) {
        if (!read.results.isEmpty() && read.table.equals(table) && read.getVersion() < floor) {
          discardResults(read);
          startRead(reply, read);
        }
      }
    }
  }

  private void suspendUntil(CompletableFuture<?> task, Reply reply) {
    isSuspended = true;
    task.whenCompleteAsync(
        (_, failure) -> {
          isSuspended = false;
          if (failure != null) {
            reply.setFailure(failure);
          }
          scheduleWrite();
        },
        channel.eventLoop());
  }
}
