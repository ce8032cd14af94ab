package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/** The payload of {@link FrameType#HELLO_REPLY}: the identity of the server. */
public record HelloReply(String clusterId, String serverId) {
  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.HELLO_REPLY,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeString(out, clusterId);
          Fields.writeString(out, serverId);
        });
  }

  public static HelloReply readPayload(ByteBuf payload) {
    return new HelloReply(Fields.readString(payload), Fields.readString(payload));
  }
}
