package io.flipstore.coordinator.ensemble;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.IntList;
import io.flipstore.protocol.wire.VarintBuffer;
import io.flipstore.reconciler.state.PlacementRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes one replica group's copy of a build, the document that every repair and move rewrites.
 * Numbers are varints.
 *
 * <pre>
 * copy = group count owner... count (partition serverNumber isMove)... zoneName
 * </pre>
 */
final class GroupCopyCodec {
  private GroupCopyCodec() {}

  static byte[] encodeCopy(PlacementRecord.Group copy) {
    IntList owners = IntList.copyOf(copy.owners());
    VarintBuffer out = new VarintBuffer(new byte[3 * owners.size()], 0, 0);
    out.writeVarint(copy.group());
    out.writeVarint(owners.size());
    for (int partition = 0; partition < owners.size(); partition++) {
      out.writeVarint(owners.getInt(partition));
    }
    out.writeVarint(copy.candidates().size());
    for (PlacementRecord.Candidate candidate : copy.candidates()) {
      out.writeVarint(candidate.partition());
      out.writeVarint(candidate.serverNumber());
      out.writeVarint(candidate.isMove() ? 1 : 0);
    }
    byte[] zone = copy.zone().getBytes(UTF_8);
    out.writeBytes(zone, 0, zone.length);
    return out.toBytes();
  }

  static PlacementRecord.Group decodeCopy(byte[] bytes) {
    VarintBuffer in = new VarintBuffer(bytes, 0, bytes.length);
    int group = in.readVarint();
    int ownerCount = in.readVarint();
    int[] owners = new int[Math.min(ownerCount, bytes.length)];
    for (int partition = 0; partition < ownerCount; partition++) {
      owners[partition] = in.readVarint();
    }
    List<PlacementRecord.Candidate> candidates = new ArrayList<>();
    for (int remaining = in.readVarint(); remaining > 0; remaining--) {
      candidates.add(
          new PlacementRecord.Candidate(in.readVarint(), in.readVarint(), in.readVarint() != 0));
    }
    String zone = new String(bytes, in.getPosition(), bytes.length - in.getPosition(), UTF_8);
    return new PlacementRecord.Group(zone, group, IntList.wrap(owners), List.copyOf(candidates));
  }
}
