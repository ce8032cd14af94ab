package io.flipstore.server.lookup.request;

import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reduces answers to the fields that their lookups ask for. Confined to one event loop. */
final class FieldProjector {
  /** A longer value would hold up the loop. It is sent whole, and the client projects it. */
  static final int MAX_VALUE_BYTES = 64 << 10;

  private final byte[] projection = new byte[MAX_VALUE_BYTES];
  private final ByteBuffer buffer = ByteBuffer.wrap(projection);

  /** The keys of a batch repeat their selection. */
  private @Nullable FieldSelection lastSelection;

  /** Returns the selection of the lookup frame in the heap buffer {@code frames}, if it has one. */
  @Nullable FieldSelection findSelection(ByteBuf frames, int frameIndex, int keyLength) {
    if (!Frames.hasLookupFields(frames, frameIndex)) {
      return null;
    }
    int offset = frames.arrayOffset() + frameIndex + Frames.LOOKUP_KEY_OFFSET + keyLength;
    int length = Frames.getLookupFieldsLength(frames, frameIndex);
    if (lastSelection == null || !lastSelection.hasEncoding(frames.array(), offset, length)) {
      lastSelection = FieldSelection.decode(frames.array(), offset, length);
    }
    return lastSelection;
  }

  /**
   * Writes the projection of a value to the start of {@link #getBuffer}, and returns its length.
   */
  int projectValue(FieldSelection selection, ByteBuffer value, int offset, int length) {
    value.get(offset, projection, 0, length);
    return selection.projectInPlace(projection, 0, length);
  }

  ByteBuffer getBuffer() {
    return buffer;
  }
}
