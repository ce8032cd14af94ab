package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * The payload of {@link FrameType#HELLO_REPLY}: the identity of the server.
 *
 * @param acceptsReports whether it knows {@link FrameType#REPORT}
 * @param issuesTickets whether it knows {@link FrameType#TICKET_REQUEST}
 */
public record HelloReply(
    String clusterId, String serverId, boolean acceptsReports, boolean issuesTickets) {
  public HelloReply(String clusterId, String serverId) {
    this(clusterId, serverId, false);
  }

  public HelloReply(String clusterId, String serverId, boolean acceptsReports) {
    this(clusterId, serverId, acceptsReports, false);
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.HELLO_REPLY,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeString(out, clusterId);
          Fields.writeString(out, serverId);
          out.writeBoolean(acceptsReports).writeBoolean(issuesTickets);
        });
  }

  public static HelloReply readPayload(ByteBuf payload) {
    return new HelloReply(
        Fields.readString(payload),
        Fields.readString(payload),
        payload.isReadable() && payload.readBoolean(),
        payload.isReadable() && payload.readBoolean());
  }
}
