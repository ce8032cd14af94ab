package io.flipstore.reconciler.placement;

import io.flipstore.protocol.IntList;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.state.PlacementRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica group's copy of a build. It stores one reference per partition, and a {@link
 * PartitionAssignment} only while the partition has a candidate.
 */
public final class GroupCopy {
  final Placement placement;
  private final ReplicaGroup group;
  private final Allocation[] owners;
  private final Map<Integer, PartitionAssignment> handovers = new TreeMap<>();
  private PlacementRecord.@Nullable Group cachedRecord;

  GroupCopy(Placement placement, ReplicaGroup group, List<Server> servers) {
    this.placement = placement;
    this.group = group;
    owners = new Allocation[servers.size()];
    for (int partition = 0; partition < owners.length; partition++) {
      owners[partition] = placement.assignPartition(servers.get(partition), partition);
      owners[partition].adjustProjection(partition, 1);
    }
  }

  /** The result is valid until the partition changes through another result of this method. */
  public PartitionAssignment getAssignment(int partition) {
    PartitionAssignment handover = findHandover(partition);
    return handover != null
        ? handover
        : new PartitionAssignment(this, partition, owners[partition]);
  }

  /** Returns the partitions that no live server which matches {@code filter} has ready. */
  public BitSet findUnservedPartitions(Predicate<Server> filter) {
    BitSet unserved = new BitSet();
    for (Server server : group.servers) {
      Allocation allocation = placement.findAllocation(server);
      if (allocation != null && !(server.isServing() && filter.test(server))) {
        allocation.streamPartitions().forEach(unserved::set);
      } else if (allocation != null && allocation.hasPendingPartitions()) {
        allocation.streamPendingPartitions().forEach(unserved::set);
      }
    }
    handovers.forEach(
        (partition, handover) -> unserved.set(partition, !handover.isServedBy(filter)));
    return unserved;
  }

  /** Returns the assignments that have a candidate. */
  List<PartitionAssignment> getHandovers() {
    return handovers.isEmpty() ? List.of() : List.copyOf(handovers.values());
  }

  void recordChange(PartitionAssignment assignment) {
    owners[assignment.partition] = assignment.getOwner();
    if (assignment.findCandidate() == null) {
      handovers.remove(assignment.partition);
    } else {
      handovers.put(assignment.partition, assignment);
    }
    cachedRecord = null;
    placement.markAssignmentChanged(assignment.partition);
  }

  void appendReplicas(int partition, List<Replica> replicas) {
    PartitionAssignment handover = findHandover(partition);
    if (handover == null) {
      replicas.add(owners[partition].toReplica(partition));
    } else {
      handover
          .getAllocations()
          .forEach(allocation -> replicas.add(allocation.toReplica(partition)));
    }
  }

  PlacementRecord.Group toRecord() {
    if (cachedRecord == null) {
      int[] numbers = new int[owners.length];
      Arrays.setAll(numbers, partition -> owners[partition].server.number);
      List<PlacementRecord.Candidate> candidates = new ArrayList<>();
      for (PartitionAssignment handover : handovers.values()) {
        List<Allocation> replicas = handover.getAllocations();
        for (Allocation candidate : replicas.subList(1, replicas.size())) {
          candidates.add(
              new PlacementRecord.Candidate(
                  handover.partition, candidate.server.number, handover.isMove));
        }
      }
      cachedRecord =
          new PlacementRecord.Group(
              group.zone.name, group.index, IntList.wrap(numbers), List.copyOf(candidates));
    }
    return cachedRecord;
  }

  private @Nullable PartitionAssignment findHandover(int partition) {
    return handovers.isEmpty() ? null : handovers.get(partition);
  }
}
