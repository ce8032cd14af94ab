package io.flipstore.reconciler.placement;

import static java.util.Objects.requireNonNull;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.IntList;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ReplicaLists;
import io.flipstore.reconciler.membership.Fleet;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.PlacementRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The copies of one build: a {@link GroupCopy} for each replica group. */
public final class Placement {
  /**
   * How a table's versions use the build.
   *
   * @param isServed whether servers download and answer it, as opposed to only retaining it
   * @param isNewest whether it is the build that the table is converging on
   * @param isSwapping whether a pending swap waits for it
   */
  public record Role(boolean isServed, boolean isNewest, boolean isSwapping) {
    public Role combineWith(Role other) {
      return new Role(
          isServed || other.isServed, isNewest || other.isNewest, isSwapping || other.isSwapping);
    }
  }

  public final String table;
  public final BuildId buildId;
  public final int formatVersion;
  public final List<Long> partitionBytes;
  final long maxPartitionBytes;

  /** Whether an earlier leader activated the build, so that its owners probably hold it. */
  public boolean wasActivatedBeforeTerm;

  private final Map<ReplicaGroup, GroupCopy> copies = new LinkedHashMap<>();
  private final Map<Server, Allocation> allocationsByServer = new LinkedHashMap<>();
  private final BitSet invalidReplicaLists = new BitSet();
  private ReplicaLists replicaLists = ReplicaLists.EMPTY;
  private boolean hasUnlistedAssignments = true;
  private Role role = new Role(false, false, false);
  private @Nullable PlacementRecord cachedRecord;

  Placement(String table, BuildId buildId, int formatVersion, List<Long> partitionBytes) {
    this.table = table;
    this.buildId = buildId;
    this.formatVersion = formatVersion;
    this.partitionBytes = partitionBytes;
    maxPartitionBytes = partitionBytes.stream().mapToLong(Long::longValue).max().orElse(0);
    invalidReplicaLists.set(0, partitionBytes.size());
  }

  public static Placement fromRecord(PlacementRecord record, Fleet fleet) {
    Placement placement =
        new Placement(
            record.table(), record.buildId(), record.formatVersion(), record.partitionBytes());
    for (PlacementRecord.Group copy : record.groups()) {
      List<Server> owners = fleet.getServersByNumber(IntList.copyOf(copy.owners()));
      ReplicaGroup group = owners.getFirst().group;
      placement.addCopy(group, owners);
      for (PlacementRecord.Candidate candidate : copy.candidates()) {
        placement
            .getAssignment(group, candidate.partition())
            .addCandidate(fleet.getServerByNumber(candidate.serverNumber()), candidate.isMove());
      }
    }
    placement.cachedRecord = record;
    return placement;
  }

  public int getPartitionCount() {
    return partitionBytes.size();
  }

  long getPartitionBytes(int partition) {
    return partitionBytes.get(partition);
  }

  public Role getRole() {
    return role;
  }

  public void setRole(Role newRole) {
    if (!newRole.equals(role)) {
      getAllocations()
          .forEach(allocation -> allocation.server.allocations.addToTotals(allocation, -1));
      role = newRole;
      getAllocations()
          .forEach(allocation -> allocation.server.allocations.addToTotals(allocation, 1));
    }
  }

  public Collection<Allocation> getAllocations() {
    return allocationsByServer.values();
  }

  public @Nullable Allocation findAllocation(Server server) {
    return allocationsByServer.get(server);
  }

  public boolean hasCopy(ReplicaGroup group) {
    return copies.containsKey(group);
  }

  Collection<GroupCopy> getCopies() {
    return copies.values();
  }

  public List<GroupCopy> getCopies(Zone zone) {
    return zone.getGroups().stream()
        .filter(this::hasCopy)
        .map(group -> requireNonNull(copies.get(group)))
        .toList();
  }

  public PartitionAssignment getAssignment(ReplicaGroup group, int partition) {
    return requireNonNull(copies.get(group)).getAssignment(partition);
  }

  void addCopy(ReplicaGroup group, List<Server> owners) {
    copies.put(group, new GroupCopy(this, group, owners));
  }

  public void removeCopy(ReplicaGroup group) {
    GroupCopy copy = requireNonNull(copies.remove(group));
    for (int partition = getPartitionCount() - 1; partition >= 0; partition--) {
      PartitionAssignment assignment = copy.getAssignment(partition);
      if (assignment.findCandidate() != null) {
        assignment.finishHandover(assignment.getOwner());
      }
      assignment.getOwner().adjustProjection(partition, -1);
      unassignPartition(assignment.getOwner(), assignment.partition);
    }
  }

  public void removeAllCopies() {
    List.copyOf(copies.keySet()).forEach(this::removeCopy);
  }

  Allocation assignPartition(Server server, int partition) {
    Allocation allocation = findAllocation(server);
    if (allocation == null) {
      allocation = new Allocation(this, server);
      allocationsByServer.put(server, allocation);
      server.allocations.addAllocation(allocation);
    }
    allocation.addPartition(partition);
    markAssignmentChanged(partition);
    return allocation;
  }

  void unassignPartition(Allocation allocation, int partition) {
    allocation.removePartition(partition);
    if (allocation.isEmpty()) {
      allocationsByServer.remove(allocation.server);
      allocation.server.allocations.removeAllocation(allocation);
    }
    markAssignmentChanged(partition);
  }

  void invalidateReplicas(int partition) {
    invalidReplicaLists.set(partition);
  }

  /**
   * Returns whether the routing lists a replica as ready. Until a server reports to a new leader,
   * its activated files are presumed ready, so that a failover takes no replica from clients.
   */
  boolean isListedReady(Allocation allocation, int partition) {
    return allocation.server.heartbeat == null
        ? wasActivatedBeforeTerm
        : allocation.isReady(partition);
  }

  /**
   * Returns the replicas of each partition. It is the same object while it is unchanged.
   *
   * @param mayDeferReadiness whether to return the previous result if only readiness has changed
   */
  public ReplicaLists getReplicaLists(boolean mayDeferReadiness) {
    if (!invalidReplicaLists.isEmpty() && (hasUnlistedAssignments || !mayDeferReadiness)) {
      hasUnlistedAssignments = false;
      replicaLists = replicaLists.withReplicas(invalidReplicaLists, this::createReplicaList);
      invalidReplicaLists.clear();
    }
    return replicaLists;
  }

  public PlacementRecord toRecord() {
    if (cachedRecord == null) {
      List<PlacementRecord.Group> groups =
          copies.values().stream().map(GroupCopy::toRecord).toList();
      cachedRecord = new PlacementRecord(table, buildId, formatVersion, partitionBytes, groups);
    }
    return cachedRecord;
  }

  void markAssignmentChanged(int partition) {
    invalidateReplicas(partition);
    cachedRecord = null;
    hasUnlistedAssignments = true;
  }

  private List<Replica> createReplicaList(int partition) {
    List<Replica> replicas = new ArrayList<>();
    for (GroupCopy copy : copies.values()) {
      copy.appendReplicas(partition, replicas);
    }
    return replicas;
  }
}
