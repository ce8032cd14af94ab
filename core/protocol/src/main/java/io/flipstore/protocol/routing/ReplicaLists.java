package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.protocol.wire.VarintBuffer;
import io.netty.buffer.ByteBuf;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of each partition of one version. They are kept in their wire encoding, so that a
 * partition costs 10 to 19 bytes and a snapshot is a copy of arrays. Immutable.
 *
 * <pre>
 * entry   = partitionIndex count replica...
 * replica = serverNumber * 2 + isReady
 * </pre>
 */
public final class ReplicaLists extends AbstractList<List<Replica>> implements RandomAccess {
  public static final ReplicaLists EMPTY = new ReplicaLists(new byte[0], new int[1]);

  /** In the first byte of a replica. */
  private static final byte READY_BIT = 1;

  private final byte[] entries;

  /** The start of each partition's entry, followed by the end of the last. */
  private final int[] offsets;

  private ReplicaLists(byte[] entries, int[] offsets) {
    this.entries = entries;
    this.offsets = offsets;
  }

  /** Returns {@code lists} itself if it is an instance of this class. */
  public static ReplicaLists copyOf(List<List<Replica>> lists) {
    if (lists instanceof ReplicaLists same) {
      return same;
    }
    BitSet all = new BitSet();
    all.set(0, lists.size());
    return EMPTY.withReplicas(all, lists::get);
  }

  /** Replaces or appends the lists of {@code partitions}. Returns this object if none differs. */
  public ReplicaLists withReplicas(BitSet partitions, IntFunction<List<Replica>> getReplicas) {
    Merger merger = new Merger(this);
    for (int partition = partitions.nextSetBit(0);
        partition >= 0;
        partition = partitions.nextSetBit(partition + 1)) {
      List<Replica> replicas = getReplicas.apply(partition);
      VarintBuffer out = merger.startEntry(partition);
      out.writeVarint(replicas.size());
      for (Replica replica : replicas) {
        out.writeVarint(replica.serverNumber() * 2 + (replica.isReady() ? 1 : 0));
      }
    }
    return merger.finishMerge();
  }

  /** Decodes the replicas of one partition. */
  @Override
  public List<Replica> get(int partition) {
    VarintBuffer in = wrapEntry(partition);
    Replica[] replicas = new Replica[in.readVarint()];
    for (int index = 0; index < replicas.length; index++) {
      int code = in.readVarint();
      replicas[index] = new Replica(code / 2, code % 2 == 1);
    }
    return Arrays.asList(replicas);
  }

  @Override
  public int size() {
    return offsets.length - 1;
  }

  /** Returns the partitions that have a replica on {@code serverNumber}. */
  public BitSet findPartitions(int serverNumber) {
    BitSet partitions = new BitSet();
    VarintBuffer in = new VarintBuffer(entries, 0, entries.length);
    for (int index = 0; index < size(); index++) {
      int partition = in.readVarint();
      for (int remaining = in.readVarint(); remaining > 0; remaining--) {
        if (in.readVarint() / 2 == serverNumber) {
          partitions.set(partition);
        }
      }
    }
    return partitions;
  }

  /** Returns the same assignment with every replica ready. */
  ReplicaLists withAllReady() {
    byte[] ready = entries.clone();
    VarintBuffer in = new VarintBuffer(entries, 0, entries.length);
    for (int index = 0; index < size(); index++) {
      in.readVarint();
      for (int remaining = in.readVarint(); remaining > 0; remaining--) {
        ready[in.getPosition()] |= READY_BIT;
        in.readVarint();
      }
    }
    return new ReplicaLists(ready, offsets);
  }

  /** Takes the entries of {@code other}, of the same size, in which the servers differ. */
  ReplicaLists withServersOf(ReplicaLists other) {
    BitSet partitions = new BitSet();
    streamChangedPartitions(other)
        .filter(partition -> !hasSameServers(other, partition))
        .forEach(partitions::set);
    return partitions.isEmpty() ? this : withReplicas(partitions, other::get);
  }

  private boolean hasSameServers(ReplicaLists other, int partition) {
    VarintBuffer in = wrapEntry(partition);
    VarintBuffer otherIn = other.wrapEntry(partition);
    int count = in.readVarint();
    boolean isSame = count == otherIn.readVarint();
    for (int index = 0; index < count && isSame; index++) {
      isSame = in.readVarint() / 2 == otherIn.readVarint() / 2;
    }
    return isSame;
  }

  /** Returns a buffer that is positioned at the replica count of {@code partition}. */
  private VarintBuffer wrapEntry(int partition) {
    VarintBuffer in = new VarintBuffer(entries, offsets[partition], offsets[partition + 1]);
    in.readVarint();
    return in;
  }

