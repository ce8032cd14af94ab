package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Encodes a placement as its difference from one that the reader has. An equal placement takes one
 * byte, and the reader shares its object.
 *
 * <pre>
 * placement = 0 changes                               from no placement
 *           | 2 * index + 1                           equal to the known placement of that index
 *           | 2 * index + 2 changes toggles crc32c    derived from it
 * changes   = count entry...                          partitions whose servers differ
 * toggles   = count distance...                       replicas whose readiness differs
 * </pre>
 */
final class PlacementCodec {
  private PlacementCodec() {}

  static void writePlacement(ByteBuf out, ReplicaLists placement, List<ReplicaLists> known) {
    int equalIndex = known.indexOf(placement);
    if (equalIndex >= 0) {
      Fields.writeVarint(out, 2 * equalIndex + 1);
      return;
    }
    ReplicaLists base =
        known.stream()
            .filter(candidate -> candidate.size() == placement.size())
            .min(
                Comparator.comparingLong(other -> placement.streamChangedPartitions(other).count()))
            .orElse(null);
    if (base == null) {
      Fields.writeVarint(out, 0);
      placement.writeChanges(out, ReplicaLists.EMPTY);
      return;
    }
    Fields.writeVarint(out, 2 * known.indexOf(base) + 2);
    ReplicaLists reassigned = base.withServersOf(placement);
    reassigned.writeChanges(out, base);
    placement.writeReadinessToggles(out, reassigned);
    out.writeInt(computeChecksum(placement));
  }

  static ReplicaLists readPlacement(ByteBuf in, List<ReplicaLists> known) {
    int code = Fields.readVarint(in);
    if (code == 0) {
      return ReplicaLists.EMPTY.readChanges(in);
    }
    ReplicaLists base = known.get((code - 1) / 2);
    if (code % 2 == 1) {
      return base;
    }
    ReplicaLists placement = base.readChanges(in).readReadinessToggles(in);
    int expected = in.readInt();
    int actual = computeChecksum(placement);
    if (actual != expected) {
      throw new ProtocolException(
          "A placement has checksum %08x, expected %08x".formatted(actual, expected));
    }
    return placement;
  }

  private static int computeChecksum(ReplicaLists placement) {
    CRC32C checksum = new CRC32C();
    checksum.update(placement.getEntries());
    return (int) checksum.getValue();
  }
}
