package io.flipstore.protocol.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Digests;
import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * An operator's rollback whose publish record the bucket lacks. Servers store it for a restore.
 *
 * @param issuingDataset as {@link VersionRouting#ISSUING_DATASET}
 * @param keyDigest the result of {@link #digestKey}, since every client can read the routing
 */
public record UnrecordedRollback(
    long version, BuildId buildId, String issuingDataset, String keyDigest) {
  private static final String DIGEST_PREFIX = "flipstore-key-sha256:";

  /**
   * Returns the digest of {@code idempotencyKey}. A digest, as a restore stores it, is unchanged.
   */
  public static String digestKey(String idempotencyKey) {
    return idempotencyKey.startsWith(DIGEST_PREFIX)
        ? idempotencyKey
        : DIGEST_PREFIX
            + HexFormat.of()
                .formatHex(Digests.createSha256().digest(idempotencyKey.getBytes(UTF_8)));
  }

  static void writeRollbacks(ByteBuf out, List<UnrecordedRollback> rollbacks) {
    Fields.writeVarint(out, rollbacks.size());
    for (UnrecordedRollback rollback : rollbacks) {
      out.writeLong(rollback.version).writeLong(rollback.buildId.value());
      Fields.writeString(out, rollback.issuingDataset);
      Fields.writeString(out, rollback.keyDigest);
    }
  }

  static List<UnrecordedRollback> readRollbacks(ByteBuf in) {
    List<UnrecordedRollback> rollbacks = new ArrayList<>();
    for (int remaining = Fields.readCount(in); remaining > 0; remaining--) {
      rollbacks.add(
          new UnrecordedRollback(
              in.readLong(),
              new BuildId(in.readLong()),
              Fields.readString(in),
              Fields.readString(in)));
    }
    return List.copyOf(rollbacks);
  }
}
