package io.flipstore.protocol.wire;

import io.flipstore.protocol.routing.ViewPosition;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The payload of {@link FrameType#SUBSCRIBE}.
 *
 * @param revision the revision of the full routing that the client holds, or 0 for none
 * @param acceptsRepliesAsKeepAlives whether any reply tells the client that its routing is still
 *     fresh. The field is optional
 * @param view the view that the client holds, which it wants in place of the full routing. Clients
 *     of release 0.4.0 omit it, and servers of that release ignore it
 */
public record Subscription(
    long revision,
    LargeUpdateMode mode,
    boolean acceptsRepliesAsKeepAlives,
    @Nullable ViewPosition view) {
  /** How large updates are sent. Ordinals are part of the wire format. */
  public enum LargeUpdateMode {
    /** Refused. It keeps the ordinal of the only mode of protocol version 1. */
    RESERVED,

    /** Not at all: the push has only the revision, so that the client downloads from one server. */
    OMIT,

    /** In fragments for the next push, and then as {@link #OMIT}. */
    FRAGMENT_ONCE
  }

  public Subscription {
    if (mode == LargeUpdateMode.RESERVED) {
      throw new ProtocolException("The mode of SUBSCRIBE is 0, expected 1 or 2");
    }
  }

  public Subscription(long revision, LargeUpdateMode mode) {
    this(revision, mode, false, null);
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.SUBSCRIBE,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeEnum(out.writeLong(revision), mode);
          out.writeBoolean(acceptsRepliesAsKeepAlives);
          if (view != null) {
            out.writeLong(view.revision()).writeLong(view.tablesDigest());
          }
        });
  }

  public static Subscription readPayload(ByteBuf payload) {
    Fields.requireBytes(payload, Long.BYTES);
    return new Subscription(
        payload.readLong(),
        Fields.readEnum(payload, LargeUpdateMode.values()),
        payload.isReadable() && payload.readBoolean(),
        payload.isReadable() ? readViewPosition(payload) : null);
  }

  private static ViewPosition readViewPosition(ByteBuf payload) {
    Fields.requireBytes(payload, 2 * Long.BYTES);
    return new ViewPosition(payload.readLong(), payload.readLong());
  }
}
