package io.flipstore.reconciler.membership;

import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.placement.DeletionProgress;
import io.flipstore.reconciler.placement.ServerAllocations;
import io.flipstore.reconciler.placement.TransferProgress;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.ServerCapabilities;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Availability;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One registered server: its durable record and what this leader has heard from it. */
public final class Server {
  public static final long ASSUMED_TRANSFER_BYTES_PER_SECOND = 100_000_000;

  public final int number;
  public final String id;
  public final Zone zone;
  public ReplicaGroup group;
  public final ServerAllocations allocations = new ServerAllocations();
  public final TransferProgress progress = new TransferProgress();
  public final DeletionProgress deletion = new DeletionProgress();

  /** The newest heartbeat that this leader has accepted. */
  public @Nullable Heartbeat heartbeat;

  /** The versions on which that heartbeat reported a lease. Never iterated. */
  public Map<Version, VersionReport> versionReports = Map.of();

  /** The process that held this identity before the current one. */
  @Nullable Long previousIncarnation;

  /**
   * Equals {@link #previousIncarnation} once the current process has acknowledged a response, which
   * a late heartbeat cannot do.
   */
  @Nullable Long fencedIncarnation;

  /** The first routing revision that lists the server, or 0 if it registered before this term. */
  long registeredRevision;

  public long lastHeartbeatMillis;

  /** When a heartbeat last showed that the server also receives this leader's responses. */
  public long lastAcknowledgementMillis;

  /** The routing revision that the response to {@link #heartbeat} carries, at least. */
  long expectedRevision;

  /** When {@link #expectedRevision} was created. */
  long expectedRevisionMillis = Timing.DISTANT_PAST;

  /** A time that is known to precede the sending of {@link #heartbeat}. */
  long sentAfterMillis = Timing.DISTANT_PAST;

  DrainState drainState;

  private Liveness liveness;
  private long predecessorHeartbeatMillis;

  private final Consumer<ServerRecord> recordListener;
  private ServerRecord record;
  private List<BuildReport> indexedBuildReports = List.of();
  private Map<String, List<BuildReport>> buildReportsByTable = Map.of();

  Server(
      ServerRecord record,
      ReplicaGroup group,
      Liveness liveness,
      long nowMillis,
      Consumer<ServerRecord> recordListener) {
    this.record = record;
    this.group = group;
    this.liveness = liveness;
    drainState =
        record.membership() == Membership.DRAINING ? DrainState.DRAINING : DrainState.NOT_DRAINING;
    this.recordListener = recordListener;
    number = record.number();
    id = record.id();
    zone = group.zone;
    lastHeartbeatMillis = nowMillis;
    predecessorHeartbeatMillis = nowMillis;
    lastAcknowledgementMillis = nowMillis;
  }

  public ServerRecord getRecord() {
    return record;
  }

  public boolean isLive() {
    return liveness == Liveness.LIVE;
  }

  public boolean hasFailed() {
    return liveness == Liveness.FAILED || hasCrashed();
  }

  public boolean hasCrashed() {
    return liveness == Liveness.CRASHED;
  }

  /**
   * Returns whether it gives up its partitions, for an operator or in order to change its group.
   */
  public boolean isDraining() {
    return drainState != DrainState.NOT_DRAINING;
  }

  public boolean isDrained() {
    return drainState == DrainState.DRAINED;
  }

  boolean isDrainRequested() {
    return record.membership() == Membership.DRAINING;
  }

  Liveness getLiveness() {
    return liveness;
  }

  void setLiveness(Liveness next) {
    if (!liveness.canBecome(next)) {
      throw new IllegalStateException(
          "Server " + id + " cannot go from " + liveness + " to " + next);
    }
    liveness = next;
  }

  boolean isLost() {
    return record.availability() == Availability.LOST;
  }

  /** Returns whether the server should be running: it is neither lost nor being removed. */
  public boolean isExpected() {
    return !isLost() && !isDraining();
  }

  /** Returns whether the server is recorded as available, but is not live under this leader. */
  public boolean isAwaited() {
    return !isLive() && record.availability() == Availability.AVAILABLE;
  }

  public boolean isServing() {
    return isLive() && heartbeat != null && !heartbeat.isStopping();
  }

  /** Returns whether the server may be given more partitions. */
  public boolean isEligible() {
    return isServing() && !isDraining();
  }

  /** Returns the builds of {@code table} in its last heartbeat. A status asks for every table. */
  public List<BuildReport> getBuildReports(String table) {
    List<BuildReport> reports = heartbeat == null ? List.of() : heartbeat.builds();
    if (!reports.equals(indexedBuildReports)) {
      buildReportsByTable = reports.stream().collect(Collectors.groupingBy(BuildReport::table));
    }
    indexedBuildReports = reports;
    return buildReportsByTable.getOrDefault(table, List.of());
  }

  /** Returns whether a lease of {@code leaseMillis} from its last heartbeat may still be valid. */
  public boolean mayHoldLease(long nowMillis, long leaseMillis) {
    return nowMillis - lastHeartbeatMillis <= leaseMillis;
  }

