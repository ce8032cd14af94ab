package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#HELLO_REPLY}: the identity of the server.
 *
 * @param acceptsReports whether it knows {@link FrameType#REPORT}. Servers of release 0.1.0 omit
 *     the field
 */
public record HelloReply(String clusterId, String serverId, boolean acceptsReports) {
  public HelloReply(String clusterId, String serverId) {
    this(clusterId, serverId, false);
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.HELLO_REPLY,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeString(out, clusterId);
          Fields.writeString(out, serverId);
          out.writeBoolean(acceptsReports);
        });
  }

  public static HelloReply readPayload(ByteBuf payload) {
    return new HelloReply(
        Fields.readString(payload),
        Fields.readString(payload),
        payload.isReadable() && payload.readBoolean());
  }
}
