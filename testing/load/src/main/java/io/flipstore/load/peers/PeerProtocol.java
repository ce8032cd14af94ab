package io.flipstore.load.peers;

import io.netty.buffer.ByteBuf;

/** Encodes the requests of one kind of server, and checks its replies. Thread-safe. */
public interface PeerProtocol {
  /** The generation of the generated table that every server holds. */
  int GENERATION = 1;

  int INCOMPLETE = -1;

  /** Writes what must precede the first request of a connection. */
  default void writeHandshake(ByteBuf out) {}

  void writeRequest(ByteBuf out, int requestIndex, long keyIndex);

  /**
   * Consumes one reply and returns its request index, or {@link #INCOMPLETE} if it has not fully
   * arrived.
   *
   * @param keyIndexes the keys of the pending requests, by request index
   * @param replyIndex the request index that a server which replies in order answers next
   * @throws IllegalStateException if the reply is wrong
   */
  int readReply(ByteBuf in, long[] keyIndexes, int replyIndex);

  /** Implements {@link #readReply} for a protocol in which the right reply is known in advance. */
  static boolean readExpectedBytes(ByteBuf in, ByteBuf expected) {
    int length = Math.min(in.readableBytes(), expected.readableBytes());
    if (!in.slice(in.readerIndex(), length).equals(expected.slice(0, length))) {
      throw new IllegalStateException("A reply differs from the generated table");
    }
    boolean isComplete = length == expected.readableBytes();
    in.skipBytes(isComplete ? length : 0);
    return isComplete;
  }
}
