package io.flipstore.server.lookup;

import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;

/** Writes and reads frames as the Java client does, with a timeout that no test reaches. */
public final class ClientFrames {
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  private ClientFrames() {}

  public static void writeLookup(
      ByteBuf out, int requestId, long version, long buildId, byte[] key) {
    writeLookup(out, requestId, version, buildId, key, Lane.INTERACTIVE);
  }

  static void writeLookup(
      ByteBuf out, int requestId, long version, long buildId, byte[] key, Lane lane) {
    Frames.writeTimedLookup(
        out, requestId, version, buildId, key, TIMEOUT.toNanos(), TIMEOUT.toNanos(), lane);
  }

  /** Returns the next frame other than LOAD, which may precede any reply. */
  static ByteBuf receiveReply(BlockingConnection connection) throws IOException {
    ByteBuf frame = connection.receiveFrame();
    return Frames.getType(frame, 0) == FrameType.LOAD ? receiveReply(connection) : frame;
  }
}
