package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The payload of {@link FrameType#ROUTING}.
 *
 * @param revision the server's routing revision
 * @param ageMillis the time since the server sent its last answered heartbeat, or {@link
 *     Integer#MAX_VALUE} if none was answered
 * @param updates the arguments for {@code RoutingLog.applyUpdate}, in order; empty in a keep-alive
 */
public record RoutingPush(long revision, int ageMillis, List<byte[]> updates) {
  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.ROUTING,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeVarint(out.writeLong(revision), ageMillis);
          Fields.writeVarint(out, updates.size());
          updates.forEach(update -> Fields.writeByteArray(out, update));
        });
  }

  public static RoutingPush readPayload(ByteBuf payload) {
    Fields.requireBytes(payload, Long.BYTES);
    long revision = payload.readLong();
    int ageMillis = Fields.readVarint(payload);
    List<byte[]> updates = new ArrayList<>();
    for (int remaining = Fields.readCount(payload); remaining > 0; remaining--) {
      updates.add(Fields.readByteArray(payload));
    }
    return new RoutingPush(revision, ageMillis, updates);
  }
}
