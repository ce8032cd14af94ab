package io.flipstore.reconciler;

import static java.util.Objects.requireNonNull;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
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

/** The copies of one build: for each replica group, an {@link Assignment} per partition. */
final class Placement {
  /**
   * How a table's versions use the build.
   *
   * @param isServed whether servers download and answer it, as opposed to only retaining it
   * @param isNewest whether it is the build that the table is converging on
   * @param isSwapping whether a pending swap waits for it
   */
  record Role(boolean isServed, boolean isNewest, boolean isSwapping) {
    Role combineWith(Role other) {
      return new Role(
          isServed || other.isServed, isNewest || other.isNewest, isSwapping || other.isSwapping);
    }
  }

  final String table;
  final BuildId buildId;
  final int formatVersion;
  final List<Long> partitionBytes;
  final Set<Assignment> assignmentsWithCandidate = new LinkedHashSet<>();

  /** Whether an earlier leader activated the build, so that its owners probably hold it. */
  boolean wasActivatedBeforeTerm;

  private final Map<ReplicaGroup, List<Assignment>> copies = new LinkedHashMap<>();
  private final Map<Server, Share> sharesByServer = new LinkedHashMap<>();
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

  static Placement fromRecord(PlacementRecord record, Fleet fleet) {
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

  int getPartitionCount() {
    return partitionBytes.size();
  }

  long getPartitionBytes(int partition) {
    return partitionBytes.get(partition);
  }

  Role getRole() {
    return role;
  }

  void setRole(Role newRole) {
    if (!newRole.equals(role)) {
      role = newRole;
      sharesByServer.keySet().forEach(server -> server.shares.invalidateTotals());
    }
  }

  Collection<Share> getShares() {
    return sharesByServer.values();
  }

  @Nullable Share findShare(Server server) {
    return sharesByServer.get(server);
  }

  boolean hasCopy(ReplicaGroup group) {
    return copies.containsKey(group);
  }

  /** Returns the assignments of each group in {@code zone} that has a copy. */
  List<List<Assignment>> getCopies(Zone zone) {
    return zone.getGroups().stream()
        .filter(this::hasCopy)
        .map(group -> requireNonNull(copies.get(group)))
        .toList();
  }

  Assignment getAssignment(ReplicaGroup group, int partition) {
    return requireNonNull(copies.get(group)).get(partition);
  }

  void addCopy(ReplicaGroup group, List<Server> owners) {
    List<Assignment> assignments = new ArrayList<>(owners.size());
    for (Server owner : owners) {
      assignments.add(new Assignment(this, assignments.size(), owner));
    }
    copies.put(group, assignments);
  }

  void removeCopy(ReplicaGroup group) {
    for (Assignment assignment : requireNonNull(copies.remove(group))) {
      assignment.finishHandover(assignment.getOwner());
      unassignPartition(assignment.getOwner(), assignment.partition);
    }
  }

  void removeAllCopies() {
    List.copyOf(copies.keySet()).forEach(this::removeCopy);
  }

  Share assignPartition(Server server, int partition) {
    Share share = findShare(server);
    if (share == null) {
      share = new Share(this, server);
      sharesByServer.put(server, share);
      server.shares.addShare(share);
    }
    share.addPartition(partition);
    markAssignmentsChanged();
    return share;
  }

  void unassignPartition(Share share, int partition) {
    share.removePartition(partition);
    if (share.getPartitions().isEmpty()) {
      sharesByServer.remove(share.server);
      share.server.shares.removeShare(share);
    }
    invalidateReplicas(partition);
    markAssignmentsChanged();
  }

  void recordChange(Assignment assignment) {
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
  boolean isListedReady(Share share, int partition) {
    return share.server.heartbeat == null ? wasActivatedBeforeTerm : share.isReady(partition);
  }

  /**
   * Returns the replicas of each partition. Unchanged lists keep their identity.
   *
   * @param mayDeferReadiness whether to return the previous result if only readiness has changed
   */
  List<List<Replica>> getReplicaLists(boolean mayDeferReadiness) {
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

  PlacementRecord toRecord() {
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
    for (List<Assignment> copy : copies.values()) {
      for (Share share : copy.get(partition).getShares()) {
        replicas.add(new Replica(share.server.number, isListedReady(share, partition)));
      }
    }
    return List.copyOf(replicas);
  }

  private static PlacementRecord.Group toGroupRecord(
      ReplicaGroup group, List<Assignment> assignments) {
    List<Integer> owners = new ArrayList<>(assignments.size());
    List<PlacementRecord.Candidate> candidates = new ArrayList<>();
    for (Assignment assignment : assignments) {
      owners.add(assignment.getOwner().server.number);
      List<Share> replicas = assignment.getShares();
      for (Share candidate : replicas.subList(1, replicas.size())) {
        candidates.add(
            new PlacementRecord.Candidate(
                assignment.partition, candidate.server.number, assignment.isMove));
      }
    }
    return new PlacementRecord.Group(
        group.zone.name, group.index, List.copyOf(owners), List.copyOf(candidates));
  }
}
