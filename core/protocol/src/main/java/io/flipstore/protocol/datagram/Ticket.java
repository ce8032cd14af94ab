package io.flipstore.protocol.datagram;

import io.flipstore.protocol.wire.Fields;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The payload of {@link FrameType#TICKET}. It belongs to one thread of a client, and is never
 * stored.
 *
 * @param secret the input of {@link MessageKeys}
 * @param sealed the encrypted {@link TicketClaims}, which every request carries
 */
@SuppressWarnings("ArrayRecordComponent") // No caller changes the arrays, or compares tickets.
public record Ticket(byte[] secret, byte[] sealed) {
  public static final int SECRET_BYTES = 32;

  public Ticket {
    if (secret.length != SECRET_BYTES || sealed.length != Datagrams.TICKET_BYTES) {
      throw new ProtocolException(
          "Ticket has fields of %d and %d bytes, expected %d and %d"
              .formatted(secret.length, sealed.length, SECRET_BYTES, Datagrams.TICKET_BYTES));
    }
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.TICKET,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeByteArray(out, secret);
          Fields.writeByteArray(out, sealed);
        });
  }

  /** Returns null for the empty payload of a server that can issue no ticket. */
  public static @Nullable Ticket readPayload(ByteBuf payload) {
    return payload.isReadable()
        ? new Ticket(Fields.readByteArray(payload), Fields.readByteArray(payload))
        : null;
  }

  @Override
  public String toString() {
    return "Ticket[<redacted>]";
  }
}
