package io.flipstore.server.lookup.request;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.wire.LoadSignal;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.reply.BufferBudget;
import io.flipstore.server.lookup.reply.ReplyWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lookups of a {@link Connection}, which sets the fields. */
final class ConnectionRequester extends Requester {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  private static final double MIN_REPORTED_LOAD_INCREASE = 0.05;

  final ReplyWriter replies;
  ReadableTables readableTables = ReadableTables.of();
  boolean acceptsPending;
  boolean isClosed;

  private final Channel channel;
  private final LoadSignal reportedLoad = new LoadSignal();

  ConnectionRequester(Channel channel, BufferBudget largeBufferBudget, LookupWorker worker) {
    this.channel = channel;
    replies = new ReplyWriter(channel, largeBufferBudget, () -> worker.resumeRequester(this));
  }

  @Override
  Object getFairnessKey() {
    return this;
  }

  @Override
  boolean canReadTable(String table) {
    return readableTables.test(table);
  }

  @Override
  boolean acceptsLongValues() {
    return true;
  }

  @Override
  boolean acceptsPending() {
    return acceptsPending;
  }

  @Override
  boolean isClosed() {
    return isClosed;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
  void handleFailure(Throwable cause) {
    if (cause instanceof IOException || cause.getCause() instanceof IOException) {
      LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    } else if (!isClosed) {
      LOGGER.warn("Closing the connection from {}", channel.remoteAddress(), cause);
    }
    isClosed = true;
    channel.close();
  }

  /** Adds a LOAD frame to the next flush, if the share is above the one that the client knows. */
  @Override
  void reportLoad(double share, long nowNanos) {
    if (share > reportedLoad.getShare(nowNanos) + MIN_REPORTED_LOAD_INCREASE && !isClosed) {
      reportedLoad.setShare(share, nowNanos);
      reportedLoad.writeFrame(replies.getBuffer(), nowNanos);
      replies.scheduleFlush();
    }
  }

  @Override
  ByteBuf getBuffer(int frameBytes) {
    return replies.getBuffer(frameBytes);
  }

  @Override
  void writeFrames(ScratchBuffer frames) {
    replies.getBuffer(frames.writerIndex()).writeBytes(frames.array(), 0, frames.writerIndex());
    frames.eraseContent();
  }

  @Override
  boolean writeWithoutCopy(DiskRead read, int offset, int length) {
    ByteBuf buffer = read.largeBuffer;
    if (buffer == null || !ReplyWriter.isWrittenWithoutCopy(buffer)) {
      return false;
    }
    // Not a slice, whose release would not erase the buffer.
    int start = buffer.readerIndex() + offset;
    replies.writePayload(buffer.setIndex(start, start + length).retain());
    return true;
  }

  @Override
  void scheduleFlush() {
    replies.scheduleFlush();
  }

  @Override
  void flushAnswer(DiskRead read) {
    long queuedNanos = read.startNanos - read.arrivalNanos;
    if (pendingLookupCount > 1
        && queuedNanos > 2 * ReplyWriter.FLUSH_DELAY_NANOS
        && queuedNanos < read.timeoutNanos / 4) {
      // Under a backlog, a socket write for each reply would cost a third of the throughput.
      replies.scheduleDelayedFlush();
    } else if (runningReadCount == 0) {
      replies.flush();
    } else {
      replies.scheduleFlush();
    }
  }

  @Override
  boolean hasCapacity(Disk disk) {
    return replies.hasCapacity(disk);
  }

  @Override
  @Nullable ByteBuf allocateLargeBuffer(int capacity, Disk disk) {
    return replies.allocateLargeBuffer(capacity, disk);
  }

  @Override
  void releaseLargeBuffer(ByteBuf buffer, Disk disk) {
    replies.releaseAfterFlush(buffer, disk);
  }
}
