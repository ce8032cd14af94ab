package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes an update of a client's view. A snapshot has base revision 0 and one step. A delta lists
 * the {@linkplain ViewStep steps} that affect the client, so it applies at every revision of its
 * range that the server has had. The client skips the steps that another server has sent.
 *
 * <pre>
 * update = formatVersion:u16 baseRevision:i64 revision:i64 tablesDigest:i64 [origin] entry...
 * origin = clusterId readableTables                   in a snapshot
 * entry  = baseRevision:i64 revision:i64 length:i32 step
 * </pre>
 */
final class ViewCodec {
  /** Follows that of {@link RoutingCodec}, whose updates share the ROUTING frame. */
  private static final short FORMAT_VERSION = 2;

  record Header(long baseRevision, ViewPosition position) {}

  private ViewCodec() {}

  static boolean isViewUpdate(byte[] update) {
    return update.length >= Short.BYTES && ByteBuffer.wrap(update).getShort() == FORMAT_VERSION;
  }

  /** {@code steps} are all that lead from {@code baseRevision} to {@code view}. */
  static byte[] encodeUpdate(
      long baseRevision, List<ViewStep> steps, Routing view, ReadableTables readable) {
    ByteBuf out = Unpooled.buffer();
    out.writeShort(FORMAT_VERSION).writeLong(baseRevision).writeLong(view.revision());
    out.writeLong(readable.computeDigest());
    if (baseRevision == 0) {
      Fields.writeString(out, view.clusterId());
      ReadableTables.writeTables(out, readable);
    }
    for (ViewStep step : steps) {
      if (step.affectsClient(readable)) {
        int start =
            out.writeLong(step.baseRevision).writeLong(step.revision).writeInt(0).writerIndex();
        step.writeStep(out, readable);
        out.setInt(start - Integer.BYTES, out.writerIndex() - start);
      }
    }
    return ByteBufUtil.getBytes(out);
  }

  static Header readHeader(ByteBuf in) {
    in.skipBytes(Short.BYTES);
    return new Header(in.readLong(), new ViewPosition(in.readLong(), in.readLong()));
  }

  /**
   * Returns the view that the update leads to, or null if it does not apply to {@code current}.
   * {@code in} wraps an array.
   */
  static @Nullable Routing readBody(ByteBuf in, Header header, Routing current) {
    if (header.baseRevision() > current.revision()) {
      return null;
    }
    boolean isSnapshot = header.baseRevision() == 0;
    Routing view = isSnapshot ? Routing.EMPTY : current;
    String clusterId = isSnapshot ? Fields.readString(in) : current.clusterId();
    ReadableTables readable =
        isSnapshot ? ReadableTables.readTables(in) : current.getReadableTables();
    while (in.isReadable()) {
      long baseRevision = in.readLong();
      long revision = in.readLong();
      ByteBuf step = in.readSlice(in.readInt());
      if (revision > view.revision()) {
        if (baseRevision < view.revision()) {
          return null;
        }
        view = ViewStep.readStep(step, view);
      }
    }
    return new Routing(
        clusterId,
        header.position().revision(),
        view.servers(),
        view.transferGroups(),
        view.tables(),
        view.fields().withValue(Routing.READABLE_TABLES, readable));
  }
}
