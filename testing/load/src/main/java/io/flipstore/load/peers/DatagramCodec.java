package io.flipstore.load.peers;

import io.flipstore.protocol.datagram.ClientCodec;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.runtime.TicketGrant;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.MessageToMessageCodec;
import java.io.IOException;
import java.util.List;

/** Carries each batch of lookup frames in one datagram of a connected socket. It repeats none. */
final class DatagramCodec extends MessageToMessageCodec<DatagramPacket, ByteBuf> {
  private final TicketGrant grant;
  private final ClientCodec codec = new ClientCodec();
  private final byte[] frames = new byte[Datagrams.MAX_BYTES];
  private final byte[] datagram = new byte[Datagrams.MAX_BYTES];

  DatagramCodec(TicketGrant grant) {
    this.grant = grant;
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf batch, List<Object> out)
      throws IOException {
    int frameBytes = batch.readableBytes();
    if (frameBytes > Datagrams.MAX_REQUEST_FRAME_BYTES) {
      throw new IOException("A batch of " + frameBytes + " bytes does not fit in a datagram");
    }
    batch.readBytes(frames, 0, frameBytes);
    int length = codec.sealRequest(grant.ticket(), grant.keys(), frames, frameBytes, datagram);
    out.add(context.alloc().ioBuffer(length).writeBytes(datagram, 0, length));
  }

  @Override
  protected void decode(ChannelHandlerContext context, DatagramPacket packet, List<Object> out)
      throws IOException {
    int length = packet.content().readableBytes();
    packet.content().readBytes(datagram, 0, length);
    int frameBytes =
        Datagrams.isReply(datagram, length)
            ? codec.openReply(grant.keys(), datagram, length, frames)
            : ClientCodec.INVALID;
    if (frameBytes == ClientCodec.INVALID) {
      throw new IOException("A packet of " + length + " bytes is not a valid reply");
    }
    out.add(context.alloc().ioBuffer(frameBytes).writeBytes(frames, 0, frameBytes));
  }
}
