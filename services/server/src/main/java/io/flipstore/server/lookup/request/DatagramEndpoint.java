package io.flipstore.server.lookup.request;

import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.server.lookup.datagram.BacklogDetector;
import io.flipstore.server.lookup.datagram.ClientSession;
import io.flipstore.server.lookup.datagram.DatagramWriter;
import io.flipstore.server.lookup.datagram.RequestAuthenticator;
import io.flipstore.server.lookup.socket.PacketSocket;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import java.util.ArrayDeque;
import java.util.List;

/** Answers the request datagrams of one event loop. Confined to that loop. */
public final class DatagramEndpoint implements PacketSocket.Receiver {
  private static final ReadableTables NO_TABLES = ReadableTables.of();

  private final SharedState shared;
  private final LookupWorker worker;
  private final PacketSocket[] sockets;
  private final RequestAuthenticator authenticator;
  private final DatagramWriter writer;
  private final BacklogDetector backlog = new BacklogDetector();
  private final ScratchBuffer frames = new ScratchBuffer(Datagrams.MAX_BYTES);
  private final ArrayDeque<DatagramRequester> pool = new ArrayDeque<>();

  /** Takes ownership of {@code sockets}, and caches the keys of up to {@code sessionCount}. */
  public DatagramEndpoint(
      SharedState shared, LookupWorker worker, List<PacketSocket> sockets, int sessionCount) {
    this.shared = shared;
    this.worker = worker;
    this.sockets = sockets.toArray(PacketSocket[]::new);
    authenticator =
        new RequestAuthenticator(shared.endpoint, sessionCount, shared.statistics.packets);
    writer = new DatagramWriter(() -> shared.isDraining);
  }

  @Override
  public void handlePacket(byte[] packet, int length, PacketSocket.Peer peer, long waitNanos) {
    long nowNanos = shared.clock.getAsLong();
    // Dropped pings would look like a firewall, and clients would add handshakes to the overload.
    if (!backlog.admitPacket(waitNanos, nowNanos) && length > Datagrams.PING_REQUEST_BYTES) {
      shared.statistics.packets.recordDrops(DropReason.OVERLOADED, 1);
      return;
    }
    ClientSession session = authenticator.openRequest(packet, length, peer, frames, nowNanos);
    if (session == null) {
      return;
    }
    writer.updateLoad(
        Math.max(backlog.getLoadShare(nowNanos), shared.startRamp.getLoadShare(nowNanos)),
        nowNanos);
    ReadableTables tables = shared.endpoint.authorizer().findReadableTables(session.tokenHash);
    DatagramRequester requester =
        pool.isEmpty() ? new DatagramRequester(writer, pool) : pool.removeLast();
    requester.startRequest(
        session, Datagrams.getCounter(packet), tables == null ? NO_TABLES : tables);
    requester.caller = shared.traffic.callers.getCaller(session.tokenHash);
    try {
      if (tables == null) {
        worker.writeError(requester, Frames.CONNECTION_REQUEST_ID, ErrorCode.UNAUTHENTICATED, null);
      } else {
        handleFrames(requester, nowNanos - waitNanos, nowNanos);
      }
    } catch (ProtocolException _) {
      shared.statistics.packets.recordDrops(DropReason.MALFORMED, 1);
    } catch (RuntimeException | OutOfMemoryError e) {
      requester.handleFailure(e);
    }
    requester.finishLookup();
  }

  @Override
  public void finishBatch() {
    backlog.finishBatch();
    flushReplies();
  }

  /** Sends all written replies. The event loop calls it before it waits. */
  public void flushReplies() {
    writer.sendReply();
    for (PacketSocket socket : sockets) {
      socket.flushPackets();
    }
  }

  public void closeSockets() {
    for (PacketSocket socket : sockets) {
      socket.close();
    }
  }

  private long readTimeoutNanos() {
    var _ = Frames.getLookupKeyLength(frames, frames.readerIndex()); // Checks the frame's size.
    return Frames.getLookupTimeoutNanos(frames, frames.readerIndex());
  }

  private void handleFrames(DatagramRequester requester, long arrivalNanos, long nowNanos) {
    while (frames.isReadable()) {
      int frameSize = Frames.getCompleteFrameSize(frames, Datagrams.MAX_REQUEST_FRAME_BYTES);
      if (frameSize == 0) {
        throw new ProtocolException("A datagram ends within a frame");
      }
      FrameType type = Frames.getType(frames, frames.readerIndex());
      switch (type) {
        case TIMED_LOOKUP -> {
          if (nowNanos - arrivalNanos <= readTimeoutNanos()) {
            worker.startLookups(requester, frames, arrivalNanos, nowNanos);
          } else if (!frames.skipBytes(frameSize).isReadable()) {
            shared.statistics.packets.recordDrops(DropReason.EXPIRED, 1);
          }
        }
        case PING -> {
          requester.writeEmptyFrame(
              FrameType.PONG, Frames.getRequestId(frames, frames.readerIndex()));
          frames.skipBytes(frameSize);
        }
        default -> throw new ProtocolException("Unexpected " + type + " frame in a datagram");
      }
    }
  }
}
