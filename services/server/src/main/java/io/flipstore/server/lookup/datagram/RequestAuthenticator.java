package io.flipstore.server.lookup.datagram;

import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.datagram.TicketClaims;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.socket.PacketSocket.Peer;
import io.flipstore.server.lookup.socket.PacketStatistics;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides which packets are requests, and decrypts them. A packet changes no session unless it has
 * a ticket under an accepted key, comes from that ticket's address, is authenticated with its
 * secret and has a new counter. Confined to one event loop.
 */
public final class RequestAuthenticator {
  /**
   * A hint is the only reply to an unverified address, so at most this many go out per interval.
   */
  static final int MAX_HINT_COUNT = 100;

  static final long HINT_INTERVAL_NANOS = 100_000_000;

  private final LookupEndpoint endpoint;
  private final PacketStatistics statistics;
  private final SessionCache sessions;
  private final ServerCodec codec = new ServerCodec();
  private final byte[] hint = new byte[Datagrams.HINT_BYTES];
  private TicketKeys ticketKeys = TicketKeys.NONE;
  private long hintIntervalEndNanos = Long.MIN_VALUE;
  private int hintCount;

  public RequestAuthenticator(
      LookupEndpoint endpoint, int sessionCount, PacketStatistics statistics) {
    this.endpoint = endpoint;
    this.statistics = statistics;
    sessions = new SessionCache(sessionCount);
  }

  /**
   * Returns the session of a valid request, having replaced the content of the heap buffer {@code
   * frames} with its plaintext. Counts any other packet, and returns null.
   */
  public @Nullable ClientSession openRequest(
      byte[] packet, int length, Peer peer, ByteBuf frames, long nowNanos) {
    if (!Datagrams.isRequest(packet, length)) {
      return dropPacket(DropReason.MALFORMED);
    }
    updateTicketKeys();
    ClientSession session = sessions.findSession(packet);
    boolean isCached = session != null;
    if (session == null) {
      TicketClaims claims = codec.openTicket(ticketKeys, packet);
      if (claims == null) {
        sendHint(packet, length, peer, nowNanos);
        return dropPacket(DropReason.INVALID_TICKET);
      }
      session = new ClientSession(packet, claims, endpoint.identity(), peer);
    }
    boolean isKnownPeer = isCached && peer.isSamePeer(session.peer);
    if (!isKnownPeer
        && !Arrays.equals(TicketClaims.encodeAddress(peer.getAddress()), session.address)) {
      return dropPacket(DropReason.WRONG_ADDRESS);
    }
    int frameBytes = codec.openRequest(session.keys, packet, length, frames.array());
    if (frameBytes == ServerCodec.INVALID) {
      sendHint(packet, length, peer, nowNanos);
      return dropPacket(DropReason.INVALID_REQUEST);
    }
    if (!session.replayWindow.acceptCounter(Datagrams.getCounter(packet))) {
      return dropPacket(DropReason.REPLAY);
    }
    session.lastUseNanos = nowNanos;
    if (!isCached) {
      sessions.addSession(session);
    } else if (!isKnownPeer) {
      session.peer = peer.copyPeer();
    }
    frames.setIndex(0, frameBytes);
    return session;
  }

  /** A ticket expires with its key, whether or not its session is cached. */
  @SuppressWarnings("ReferenceEquality") // The instance changes only when the keys do.
  private void updateTicketKeys() {
    TicketKeys latest = endpoint.ticketKeys().get();
    if (latest != ticketKeys) {
      ticketKeys = latest;
      sessions.removeSessions(session -> latest.findKey(session.ticketKeyId) == null);
    }
  }

  private void sendHint(byte[] packet, int length, Peer peer, long nowNanos) {
    if (nowNanos >= hintIntervalEndNanos) {
      hintIntervalEndNanos = nowNanos + HINT_INTERVAL_NANOS;
      hintCount = 0;
    }
    if (hintCount < MAX_HINT_COUNT) {
      hintCount++;
      Datagrams.writeHint(packet, length, hint);
      peer.sendPacket(hint, hint.length);
    }
  }

  private @Nullable ClientSession dropPacket(DropReason reason) {
    statistics.recordDrops(reason, 1);
    return null;
  }
}
