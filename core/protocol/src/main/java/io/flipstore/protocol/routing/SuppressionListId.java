package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;

/**
 * Names one committed suppression list of a table.
 *
 * @param sequence orders a table's lists. It is at least the routing revision of the commit, so it
 *     also grows across leaders and restores
 * @param digest the SHA-256 of the list's manifest, in hexadecimal; empty for {@link #NONE}
 */
public record SuppressionListId(long sequence, int keyCount, String digest) {
  private static final int DIGIT_COUNT = 64;

  /** The list of a table in which no key was ever suppressed. */
  public static final SuppressionListId NONE = new SuppressionListId(0, 0, "");

  public SuppressionListId {
    if (!digest.isEmpty() && digest.length() != DIGIT_COUNT) {
      throw new IllegalArgumentException(
          "digest has " + digest.length() + " digits, expected " + DIGIT_COUNT);
    }
  }

  public boolean isNone() {
    return digest.isEmpty();
  }

  public static SuppressionListId selectNewer(SuppressionListId first, SuppressionListId second) {
    return second.sequence > first.sequence ? second : first;
  }

  static void writeId(ByteBuf out, SuppressionListId id) {
    out.writeLong(id.sequence);
    Fields.writeVarint(out, id.keyCount);
    Fields.writeString(out, id.digest);
  }

  static SuppressionListId readId(ByteBuf in) {
    return new SuppressionListId(in.readLong(), Fields.readVarint(in), Fields.readString(in));
  }
}