  /** Returns a routing revision that every process which may serve under this id has, or 0. */
  public long getAcknowledgedRevision() {
    return heartbeat == null || record.hasPredecessor() ? 0 : heartbeat.routingRevision();
  }

  public boolean hasLease(Version version) {
    return versionReports.containsKey(version);
  }

  /**
   * Returns whether the reported lease lasts until {@code endMillis}, ignoring the heartbeat's
   * delay.
   */
  public boolean hasLeaseUntil(Version version, long endMillis) {
    VersionReport report = versionReports.get(version);
    return report != null && lastHeartbeatMillis + report.leaseRemainingMillis() >= endMillis;
  }

  public ServerHealth getHealth() {
    if (record.availability() != Availability.AVAILABLE) {
      return isLost() ? ServerHealth.LOST : ServerHealth.UNAVAILABLE;
    }
    if (heartbeat != null && heartbeat.isStopping()) {
      return ServerHealth.STOPPING;
    }
    if (isDraining()) {
      return isDrained() ? ServerHealth.DRAINED : ServerHealth.DRAINING;
    }
    return ServerHealth.SERVING;
  }

  /** Returns the disk space that no assignment claims; unlimited until the server has reported. */
  public long getUnassignedBytes() {
    if (heartbeat == null) {
      return Long.MAX_VALUE / 2;
    }
    ServerResources resources = heartbeat.resources();
    return resources.diskUsedBytes() + resources.diskFreeBytes() - allocations.getAssignedBytes();
  }

  /** Returns no disks until the server has reported. */
  public List<DiskReport> getDisks() {
    return heartbeat == null ? List.of() : heartbeat.resources().disks();
  }

  public List<String> getDiskProblems() {
    return getDisks().stream()
        .sorted(Comparator.comparing(disk -> disk.state() == DiskState.HEALTHY))
        .map(DiskReport::problem)
        .filter(Objects::nonNull)
        .toList();
  }

  public long getMaxTransferBytesPerSecond() {
    long reportedRate = heartbeat == null ? 0 : heartbeat.resources().maxTransferBytesPerSecond();
    return reportedRate > 0 ? reportedRate : ASSUMED_TRANSFER_BYTES_PER_SECOND;
  }

  /** Returns the download rate that the server aims at now, which may be far below its maximum. */
  public long getPacedBytesPerSecond() {
    Long pacedRate = heartbeat == null ? null : heartbeat.resources().pacedBytesPerSecond();
    return pacedRate == null
        ? getMaxTransferBytesPerSecond()
        : Math.clamp(pacedRate, 1, getMaxTransferBytesPerSecond());
  }

  void setAvailability(Availability availability) {
    updateRecord(record.withStatus(availability, record.membership()));
  }

  void setMembership(Membership membership) {
    updateRecord(record.withStatus(record.availability(), membership));
  }

  void setGroup(ReplicaGroup newGroup) {
    group = newGroup;
    updateRecord(record.withGroup(newGroup.index));
  }

  void setIdentity(ServerIdentity identity) {
    updateRecord(
        new ServerRecord(
            number,
            id,
            zone.name,
            group.index,
            identity.diskId(),
            identity.lookupAddress(),
            identity.httpAddress(),
            record.availability(),
            record.membership(),
            record.unerasedTables(),
            record.isNew(),
            record.hasPredecessor(),
            record.unerasedDiskIds(),
            identity.copyIds().isEmpty() ? 0 : identity.copyIds().getLast(),
            record.capabilities()));
    // A directory that has returned reports its own files, and a copy has markers for its sources.
    setUnerasedDiskIds(
        record.unerasedDiskIds().stream()
            .filter(diskId -> diskId != identity.diskId() && !identity.copyIds().contains(diskId))
            .toList());
  }

  void setUnerasedDiskIds(List<Long> diskIds) {
    updateRecord(record.withUnerasedDisks(diskIds, record.unerasedTables()));
  }

  void setCapabilities(ServerCapabilities capabilities) {
    if (!capabilities.equals(record.capabilities())) {
      updateRecord(record.withCapabilities(capabilities));
    }
  }

  void setNew(boolean isNew) {
    updateRecord(record.withQuorumFlags(isNew, record.hasPredecessor()));
  }

  /** Notes that the process which has had this id until now may keep running. */
  void recordPredecessor() {
    predecessorHeartbeatMillis = lastHeartbeatMillis;
    updateRecord(record.withQuorumFlags(record.isNew(), true));
  }

  /** Notes that another data directory replaces {@code diskId}, which may hold {@code tables}. */
  void recordUnerasedDisk(long diskId, List<String> tables) {
    updateRecord(record.withUnerasedDisk(diskId, tables));
  }

  /** Clears {@link ServerRecord#hasPredecessor()} once that process's leases have ended. */
  void expirePredecessor(long nowMillis, long leaseMillis) {
    if (record.hasPredecessor() && nowMillis - predecessorHeartbeatMillis > leaseMillis) {
      updateRecord(record.withQuorumFlags(record.isNew(), false));
    }
  }

  private void updateRecord(ServerRecord next) {
    if (!next.equals(record)) {
      record = next;
      recordListener.accept(next);
    }
  }
}