  /**
   * Writes the offsets of the replicas whose readiness differs from {@code base}, which has the
   * same servers. Each is given as the distance from the previous one.
   */
  void writeReadinessToggles(ByteBuf out, ReplicaLists base) {
    VarintBuffer distances = new VarintBuffer(new byte[256], 0, 0);
    int count = 0;
    for (int offset = 0, previous = 0; offset < entries.length; offset++) {
      if (entries[offset] != base.entries[offset]) {
        distances.writeVarint(offset - previous);
        previous = offset;
        count++;
      }
    }
    Fields.writeVarint(out, count);
    out.writeBytes(distances.toBytes());
  }

  /** Reverses {@link #writeReadinessToggles}, with this object as the base. */
  ReplicaLists readReadinessToggles(ByteBuf source) {
    int count = Fields.readCount(source);
    byte[] toggled = count == 0 ? entries : entries.clone();
    VarintBuffer in = wrapReadableBytes(source);
    int start = in.getPosition();
    for (int index = 0, offset = 0; index < count; index++) {
      offset += in.readVarint();
      toggled[offset] ^= READY_BIT;
    }
    source.skipBytes(in.getPosition() - start);
    return new ReplicaLists(toggled, offsets);
  }

  byte[] getEntries() {
    return entries;
  }

  /** Writes the entries that differ from {@code base}, which is empty or of the same size. */
  void writeChanges(ByteBuf out, ReplicaLists base) {
    if (base.isEmpty()) {
      Fields.writeVarint(out, size());
      out.writeBytes(entries);
      return;
    }
    int[] changed = streamChangedPartitions(base).toArray();
    Fields.writeVarint(out, changed.length);
    for (int index : changed) {
      out.writeBytes(entries, offsets[index], offsets[index + 1] - offsets[index]);
    }
  }

  /**
   * Reverses {@link #writeChanges}, with this object as the base. {@code source} wraps an array.
   */
  ReplicaLists readChanges(ByteBuf source) {
    int changedCount = Fields.readCount(source);
    if (changedCount == 0) {
      return this;
    }
    VarintBuffer in = wrapReadableBytes(source);
    int start = in.getPosition();
    Merger merger = new Merger(this);
    for (int index = 0; index < changedCount; index++) {
      VarintBuffer out = merger.startEntry(in.readVarint());
      int entryStart = in.getPosition();
      in.skipVarints(in.readVarint());
      out.writeBytes(source.array(), entryStart, in.getPosition());
    }
    source.skipBytes(in.getPosition() - start);
    return merger.finishMerge();
  }

  IntStream streamChangedPartitions(ReplicaLists base) {
    return IntStream.range(0, equals(base) ? 0 : size())
        .filter(index ->
            !Arrays.equals(
                entries,
                offsets[index],
                offsets[index + 1],
                base.entries,
                base.offsets[index],
                base.offsets[index + 1]));
  }

  private static VarintBuffer wrapReadableBytes(ByteBuf source) {
    int start = source.arrayOffset() + source.readerIndex();
    return new VarintBuffer(source.array(), start, start + source.readableBytes());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ReplicaLists lists
        ? Arrays.equals(entries, lists.entries)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }

  /** Merges new entries, given in ascending order, with the other entries of {@code base}. */
  private static final class Merger {
    private final ReplicaLists base;
    private final VarintBuffer out;
    private int[] offsets;
    private int count;

    Merger(ReplicaLists base) {
      this.base = base;
      out = new VarintBuffer(new byte[base.entries.length + 256], 0, 0);
      offsets = new int[base.offsets.length];
    }

    VarintBuffer startEntry(int partition) {
      copyBaseEntries(Math.min(partition, base.size()));
      if (partition != count) {
        throw new ProtocolException("Partition index is " + partition + ", expected " + count);
      }
      if (count + 1 == offsets.length) {
        offsets = Arrays.copyOf(offsets, 2 * offsets.length);
      }
      offsets[count++] = out.getPosition();
      out.writeVarint(partition);
      return out;
    }

    ReplicaLists finishMerge() {
      copyBaseEntries(base.size());
      offsets[count] = out.getPosition();
      ReplicaLists merged = new ReplicaLists(out.toBytes(), Arrays.copyOf(offsets, count + 1));
      return merged.equals(base) ? base : merged;
    }

    private void copyBaseEntries(int endPartition) {
      if (count < endPartition) {
        int shift = out.getPosition() - base.offsets[count];
        out.writeBytes(base.entries, base.offsets[count], base.offsets[endPartition]);
        for (; count < endPartition; count++) {
          offsets[count] = base.offsets[count] + shift;
        }
      }
    }
  }
}
