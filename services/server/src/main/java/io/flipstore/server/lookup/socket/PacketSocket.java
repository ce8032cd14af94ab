package io.flipstore.server.lookup.socket;

import io.netty.channel.IoEventLoop;
import java.net.InetAddress;

/** A bound UDP socket of one event loop. Confined to that loop once it has started to receive. */
public interface PacketSocket extends AutoCloseable {
  /** The packets that one cycle of the event loop receives, and that one system call sends. */
  int MAX_BATCH_COUNT = 32;

  /** Receives the packets of a socket. */
  interface Receiver {
    /**
     * Handles the first {@code length} bytes of {@code packet}. It and {@code peer} are valid only
     * during the call.
     *
     * @param waitNanos the time that the packet spent in the receive buffer, or 0 if it is unknown
     */
    void handlePacket(byte[] packet, int length, Peer peer, long waitNanos);

    /** Follows the packets that were received together. */
    void finishBatch();
  }

  /** A remote socket, with the local address to which it sent a packet. */
  interface Peer {
    /** Returns the remote IP address. It may allocate. */
    InetAddress getAddress();

    /** Returns whether {@code other} has the same socket, addresses and port. */
    boolean isSamePeer(Peer other);

    /** Returns an equal peer that stays valid. */
    Peer copyPeer();

    /** Sends a packet from the local address, by the next {@link #flushPackets} at the latest. */
    void sendPacket(byte[] packet, int length);
  }

  /** Blocks until {@code loop} passes the socket's packets to {@code receiver}. */
  void startReceiving(IoEventLoop loop, Receiver receiver);

  void flushPackets();

  /** Closes the socket. Packets that are sent later are discarded. */
  @Override
  void close();
}
