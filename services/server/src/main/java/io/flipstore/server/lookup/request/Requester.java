package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.traffic.Caller;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The origin of lookups, and the destination of their replies: a connection, or one request
 * datagram. It is all that the read path knows of the transport. Confined to one event loop.
 */
abstract sealed class Requester permits ConnectionRequester, DatagramRequester {
  /** The holder of its token. A proxy's lookup may name another. */
  @SuppressWarnings("NullAway.Init") // It is set when the token is accepted.
  Caller caller;

  /** The lookups that are queued or wait for the disk. */
  int pendingLookupCount;

  /** Owned by {@link ReadScheduler}. */
  int runningReadCount;

  /** The earliest time of its next PENDING frame. Owned by {@link SlowReadNotifier}. */
  long nextNoticeNanos = Long.MIN_VALUE;

  /** Returns the object whose identity stands for the client in a {@link ReadQueue}. */
  abstract Object getFairnessKey();

  abstract boolean canReadTable(String table);

  /** Returns whether it takes values of any length, and not only those that fit in a datagram. */
  abstract boolean acceptsLongValues();

  abstract boolean acceptsPending();

  /** Returns whether no reply can be delivered any more. */
  abstract boolean isClosed();

  /** Handles an exception from writing one of its replies. */
  abstract void handleFailure(Throwable cause);

  /** Passes the share of a {@code LoadSignal} on with a later reply. */
  abstract void reportLoad(double share, long nowNanos);

  /** Returns the buffer to which the caller appends one frame of at most {@code frameBytes}. */
  abstract ByteBuf getBuffer(int frameBytes);

  /** Appends the whole frames in {@code frames}, which start at index 0. */
  abstract void writeFrames(ScratchBuffer frames);

  /** Appends a part of {@code read.data} without a copy, or returns false if a copy is cheaper. */
  abstract boolean writeWithoutCopy(DiskRead read, int offset, int length);

  /** Sends the written frames once the event loop has handled the events that are ready now. */
  abstract void scheduleFlush();

  /** Sends the answer of {@code read}, now or together with further ones. */
  abstract void flushAnswer(DiskRead read);

  /** Returns whether it can take the reply of another read of {@code disk}. */
  abstract boolean hasCapacity(Disk disk);

  /** Returns the buffer for a read that exceeds a slot, or null once it has no capacity. */
  abstract @Nullable ByteBuf allocateLargeBuffer(int capacity, Disk disk);

  abstract void releaseLargeBuffer(ByteBuf buffer, Disk disk);

  /** Ends one of the pending lookups. The caller must not use the requester for it afterwards. */
  void finishLookup() {
    pendingLookupCount--;
  }

  final void writeEmptyFrame(FrameType type, int requestId) {
    Frames.writeHeader(getBuffer(Frames.HEADER_BYTES), type, requestId, 0);
  }
}
