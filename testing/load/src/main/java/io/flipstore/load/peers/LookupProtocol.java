package io.flipstore.load.peers;

import io.flipstore.load.data.GeneratedTable;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/**
 * Sends lookups of a table's first version to a loopback server that holds all its partitions.
 *
 * @param token null for datagrams, which need no HELLO
 */
public record LookupProtocol(GeneratedTable table, long qualifiedBuildId, @Nullable String token)
    implements PeerProtocol {
  private static final long TIMEOUT_NANOS = 2_000_000_000;

  @Override
  public void writeHandshake(ByteBuf out) {
    if (token != null) {
      new Hello(token).writeFrame(out);
    }
  }

  @Override
  public void writeRequest(ByteBuf out, int requestIndex, long keyIndex) {
    Frames.writeTimedLookup(
        out,
        requestIndex + 1,
        1,
        qualifiedBuildId,
        table.getKey(keyIndex),
        TIMEOUT_NANOS,
        TIMEOUT_NANOS,
        Lane.INTERACTIVE);
  }

  @Override
  public int readReply(ByteBuf in, long[] keyIndexes, int replyIndex) {
    int frameSize = Frames.getCompleteFrameSize(in, Frames.MAX_REPLY_BYTES);
    if (frameSize == 0) {
      return INCOMPLETE;
    }
    ByteBuf frame = in.readSlice(frameSize);
    FrameType type = Frames.getType(frame, 0);
    if (type == FrameType.HELLO_REPLY || type == FrameType.LOAD || type == FrameType.PENDING) {
      return readReply(in, keyIndexes, replyIndex);
    }
    ByteBuf payload = Frames.slicePayload(frame, 0);
    if (type == FrameType.ERROR) {
      throw new IllegalStateException("A lookup failed: " + ErrorReply.readPayload(payload));
    }
    int requestIndex = Frames.getRequestId(frame, 0) - 1;
    long keyIndex = keyIndexes[requestIndex];
    if (!table.matchesAnswer(
        keyIndex, GENERATION, type == FrameType.ABSENT ? null : ByteBufUtil.getBytes(payload))) {
      throw new IllegalStateException("Wrong answer for key index " + keyIndex);
    }
    return requestIndex;
  }
}
