package io.flipstore.server.lookup.datagram;

import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.TicketClaims;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.server.lookup.socket.PacketSocket.Peer;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * What one event loop remembers of a ticket. All but the replay window can be derived again from
 * any request. Confined to that loop.
 */
public final class ClientSession {
  /** The hexadecimal SHA-256 of the client's token. */
  public final String tokenHash;

  final int ticketKeyId;
  final long ticketHash;
  final MessageKeys keys;
  final byte[] address;
  final ReplayWindow replayWindow = new ReplayWindow();
  Peer peer;
  long lastUseNanos;

  private final byte[] sealedTicket;

  /** {@code claims} are those of the ticket in {@code request}, which came from {@code peer}. */
  ClientSession(byte[] request, TicketClaims claims, HelloReply identity, Peer peer) {
    tokenHash = HexFormat.of().formatHex(claims.tokenHash());
    ticketKeyId = Datagrams.getTicketKeyId(request);
    ticketHash = Datagrams.getTicketHash(request);
    keys = new MessageKeys(claims.secret(), identity.clusterId(), identity.serverId());
    address = claims.address();
    this.peer = peer.copyPeer();
    sealedTicket =
        Arrays.copyOfRange(
            request, Datagrams.TICKET_OFFSET, Datagrams.TICKET_OFFSET + Datagrams.TICKET_BYTES);
  }

  /** Returns the sender of the last accepted request. */
  public Peer getPeer() {
    return peer;
  }

  boolean hasTicketOf(byte[] request) {
    return Arrays.equals(
        sealedTicket,
        0,
        Datagrams.TICKET_BYTES,
        request,
        Datagrams.TICKET_OFFSET,
        Datagrams.TICKET_OFFSET + Datagrams.TICKET_BYTES);
  }
}
