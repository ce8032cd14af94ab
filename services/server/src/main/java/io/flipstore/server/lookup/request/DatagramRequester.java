package io.flipstore.server.lookup.request;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.server.lookup.datagram.ClientSession;
import io.flipstore.server.lookup.datagram.DatagramWriter;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.reply.ErasingBuffer;
import io.flipstore.server.lookup.socket.PacketSocket.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lookups of one request datagram. It returns to its pool when the last of them ends. Its
 * replies need no back pressure: they go to the socket in the cycle that writes them.
 */
@SuppressWarnings("NullAway.Init") // The fields are set each time the object leaves the pool.
final class DatagramRequester extends Requester {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatagramRequester.class);

  private final DatagramWriter writer;
  private final ArrayDeque<DatagramRequester> pool;
  private ClientSession session;
  private Peer peer;
  private long counter;
  private ReadableTables readableTables;

  DatagramRequester(DatagramWriter writer, ArrayDeque<DatagramRequester> pool) {
    this.writer = writer;
    this.pool = pool;
  }

  /** Begins a request, which counts as one pending lookup until {@link #finishLookup}. */
  void startRequest(ClientSession requestSession, long requestCounter, ReadableTables tables) {
    session = requestSession;
    peer = requestSession.getPeer();
    counter = requestCounter;
    readableTables = tables;
    pendingLookupCount = 1;
    nextNoticeNanos = Long.MIN_VALUE;
  }

  @Override
  @SuppressWarnings("NullAway") // A pooled object must not keep an expired session's keys alive.
  void finishLookup() {
    if (--pendingLookupCount == 0) {
      session = null;
      pool.addLast(this);
    }
  }

  @Override
  Object getFairnessKey() {
    return session;
  }

  @Override
  boolean canReadTable(String table) {
    return readableTables.test(table);
  }

  @Override
  boolean acceptsLongValues() {
    return false;
  }

  @Override
  boolean acceptsPending() {
    return true;
  }

  @Override
  boolean isClosed() {
    return false;
  }

  @Override
  void handleFailure(Throwable cause) {
    // The unsent reply may end in a partial frame. The client repeats its lookups.
    writer.discardReply();
    LOGGER.warn("Cannot answer a datagram from {}", peer.getAddress(), cause);
  }

  @Override
  void reportLoad(double share, long nowNanos) {
    writer.updateLoad(share, nowNanos);
  }

  @Override
  ByteBuf getBuffer(int frameBytes) {
    return writer.getBuffer(session, peer, counter, frameBytes);
  }

  @Override
  void writeFrames(ScratchBuffer frames) {
    for (int index = 0; index < frames.writerIndex(); ) {
      int frameBytes = frames.getInt(index);
      getBuffer(frameBytes).writeBytes(frames.array(), index, frameBytes);
      index += frameBytes;
    }
    frames.eraseContent();
  }

  @Override
  boolean writeWithoutCopy(DiskRead read, int offset, int length) {
    return false;
  }

  @Override
  void scheduleFlush() {}

  @Override
  void flushAnswer(DiskRead read) {}

  @Override
  boolean hasCapacity(Disk disk) {
    return true;
  }

  /** Only blocks that colliding hashes have overflowed need one, and only while they are read. */
  @Override
  ByteBuf allocateLargeBuffer(int capacity, Disk disk) {
    return new ErasingBuffer(ByteBufAllocator.DEFAULT.directBuffer(capacity, capacity));
  }

  @Override
  void releaseLargeBuffer(ByteBuf buffer, Disk disk) {
    buffer.release();
  }
}
