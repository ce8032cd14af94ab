package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#HELLO_REPLY}: the identity of the server.
 *
 * @param issuesTickets whether it knows {@link FrameType#TICKET_REQUEST}
 */
public record HelloReply(String clusterId, String serverId, boolean issuesTickets) {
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
          out.writeBoolean(true); // Without it, clients of release 0.4.0 send no reports.
          out.writeBoolean(issuesTickets);
        });
  }

  public static HelloReply readPayload(ByteBuf payload) {
    String clusterId = Fields.readString(payload);
    String serverId = Fields.readString(payload);
    Fields.requireBytes(payload, 1);
    payload.skipBytes(1);
    return new HelloReply(clusterId, serverId, payload.isReadable() && payload.readBoolean());
  }
}
