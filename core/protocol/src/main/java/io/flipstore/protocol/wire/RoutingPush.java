package io.flipstore.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of {@link FrameType#ROUTING}.
 *
 * @param revision the server's routing revision
 * @param ageMillis the time since the server sent its last answered heartbeat, or one of the codes
 *     from {@link #AGE_PARTLY_EXPIRED} on, which all mean stale routing
 * @param updates the arguments for {@code RoutingLog.applyUpdate}, in order; empty in a keep-alive
 * @param fragment if set, the frame has only a part of an update of the next push without a
 *     fragment
 */
public record RoutingPush(
    long revision, int ageMillis, List<byte[]> updates, @Nullable Fragment fragment) {
  /** Bounds the time that an event loop spends copying and encrypting one frame. */
  public static final int MAX_FRAGMENT_BYTES = 32 * 1024;

  /** Above this age, the server counts as having lost contact with the coordinators. */
  public static final int MAX_FRESH_AGE_MILLIS = 3000;

  /** The leases on an activated version have ended, and others have not. */
  public static final int AGE_PARTLY_EXPIRED = Integer.MAX_VALUE - 2;

  /** The server answers only under an operator's lease override. */
  public static final int AGE_OVERRIDDEN = Integer.MAX_VALUE - 1;

  /** No heartbeat was answered, or all leases have ended. */
  public static final int AGE_WITHOUT_LEASE = Integer.MAX_VALUE;

  /** The bytes of an update from {@code offset} on. */
  @SuppressWarnings("ArrayRecordComponent") // A message that is never compared or modified.
  public record Fragment(int updateLength, int offset, byte[] bytes) {}

  public RoutingPush(long revision, int ageMillis, List<byte[]> updates) {
    this(revision, ageMillis, updates, null);
  }

  /** Returns the age after a further {@code elapsedMillis}. A code stays as it is. */
  public int getAgeMillisAfter(long elapsedMillis) {
    return ageMillis >= AGE_PARTLY_EXPIRED
        ? ageMillis
        : (int) Math.min(ageMillis + elapsedMillis, AGE_PARTLY_EXPIRED - 1);
  }

  public void writeFrame(ByteBuf out) {
    Frames.writeFrame(
        out,
        FrameType.ROUTING,
        Frames.CONNECTION_REQUEST_ID,
        () -> {
          Fields.writeVarint(out.writeLong(revision), ageMillis);
          Fields.writeVarint(out, updates.size());
          updates.forEach(update -> Fields.writeByteArray(out, update));
          if (fragment != null) {
            Fields.writeVarint(out, fragment.updateLength());
            Fields.writeVarint(out, fragment.offset());
            Fields.writeByteArray(out, fragment.bytes());
          }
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
    Fragment fragment =
        payload.isReadable()
            ? new Fragment(
                Fields.readVarint(payload),
                Fields.readVarint(payload),
                Fields.readByteArray(payload))
            : null;
    return new RoutingPush(revision, ageMillis, updates, fragment);
  }
}
