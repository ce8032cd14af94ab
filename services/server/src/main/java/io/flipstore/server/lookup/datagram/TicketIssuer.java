package io.flipstore.server.lookup.datagram;

import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.function.Supplier;

/**
 * Answers TICKET_REQUEST frames. A ticket works at every server, so one without a UDP socket issues
 * them too. Thread-safe.
 */
public final class TicketIssuer {
  private final Supplier<TicketKeys> ticketKeys;
  private final ServerCodec codec = new ServerCodec();

  public TicketIssuer(Supplier<TicketKeys> ticketKeys) {
    this.ticketKeys = ticketKeys;
  }

  /** Writes a TICKET frame, which is empty until the coordinators have sent a key. */
  public synchronized void writeTicket(ByteBuf out, String tokenHash, InetAddress clientAddress) {
    TicketKey key = ticketKeys.get().current();
    if (key == null) {
      Frames.writeHeader(out, FrameType.TICKET, Frames.CONNECTION_REQUEST_ID, 0);
    } else {
      codec.issueTicket(key, HexFormat.of().parseHex(tokenHash), clientAddress).writeFrame(out);
    }
  }
}
