package io.flipstore.runtime;

import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.net.TlsFiles;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** A ticket with its keys for one server, for tools that send datagrams without the client. */
public record TicketGrant(Ticket ticket, MessageKeys keys) {
  private static final int MAX_FRAME_BYTES = 4096;

  /**
   * Requests a ticket with the token and the CA of {@code configuration}. Returns empty if the
   * server at {@code address} issues none.
   *
   * @param timeout applies to the connection and to each read
   */
  public static Optional<TicketGrant> requestTicket(
      Configuration configuration, InetSocketAddress address, Duration timeout) throws IOException {
    try (Socket plain = new Socket()) {
      plain.connect(address, (int) timeout.toMillis());
      plain.setTcpNoDelay(true);
      plain.setSoTimeout((int) timeout.toMillis());
      Optional<TlsSettings> tls = configuration.findTls();
      Socket socket = tls.isPresent() ? startTls(plain, address, tls.get()) : plain;
      ByteBuf out = Unpooled.buffer();
      new Hello(configuration.readToken().orElse("")).writeFrame(out);
      HelloReply identity =
          HelloReply.readPayload(exchangeFrames(socket, out, FrameType.HELLO_REPLY));
      if (!identity.issuesTickets()) {
        return Optional.empty();
      }
      Frames.writeHeader(out, FrameType.TICKET_REQUEST, Frames.CONNECTION_REQUEST_ID, 0);
      return Optional.ofNullable(Ticket.readPayload(exchangeFrames(socket, out, FrameType.TICKET)))
          .map(ticket ->
              new TicketGrant(
                  ticket,
                  new MessageKeys(ticket.secret(), identity.clusterId(), identity.serverId())));
    }
  }

  private static Socket startTls(Socket plain, InetSocketAddress address, TlsSettings tls)
      throws IOException {
    SSLSocket socket =
        (SSLSocket)
            ((JdkSslContext) TlsFiles.createClientContext(tls.caFile()))
                .context()
                .getSocketFactory()
                .createSocket(plain, address.getHostString(), address.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  /** Sends {@code request}, and returns the payload of the next frame of {@code replyType}. */
  private static ByteBuf exchangeFrames(Socket socket, ByteBuf request, FrameType replyType)
      throws IOException {
    request.readBytes(socket.getOutputStream(), request.readableBytes());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    while (true) {
      ByteBuf frame = Unpooled.buffer().writeInt(in.readInt());
      while (Frames.getCompleteFrameSize(frame, MAX_FRAME_BYTES) == 0) {
        frame.writeByte(in.readByte());
      }
      FrameType type = Frames.getType(frame, 0);
      if (type == replyType) {
        return Frames.slicePayload(frame, 0);
      }
      if (type == FrameType.ERROR) {
        throw new IOException(ErrorReply.readPayload(Frames.slicePayload(frame, 0)).message());
      }
    }
  }
}
