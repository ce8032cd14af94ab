package io.flipstore.server.lookup.socket;

import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A socket of the JDK, on one local address. It makes a system call per packet, and knows neither
 * the arrival times nor the overflows of its receive buffer.
 */
final class PortablePacketSocket implements PacketSocket {
  private static final Logger LOGGER = LoggerFactory.getLogger(PortablePacketSocket.class);

  private final DatagramChannel channel = DatagramChannel.open();
  private final PacketStatistics statistics;

  /** Has one byte more than the largest packet, which only an oversized one fills. */
  private final ByteBuffer packet;

  private @Nullable IoRegistration registration;

  PortablePacketSocket(InetSocketAddress address, boolean isShared, PacketStatistics statistics)
      throws IOException {
    this.statistics = statistics;
    packet = ByteBuffer.allocate(Datagrams.MAX_BYTES + 1);
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, PacketSockets.BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, PacketSockets.BUFFER_BYTES);
      if (isShared) {
        channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
      }
      channel.bind(address).configureBlocking(false);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public void startReceiving(IoEventLoop loop, Receiver receiver) {
    var handle =
        new NioSelectableChannelIoHandle<>(channel) {
          @Override
          protected void handle(DatagramChannel unusedChannel, SelectionKey key) {
            receiveBatch(receiver);
          }
        };
    IoRegistration registered = loop.register(handle).syncUninterruptibly().getNow();
    loop.submit(
            () -> {
              registration = registered;
              registered.submit(NioIoOps.READ);
            })
        .syncUninterruptibly();
  }

  @Override
  public void flushPackets() {}

  @Override
  public void close() {
    if (registration != null) {
      registration.cancel();
    }
    try {
      channel.close();
    } catch (IOException e) {
      LOGGER.warn("Cannot close a UDP socket", e);
    }
  }

  private void receiveBatch(Receiver receiver) {
    try {
      for (int count = 0;
          count < MAX_BATCH_COUNT
              && channel.receive(packet.clear()) instanceof InetSocketAddress sender;
          count++) {
        statistics.receivedPackets.increment();
        if (packet.hasRemaining()) {
          receiver.handlePacket(
              packet.array(), packet.position(), new PortablePeer(this, sender), 0);
        } else {
          statistics.recordDrops(DropReason.OVERSIZED, 1);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot receive a packet", e);
    }
    receiver.finishBatch();
  }

  private boolean sendPacket(ByteBuffer payload, InetSocketAddress address) {
    try {
      return channel.send(payload, address) > 0;
    } catch (IOException e) {
      LOGGER.debug("Cannot send a packet to {}", address, e);
      return false;
    }
  }

  private record PortablePeer(PortablePacketSocket socket, InetSocketAddress address)
      implements Peer {
    @Override
    public InetAddress getAddress() {
      return address.getAddress();
    }

    @Override
    public boolean isSamePeer(Peer other) {
      return equals(other);
    }

    @Override
    public Peer copyPeer() {
      return this;
    }

    @Override
    public void sendPacket(byte[] payload, int length) {
      if (socket.sendPacket(ByteBuffer.wrap(payload, 0, length), address)) {
        socket.statistics.sentPackets.increment();
      } else {
        socket.statistics.recordDrops(DropReason.SEND_FAILED, 1);
      }
    }
  }
}
