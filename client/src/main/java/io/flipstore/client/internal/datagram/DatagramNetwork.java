package io.flipstore.client.internal.datagram;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * What the datagram transport needs of the operating system. Tests substitute a simulated network.
 * Confined to one event loop, on which it also makes its callbacks. These never run inside the call
 * that takes them, and get the current time.
 */
public interface DatagramNetwork {
  interface Receiver {
    /** {@code bytes} is valid only during the call. */
    void onDatagram(byte[] bytes, int length, long nowNanos);

    /** Follows the datagrams of one socket read, and every other callback. */
    void onReadComplete();

    /** Reports what a callback has thrown. */
    void onFailure(Throwable failure);
  }

  /** Opens the socket unless it is open. After a failure, sent datagrams are lost. */
  void openSocket(Receiver receiver);

  /** Returns the memory in which the kernel queues received datagrams, with their overhead. */
  int getReceiveBufferBytes();

  /** {@code bytes} is valid only during the call. */
  void sendDatagram(InetSocketAddress address, byte[] bytes, int length);

  /** Resolves {@code HOST:PORT} texts in turn. An unknown host gives an unresolved address. */
  void resolveAddresses(List<String> addresses, ObjLongConsumer<List<InetSocketAddress>> callback);

  /**
   * Starts a TCP connection that carries nothing. {@code callback} gets whether the host refused
   * it, or is never called if the host does not reply. A killed process keeps its port while it
   * frees its memory, so the connection is held for a while, and repeated if the host closes it.
   */
  void probeTcpPort(InetSocketAddress address, ObjLongConsumer<Boolean> callback);

  /**
   * Sends one byte from a connected UDP socket. {@code callback} gets true if the host reports a
   * closed port, and is otherwise never called.
   */
  void probeUdpPort(InetSocketAddress address, ObjLongConsumer<Boolean> callback);

  void close();
}
