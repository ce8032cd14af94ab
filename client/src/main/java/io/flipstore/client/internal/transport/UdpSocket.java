package io.flipstore.client.internal.transport;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.protocol.datagram.Datagrams;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandle;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One unconnected UDP socket on an event loop. It has no channel pipeline, so a datagram allocates
 * nothing, and the holder of the loop's {@linkplain RestartingEventLoop#stateLock lock} can send
 * from any thread.
 */
abstract class UdpSocket implements IoHandle {
  /** The kernel caps this at {@code net.core.rmem_max}, and allocates it only while it is used. */
  static final int RECEIVE_BUFFER_BYTES = 2 << 20;

  static final int NO_DATAGRAM = -1;

  /** A longer datagram is cut to this length, which no valid one has. */
  private static final int SLOT_BYTES = Datagrams.MAX_BYTES + 1;

  /** Timers must not find a reply overdue that is already in the socket. */
  private static final int MAX_READS_PER_CYCLE = 1024;

  /** Further datagrams that find the kernel's send buffer full are lost. */
  private static final int MAX_UNSENT_DATAGRAMS = 1024;

  private final DatagramNetwork.Receiver receiver;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(SLOT_BYTES);
  private final byte[] received = new byte[SLOT_BYTES];
  private final ArrayDeque<DatagramPacket> unsentDatagrams = new ArrayDeque<>(1);
  private @Nullable IoRegistration registration;

  UdpSocket(DatagramNetwork.Receiver receiver) {
    this.receiver = receiver;
  }

  /** Binds an ephemeral port. */
  abstract void bindSocket() throws IOException;

  abstract void closeSocket() throws IOException;

  abstract boolean isOpen();

  abstract int getReceiveBufferBytes() throws IOException;

  /** Returns false if the kernel's send buffer is full. */
  abstract boolean trySend(ByteBuffer datagram, InetSocketAddress address) throws IOException;

  /** Returns the length of the datagram, or {@link #NO_DATAGRAM}. */
  abstract int receiveDatagram(ByteBuffer destination) throws IOException;

  abstract IoOps selectEvents(boolean awaitsSendBuffer);

  /** Starts to receive. The socket is closed if that fails. */
  final void startSocket(EventLoop eventLoop) throws IOException {
    try {
      bindSocket();
    } catch (IOException e) {
      close();
      throw e;
    }
    var result = ((IoEventLoop) eventLoop).register(this);
    result.addListener(unused -> {
      registration = result.getNow();
      if (registration == null || !isOpen()) {
        close();
      } else {
        updateEvents();
      }
    });
  }

  final void sendDatagram(InetSocketAddress address, byte[] bytes, int length) {
    if (!isOpen() || (unsentDatagrams.isEmpty() && trySendBytes(address, bytes, length))) {
      return;
    }
    if (unsentDatagrams.size() < MAX_UNSENT_DATAGRAMS) {
      unsentDatagrams.add(new DatagramPacket(Arrays.copyOf(bytes, length), length, address));
    }
    if (unsentDatagrams.size() == 1) {
      updateEvents();
    }
  }

  @Override
  public final void handle(IoRegistration unused, IoEvent event) {
    try {
      if (!unsentDatagrams.isEmpty()) {
        sendUnsentDatagrams();
      }
      receiveDatagrams();
      receiver.onReadComplete();
    } catch (Throwable e) {
      receiver.onFailure(e);
    }
  }

  @Override
  public final void close() {
    IoRegistration current = registration;
    registration = null;
    if (current != null) {
      current.cancel();
    }
    try {
      closeSocket();
    } catch (IOException e) {
      LoggerFactory.getLogger(UdpSocket.class).debug("Cannot close a UDP socket", e);
    }
  }

  private void receiveDatagrams() {
    for (int count = 0; count < MAX_READS_PER_CYCLE && isOpen(); count++) {
      int length;
      try {
        length = receiveDatagram(buffer.clear());
      } catch (IOException e) {
        continue; // Some systems report the ICMP error of an earlier datagram here.
      }
      if (length == NO_DATAGRAM) {
        return;
      }
      buffer.get(0, received, 0, length);
      receiver.onDatagram(received, length, System.nanoTime());
    }
  }

  private void sendUnsentDatagrams() {
    for (DatagramPacket next; (next = unsentDatagrams.peek()) != null; unsentDatagrams.remove()) {
      if (!trySendBytes(
          (InetSocketAddress) next.getSocketAddress(), next.getData(), next.getLength())) {
        return;
      }
    }
    updateEvents();
  }

  private boolean trySendBytes(InetSocketAddress address, byte[] bytes, int length) {
    try {
      return trySend(buffer.clear().put(bytes, 0, length).flip(), address);
    } catch (IOException e) {
      return true; // A firewall or a missing route has lost this datagram.
    }
  }

  private void updateEvents() {
    if (registration != null) {
      registration.submit(selectEvents(!unsentDatagrams.isEmpty()));
    }
  }
}
