package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.netty.channel.IoOps;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoOps;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectableChannel;
import java.nio.channels.UnsupportedAddressTypeException;

/** A {@link UdpSocket} for systems without epoll. */
final class NioUdpSocket extends UdpSocket implements NioIoHandle {
  private final DatagramChannel channel = DatagramChannel.open();

  NioUdpSocket(DatagramNetwork.Receiver receiver) throws IOException {
    super(receiver);
  }

  @Override
  public SelectableChannel selectableChannel() {
    return channel;
  }

  @Override
  void bindSocket() throws IOException {
    // An interrupt of the sending thread closes only a blocking channel.
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.SO_RCVBUF, RECEIVE_BUFFER_BYTES).bind(null);
  }

  @Override
  void closeSocket() throws IOException {
    channel.close();
  }

  @Override
  boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  int getReceiveBufferBytes() throws IOException {
    return channel.getOption(StandardSocketOptions.SO_RCVBUF);
  }

  @Override
  boolean trySend(ByteBuffer datagram, InetSocketAddress address) throws IOException {
    try {
      return channel.send(datagram, address) > 0;
    } catch (UnsupportedAddressTypeException e) {
      throw new IOException("This host has no IPv6 for " + address, e);
    }
  }

  @Override
  int receiveDatagram(ByteBuffer destination) throws IOException {
    return channel.receive(destination) == null ? NO_DATAGRAM : destination.position();
  }

  @Override
  IoOps selectEvents(boolean awaitsSendBuffer) {
    return awaitsSendBuffer ? NioIoOps.READ_AND_WRITE : NioIoOps.READ;
  }
}
