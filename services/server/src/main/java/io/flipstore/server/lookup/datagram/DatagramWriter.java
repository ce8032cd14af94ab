package io.flipstore.server.lookup.datagram;

import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.LoadSignal;
import io.flipstore.server.lookup.socket.PacketSocket.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects consecutive frames for one request into a reply, which starts with the server's signals.
 * It holds one reply at a time, so its memory does not depend on the clients. Confined to one event
 * loop.
 */
public final class DatagramWriter {
  private final BooleanSupplier isDraining;
  private final ServerCodec codec = new ServerCodec();
  private final byte[] datagram = new byte[Datagrams.MAX_BYTES];
  private final ByteBuf frames =
      Unpooled.wrappedBuffer(new byte[Datagrams.MAX_REPLY_FRAME_BYTES]).clear();

  /** The highest of the loop's disks and its socket's backlog. */
  private final LoadSignal load = new LoadSignal();

  /** The time of the last request or disk read, at which replies report the load. */
  private long loadTimeNanos;

  // The request that the frames answer.
  private @Nullable ClientSession session;
  private @Nullable Peer peer;
  private long counter;

  public DatagramWriter(BooleanSupplier isDraining) {
    this.isDraining = isDraining;
  }

  /** Returns the buffer of a reply to the given request, with room for {@code frameBytes}. */
  public ByteBuf getBuffer(
      ClientSession requestSession, Peer requestPeer, long requestCounter, int frameBytes) {
    if (requestSession != session
        || requestCounter != counter
        || frames.writableBytes() < frameBytes) {
      sendReply();
      session = requestSession;
      peer = requestPeer;
      counter = requestCounter;
      writeSignals();
    }
    return frames;
  }

  /** Raises the load to at least {@code share}, and lets it decay until {@code nowNanos}. */
  public void updateLoad(double share, long nowNanos) {
    loadTimeNanos = nowNanos;
    load.setShare(Math.max(share, load.getShare(nowNanos)), nowNanos);
  }

  /** Encrypts the collected frames, if there are any, and passes them to their socket. */
  public void sendReply() {
    if (session != null && peer != null) {
      int length =
          codec.sealReply(session.keys, counter, frames.array(), 0, frames.writerIndex(), datagram);
      peer.sendPacket(datagram, length);
      discardReply();
    }
  }

  public void discardReply() {
    session = null;
    // No value may outlast its purge here.
    Arrays.fill(frames.array(), 0, frames.writerIndex(), (byte) 0);
    frames.clear();
  }

  private void writeSignals() {
    if (load.getShare(loadTimeNanos) > 0) {
      load.writeFrame(frames, loadTimeNanos);
    }
    if (isDraining.getAsBoolean()) {
      Frames.writeHeader(frames, FrameType.GOAWAY, Frames.CONNECTION_REQUEST_ID, 0);
    }
  }
}
