package io.flipstore.cli.doctor;

import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.TicketGrant;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;

/** Tests whether a server answers datagrams from this machine. */
final class DatagramProbe {
  enum Outcome {
    ANSWERED,
    UNANSWERED,
    NO_TICKET,
    /** Other checks report an unreachable server, a bad certificate or a refused token. */
    NO_CONNECTION
  }

  private static final int ATTEMPT_COUNT = 5;

  private DatagramProbe() {}

  /** Takes a ticket from the server at {@code address}, and pings it for up to {@code timeout}. */
  static Outcome probeServer(Configuration configuration, String address, Duration timeout) {
    InetSocketAddress resolved = Addresses.resolveAddress(address);
    Optional<TicketGrant> grant;
    try {
      grant = TicketGrant.requestTicket(configuration, resolved, timeout);
    } catch (IOException | ProtocolException _) {
      return Outcome.NO_CONNECTION;
    }
    if (grant.isEmpty()) {
      return Outcome.NO_TICKET;
    }
    try {
      return sendPings(grant.get(), resolved, timeout) ? Outcome.ANSWERED : Outcome.UNANSWERED;
    } catch (IOException _) {
      return Outcome.UNANSWERED; // The port is closed, or a firewall has rejected the packet.
    }
  }

  private static boolean sendPings(TicketGrant grant, InetSocketAddress address, Duration timeout)
      throws IOException {
    // The request and its reply are nearly the largest, so that a small MTU fails the test too.
    ByteBuf pings = Unpooled.wrappedBuffer(new byte[Datagrams.MAX_REQUEST_FRAME_BYTES]).clear();
    while (pings.isWritable(Frames.HEADER_BYTES)) {
      Frames.writeHeader(pings, FrameType.PING, Frames.CONNECTION_REQUEST_ID, 0);
    }
    ClientCodec codec = new ClientCodec();
    byte[] buffer = new byte[Datagrams.MAX_BYTES];
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(address);
      socket.setSoTimeout((int) timeout.toMillis() / ATTEMPT_COUNT);
      for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
        int length =
            codec.sealRequest(
                grant.ticket(), grant.keys(), pings.array(), pings.writerIndex(), buffer);
        socket.send(new DatagramPacket(buffer, length));
        DatagramPacket reply = new DatagramPacket(buffer, buffer.length);
        try {
          socket.receive(reply);
        } catch (SocketTimeoutException _) {
          continue;
        }
        if (Datagrams.isReply(buffer, reply.getLength())
            && codec.openReply(grant.keys(), buffer, reply.getLength(), new byte[buffer.length])
                != ClientCodec.INVALID) {
          return true;
        }
      }
      return false;
    }
  }
}
