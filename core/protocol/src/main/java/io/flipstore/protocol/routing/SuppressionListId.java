package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.regex.Pattern;

/**
 * Names one committed suppression list of a table.
 *
 * @param sequence orders a table's lists. It is at least the routing revision of the commit, so it
 *     also grows across leaders and restores
 * @param digest the SHA-256 of the list's manifest, in hexadecimal; empty for {@link #NONE}
 */
public record SuppressionListId(long sequence, int keyCount, String digest) {
  private static final Pattern DIGEST = Pattern.compile("|[0-9a-f]{64}");

  /** The list of a table in which no key was ever suppressed. */
  public static final SuppressionListId NONE = new SuppressionListId(0, 0, "");

  public SuppressionListId {
    if (digest == null || !DIGEST.matcher(digest).matches()) {
      throw new IllegalArgumentException("digest must have 64 lower-case hexadecimal digits");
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
