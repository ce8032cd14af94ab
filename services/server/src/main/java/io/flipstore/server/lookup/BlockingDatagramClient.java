package io.flipstore.server.lookup;

import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.wire.HelloReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.function.Consumer;

/** A blocking socket that exchanges datagrams with one server. It repeats no lost request. */
final class BlockingDatagramClient implements Closeable {
  private static final int READ_TIMEOUT_MILLIS = 20_000;

  private final DatagramSocket socket;
  private final ClientCodec codec = new ClientCodec();
  private final Ticket ticket;
  private final MessageKeys keys;
  private final byte[] buffer = new byte[Datagrams.MAX_BYTES + 1];

  /** Takes ownership of {@code socket}, which then receives only from {@code address}. */
  BlockingDatagramClient(
      DatagramSocket socket, InetSocketAddress address, HelloReply identity, Ticket ticket)
      throws IOException {
    this.socket = socket;
    this.ticket = ticket;
    keys = new MessageKeys(ticket.secret(), identity.clusterId(), identity.serverId());
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.connect(address);
  }

  /** Returns a request with the next counter and the frames that {@code writer} appends. */
  byte[] sealRequest(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    byte[] frames = ByteBufUtil.getBytes(out);
    return Arrays.copyOf(buffer, codec.sealRequest(ticket, keys, frames, frames.length, buffer));
  }

  void sendPacket(byte[] packet) throws IOException {
    socket.send(new DatagramPacket(packet, packet.length));
  }

  byte[] receivePacket() throws IOException {
    DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
    socket.receive(packet);
    return Arrays.copyOf(buffer, packet.getLength());
  }

  /** Returns the frames of a reply, and throws for any other packet. */
  ByteBuf openReply(byte[] packet) throws IOException {
    byte[] frames = new byte[packet.length];
    int length =
        Datagrams.isReply(packet, packet.length)
            ? codec.openReply(keys, packet, packet.length, frames)
            : ClientCodec.INVALID;
    if (length == ClientCodec.INVALID) {
      throw new IOException("A packet of " + packet.length + " bytes is not a valid reply");
    }
    return Unpooled.wrappedBuffer(frames, 0, length);
  }

  @Override
  public void close() {
    socket.close();
  }
}
