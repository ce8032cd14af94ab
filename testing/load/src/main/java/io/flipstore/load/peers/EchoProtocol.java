package io.flipstore.load.peers;

import io.flipstore.load.data.GeneratedTable;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Sends lookup frames to an echo server. */
public record EchoProtocol(GeneratedTable table) implements PeerProtocol {
  @Override
  public void writeRequest(ByteBuf out, int requestIndex, long keyIndex) {
    Frames.writeTimedLookup(
        out, requestIndex, 0, 0, table.getKey(keyIndex), 0, 0, Lane.INTERACTIVE);
  }

  @Override
  public int readReply(ByteBuf in, long[] keyIndexes, int replyIndex) {
    ByteBuf expected = Unpooled.buffer();
    writeRequest(expected, replyIndex, keyIndexes[replyIndex]);
    return PeerProtocol.readExpectedBytes(in, expected) ? replyIndex : INCOMPLETE;
  }
}
