package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.netty.channel.IoOps;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** A {@link UdpSocket} for Netty's epoll transport. */
final class EpollUdpSocket extends UdpSocket implements EpollIoHandle {
  private final Socket socket = Socket.newSocketDgram();

  EpollUdpSocket(DatagramNetwork.Receiver receiver) {
    super(receiver);
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  void bindSocket() throws IOException {
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.bind(new InetSocketAddress(0));
  }

  @Override
  void closeSocket() throws IOException {
    socket.close();
  }

  @Override
  boolean isOpen() {
    return socket.isOpen();
  }

  @Override
  int getReceiveBufferBytes() throws IOException {
    return socket.getReceiveBufferSize();
  }

  @Override
  boolean trySend(ByteBuffer datagram, InetSocketAddress address) throws IOException {
    return socket.sendTo(datagram, 0, datagram.limit(), address.getAddress(), address.getPort())
        > 0;
  }

  @Override
  int receiveDatagram(ByteBuffer destination) throws IOException {
    // Netty returns 0 for an empty queue, and -1 for an empty datagram.
    int result = socket.recv(destination, 0, destination.limit());
    return result == 0 ? NO_DATAGRAM : Math.max(0, result);
  }

  @Override
  IoOps selectEvents(boolean awaitsSendBuffer) {
    return awaitsSendBuffer ? EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLOUT) : EpollIoOps.EPOLLIN;
  }
}
