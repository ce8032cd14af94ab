package io.flipstore.reconciler.placement;

import static java.util.Objects.requireNonNull;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.reconciler.membership.Fleet;
import io.flipstore.reconciler.membership.ReplicaGroup;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.state.PlacementRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The copies of one build: for each replica group, a {@link PartitionAssignment} per partition. */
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
  final Set<PartitionAssignment> assignmentsWithCandidate = new LinkedHashSet<>();

  /** Whether an earlier leader activated the build, so that its owners probably hold it. */
  public boolean wasActivatedBeforeTerm;

  private final Map<ReplicaGroup, List<PartitionAssignment>> copies = new LinkedHashMap<>();
  private final Map<Server, Allocation> allocationsByServer = new LinkedHashMap<>();
  private final BitSet invalidReplicaLists = new BitSet();
  private List<List<Replica>> replicaLists;
  private boolean hasUnlistedAssignments;
  private Role role = new Role(false, false, false);
  private @Nullable PlacementRecord cachedRecord;

  Placement(String table, BuildId buildId, int formatVersion, List<Long> partitionBytes) {
    this.table = table;
    this.buildId = buildId;
    this.formatVersion = formatVersion;
    this.partitionBytes = partitionBytes;
    replicaLists = List.copyOf(Collections.nCopies(partitionBytes.size(), List.<Replica>of()));
  }

  public static Placement fromRecord(PlacementRecord record, Fleet fleet) {
    Placement placement =
        new Placement(
            record.table(), record.buildId(), record.formatVersion(), record.partitionBytes());
    for (PlacementRecord.Group copy : record.groups()) {
      List<Server> owners = copy.owners().stream().map(fleet::getServerByNumber).toList();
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
      role = newRole;
      allocationsByServer.keySet().forEach(server -> server.allocations.invalidateTotals());
    }
  }

  public Collection<Allocation> getAllocations() {
    return allocationsByServer.values();
  }

  public @Nullable Allocation findAllocation(Server server) {
    return allocationsByServer.get(server);
  }

  boolean hasCopy(ReplicaGroup group) {
    return copies.containsKey(group);
  }

  /** Returns the assignments of each group in {@code zone} that has a copy. */
  public List<List<PartitionAssignment>> getCopies(Zone zone) {
    return zone.getGroups().stream()
        .filter(this::hasCopy)
        .map(group -> requireNonNull(copies.get(group)))
        .toList();
  }

  public PartitionAssignment getAssignment(ReplicaGroup group, int partition) {
    return requireNonNull(copies.get(group)).get(partition);
  }

  void addCopy(ReplicaGroup group, List<Server> owners) {
    List<PartitionAssignment> assignments = new ArrayList<>(owners.size());
    for (Server owner : owners) {
      assignments.add(new PartitionAssignment(this, assignments.size(), owner));
    }
    copies.put(group, assignments);
  }

  public void removeCopy(ReplicaGroup group) {
    for (PartitionAssignment assignment : requireNonNull(copies.remove(group))) {
      assignment.finishHandover(assignment.getOwner());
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
    markAssignmentsChanged();
    return allocation;
  }

  void unassignPartition(Allocation allocation, int partition) {
    allocation.removePartition(partition);
    if (allocation.getPartitions().isEmpty()) {
      allocationsByServer.remove(allocation.server);
      allocation.server.allocations.removeAllocation(allocation);
    }
    invalidateReplicas(partition);
    markAssignmentsChanged();
  }

  void recordChange(PartitionAssignment assignment) {
    if (assignment.findCandidate() == null) {
      assignmentsWithCandidate.remove(assignment);
    } else {
      assignmentsWithCandidate.add(assignment);
    }
    invalidateReplicas(assignment.partition);
    markAssignmentsChanged();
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
   * Returns the replicas of each partition. Unchanged lists keep their identity.
   *
   * @param mayDeferReadiness whether to return the previous result if only readiness has changed
   */
  public List<List<Replica>> getReplicaLists(boolean mayDeferReadiness) {
    if (!invalidReplicaLists.isEmpty() && (hasUnlistedAssignments || !mayDeferReadiness)) {
      hasUnlistedAssignments = false;
      List<List<Replica>> lists = new ArrayList<>(replicaLists);
      invalidReplicaLists.stream()
          .forEach(partition -> {
            List<Replica> replicas = createReplicaList(partition);
            if (!replicas.equals(lists.get(partition))) {
              lists.set(partition, replicas);
            }
          });
      invalidReplicaLists.clear();
      if (!lists.equals(replicaLists)) {
        replicaLists = List.copyOf(lists);
      }
    }
    return replicaLists;
  }

  public PlacementRecord toRecord() {
    if (cachedRecord == null) {
      List<PlacementRecord.Group> groups = new ArrayList<>();
      copies.forEach((group, assignments) -> groups.add(toGroupRecord(group, assignments)));
      cachedRecord =
          new PlacementRecord(table, buildId, formatVersion, partitionBytes, List.copyOf(groups));
    }
    return cachedRecord;
  }

  private void markAssignmentsChanged() {
    cachedRecord = null;
    hasUnlistedAssignments = true;
  }

  private List<Replica> createReplicaList(int partition) {
    List<Replica> replicas = new ArrayList<>();
    for (List<PartitionAssignment> copy : copies.values()) {
      for (Allocation allocation : copy.get(partition).getAllocations()) {
        replicas.add(new Replica(allocation.server.number, isListedReady(allocation, partition)));
      }
    }
    return List.copyOf(replicas);
  }

  private static PlacementRecord.Group toGroupRecord(
      ReplicaGroup group, List<PartitionAssignment> assignments) {
    List<Integer> owners = new ArrayList<>(assignments.size());
    List<PlacementRecord.Candidate> candidates = new ArrayList<>();
    for (PartitionAssignment assignment : assignments) {
      owners.add(assignment.getOwner().server.number);
      List<Allocation> replicas = assignment.getAllocations();
      for (Allocation candidate : replicas.subList(1, replicas.size())) {
        candidates.add(
            new PlacementRecord.Candidate(
                assignment.partition, candidate.server.number, assignment.isMove));
      }
    }
    return new PlacementRecord.Group(
        group.zone.name, group.index, List.copyOf(owners), List.copyOf(candidates));
  }
}
