package io.flipstore.reconciler.membership;

import io.flipstore.control.heartbeat.Heartbeat;
import io.flipstore.control.heartbeat.ServerIdentity;
import io.flipstore.control.heartbeat.ServerResources;
import io.flipstore.control.heartbeat.VersionReport;
import io.flipstore.control.status.ServerHealth;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.placement.DeletionProgress;
import io.flipstore.reconciler.placement.ServerAllocations;
import io.flipstore.reconciler.placement.TransferProgress;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.ServerRecord.Availability;
import io.flipstore.reconciler.state.ServerRecord.Membership;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One registered server: its durable record and what this leader has heard from it. */
public final class Server {
  private static final long ASSUMED_TRANSFER_BYTES_PER_SECOND = 100_000_000;

  public final int number;
  public final String id;
  public final Zone zone;
  public final ReplicaGroup group;
  public final ServerAllocations allocations = new ServerAllocations();
  public final TransferProgress progress = new TransferProgress();
  public final DeletionProgress deletion = new DeletionProgress();

  /** The newest heartbeat that this leader has accepted. */
  public @Nullable Heartbeat heartbeat;

  /** The versions on which that heartbeat reported a lease. Never iterated. */
  public Map<Version, VersionReport> versionReports = Map.of();

  /** The process that held this identity before the current one. */
  @Nullable Long previousIncarnation;

  /** Whether the current process has answered a response, which a late heartbeat cannot do. */
  boolean isIncarnationConfirmed;

  public long lastHeartbeatMillis;

  /** When a heartbeat last showed that the server also receives this leader's responses. */
  public long lastAcknowledgementMillis;

  /** The routing revision that the response to {@link #heartbeat} carries, at least. */
  long expectedRevision;

  /** When {@link #expectedRevision} was created. */
  long expectedRevisionMillis = Timing.DISTANT_PAST;

  /** A time that is known to precede the sending of {@link #heartbeat}. */
  long sentAfterMillis = Timing.DISTANT_PAST;

  /** Whether messages have passed in both directions within the server timeout. */
  public boolean isLive;

  /** Whether it has just registered and has not yet had time to acknowledge a response. */
  boolean isJoining;

  /** Whether it has timed out while its zone was reachable, which points to the server itself. */
  public boolean hasFailed;

  /**
   * Whether it has failed without announcing a shutdown, while most servers of its zone and of the
   * cluster kept reporting. Neither a rolling restart nor a mass outage has that effect.
   */
  public boolean hasCrashed;

  /** Whether it is draining and its zone no longer depends on it. */
  public boolean isDrained;

  private final Consumer<ServerRecord> recordListener;
  private ServerRecord record;

  Server(
      ServerRecord record,
      ReplicaGroup group,
      long nowMillis,
      Consumer<ServerRecord> recordListener) {
    this.record = record;
    this.group = group;
    this.recordListener = recordListener;
    number = record.number();
    id = record.id();
    zone = group.zone;
    lastHeartbeatMillis = nowMillis;
    lastAcknowledgementMillis = nowMillis;
  }

  public ServerRecord getRecord() {
    return record;
  }

  public boolean isDraining() {
    return record.membership() == Membership.DRAINING;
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
    return !isLive && record.availability() == Availability.AVAILABLE;
  }

  public boolean isServing() {
    return isLive && heartbeat != null && !heartbeat.isStopping();
  }

  /** Returns whether the server may be given more partitions. */
  public boolean isEligible() {
    return isServing() && !isDraining();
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
      return isDrained ? ServerHealth.DRAINED : ServerHealth.DRAINING;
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

  public long getMaxTransferBytesPerSecond() {
    long reportedRate = heartbeat == null ? 0 : heartbeat.resources().maxTransferBytesPerSecond();
    return reportedRate > 0 ? reportedRate : ASSUMED_TRANSFER_BYTES_PER_SECOND;
  }

  void setAvailability(Availability availability) {
    updateRecord(record.withStatus(availability, record.membership()));
  }

  void setMembership(Membership membership) {
    updateRecord(record.withStatus(record.availability(), membership));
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
            record.membership()));
  }

  private void updateRecord(ServerRecord next) {
    if (!next.equals(record)) {
      record = next;
      recordListener.accept(next);
    }
  }
}
