package io.flipstore.reconciler.membership;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.Timing;
import io.flipstore.reconciler.placement.Allocation;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.ServerCapabilities;
import io.flipstore.reconciler.state.ServerRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Checks a heartbeat's identity and applies its contents to the soft state. */
public final class HeartbeatProcessor {
  private final Cluster cluster;
  private final FailureDetector failures;
  private final ZoneLifecycle zones;

  public HeartbeatProcessor(Cluster cluster, FailureDetector failures, ZoneLifecycle zones) {
    this.zones = zones;
    this.failures = failures;
    this.cluster = cluster;
  }

  /** Returns why the sender may not take part in the cluster now, or null if it may. */
  public @Nullable String findRejection(Heartbeat heartbeat) {
    ServerIdentity identity = heartbeat.identity();
    if (!identity.clusterId().equals(cluster.id)) {
      return "Server '%s' has cluster_id '%s', expected '%s'"
          .formatted(identity.id(), identity.clusterId(), cluster.id);
    }
    if (heartbeat.highestRevision() > cluster.revision) {
      return "Server '%s' has seen state revision %d, but the coordinators are at %d; if their disks were lost, run 'flipstore coordinator restore'"
          .formatted(identity.id(), heartbeat.highestRevision(), cluster.revision);
    }
    int maxFeatureLevel = heartbeat.process().maxFeatureLevel();
    if (!supportsFeatureLevel(maxFeatureLevel)) {
      return FeatureLevels.describeRefusal(
          "Server '" + identity.id() + "'", maxFeatureLevel, cluster.featureLevel.getLevel());
    }
    Server server = cluster.fleet.findServer(identity.id());
    if (server == null) {
      Zone zone = cluster.fleet.findZone(identity.zone());
      if (zone != null && zone.state == ZoneState.LEAVING) {
        return "Server '%s' cannot join zone '%s', which is being removed"
            .formatted(identity.id(), zone.name);
      }
      ServerRecord removed = cluster.fleet.findDecommissionedRecord(identity.id());
      return removed != null && isSameDirectory(removed, heartbeat)
          ? "Server '%s' was decommissioned; start it with an empty data directory to add it again"
              .formatted(identity.id())
          : null;
    }
    if (!server.zone.name.equals(identity.zone())) {
      return "Server '%s' is registered in zone '%s', not '%s'; decommission it first or use another id"
          .formatted(identity.id(), server.zone.name, identity.zone());
    }
    return mayHoldIdentity(server, identity)
        ? null
        : "Server id '%s' is in use by the process at %s"
            .formatted(identity.id(), server.getRecord().lookupAddress());
  }

  public void processHeartbeat(Heartbeat heartbeat) {
    checkRemovedServer(heartbeat);
    if (findRejection(heartbeat) != null) {
      return;
    }
    Server server = getOrRegisterServer(heartbeat.identity());
    Heartbeat previous = server.heartbeat;
    if (previous != null
        && previous.identity().incarnation() != heartbeat.identity().incarnation()) {
      cluster.events.addInfo("Server %s restarted", server.id);
      server.previousIncarnation = previous.identity().incarnation();
      previous = null;
    }
    if (previous == null) {
      if (isTakeover(server, heartbeat)) {
        server.recordPredecessor();
      }
      recordPreviousDirectory(server, heartbeat);
      cluster.historyGaps.recordRevision(heartbeat.highestRevision());
      server.setIdentity(heartbeat.identity());
      server.fencedIncarnation = null;
      if (server.zone.isActive()
          && heartbeat.versions().isEmpty()
          && !server.allocations.getAll().isEmpty()) {
        cluster
            .datasets
            .values()
            .forEach(dataset -> dataset.recordServerStart(server.zone, cluster.nowMillis));
      }

    } else if (heartbeat.sequence() <= previous.sequence()) {
      return;
    } else if (heartbeat.routingRevision() >= server.expectedRevision) {
      server.fencedIncarnation = server.previousIncarnation;
      // No client can connect to such a server, so it times out like one that has stopped.
      if (!heartbeat.process().isCertificateExpired()) {
        failures.recordAcknowledgement(server);
      }
    }
    // Two heartbeats of a killed process can both arrive late, so arrival order does not bound
    // sentAfterMillis. The creation time of the reported routingRevision does.
    server.sentAfterMillis =
        heartbeat.routingRevision() >= server.expectedRevision
            ? server.expectedRevisionMillis
            : Timing.DISTANT_PAST;
    boolean isFirstOfTerm = server.heartbeat == null;
    server.heartbeat = heartbeat;
    server.setCapabilities(
        new ServerCapabilities(
            heartbeat.acceptsDatagrams(), heartbeat.process().maxFeatureLevel()));
    server.lastHeartbeatMillis = cluster.nowMillis;
    server.zone.lastHeartbeatMillis = cluster.nowMillis;
    server.expectedRevision = cluster.revision;
    server.expectedRevisionMillis = cluster.revisionMillis;
    applyBuildReports(server, heartbeat, isFirstOfTerm);
    applyVersionReports(server, heartbeat, previous == null);
  }

  /**
   * Expires predecessors, and clears {@link ServerRecord#isNew()} of each server that every lease
   * holder's routing lists.
   */
  public void updateQuorumFlags() {
    for (Server server : cluster.fleet.getServers()) {
      server.expirePredecessor(cluster.nowMillis, cluster.earlierLeases.getMaxLeaseMillis());
    }
    if (cluster.fleet.getServers().stream().noneMatch(server -> server.getRecord().isNew())) {
      return;
    }
    long oldestRevision =
        cluster.fleet.getServers().stream()
            .filter(server ->
                server.mayHoldLease(cluster.nowMillis, cluster.earlierLeases.getMaxLeaseMillis()))
            .mapToLong(Server::getAcknowledgedRevision)
            .min()
            .orElse(0);
    if (Routing.getEpoch(oldestRevision) == Routing.getEpoch(cluster.revision)) {
      cluster.fleet.getServers().stream()
          .filter(
              server -> server.getRecord().isNew() && server.registeredRevision <= oldestRevision)
          .forEach(server -> server.setNew(false));
    }
  }

  private boolean supportsFeatureLevel(int maxFeatureLevel) {
    return maxFeatureLevel >= cluster.featureLevel.getLevel();
  }

  /** Notes when a decommissioned server reports no lease, or a new process has its address. */
  private void checkRemovedServer(Heartbeat heartbeat) {
    ServerIdentity identity = heartbeat.identity();
    ServerRecord removed = cluster.fleet.findDecommissionedRecord(identity.id());
    if (removed != null
        && !removed.hasPredecessor()
        && (isSameDirectory(removed, heartbeat)
            || removed.lookupAddress().equals(identity.lookupAddress()))
        && heartbeat.versions().stream().allMatch(report -> report.leaseRemainingMillis() <= 0)) {
      cluster.removedServers.forgetServer(identity.id());
    }
  }

  /** Makes purges wait for the data directory that {@code server} has left, if any. */
  private void recordPreviousDirectory(Server server, Heartbeat heartbeat) {
    ServerRecord record = server.getRecord();
    List<String> tables = List.copyOf(cluster.tables.keySet());
    // A copy has a marker for each of its sources, but no source knows of its copies.
    if (record.copyId() != 0 && !heartbeat.identity().copyIds().contains(record.copyId())) {
      server.recordUnerasedDisk(record.copyId(), tables);
    }
    if (!isSameDirectory(record, heartbeat)) {
      server.recordUnerasedDisk(record.diskId(), tables);
    }
  }

  /** Two running processes share neither an address nor a data directory. */
  private static boolean isTakeover(Server server, Heartbeat heartbeat) {
    return !isSameDirectory(server.getRecord(), heartbeat)
        && !server.getRecord().lookupAddress().equals(heartbeat.identity().lookupAddress());
  }

  /** A restored record may have no diskId, so a directory with routing counts as the same one. */
  private static boolean isSameDirectory(ServerRecord record, Heartbeat heartbeat) {
    long diskId = record.diskId();
    return diskId == heartbeat.identity().diskId()
        || (diskId == 0 && heartbeat.highestRevision() > 0);
  }

  private boolean mayHoldIdentity(Server server, ServerIdentity identity) {
    if (server.heartbeat != null
        && server.heartbeat.identity().incarnation() == identity.incarnation()) {
      return true;
    }
    // A new process could bind the registered address only because the previous one has exited.
    boolean isRestart =
        identity.lookupAddress().equals(server.getRecord().lookupAddress())
            && !Objects.equals(server.fencedIncarnation, identity.incarnation());
    return isRestart
        || cluster.nowMillis - server.lastHeartbeatMillis > cluster.timing.serverTimeoutMillis;
  }

  private Server getOrRegisterServer(ServerIdentity identity) {
    Server server = cluster.fleet.findServer(identity.id());
    if (server == null) {
      boolean isNewZone = cluster.fleet.findZone(identity.zone()) == null;
      server =
          cluster.fleet.registerServer(
              identity, cluster.settings.groupsPerZone(), cluster.nowMillis);
      server.registeredRevision = cluster.revision + 1;
      // A server that is cut off may still hold leases on a dropped table.
      server.setNew(
          !cluster.placements.isEmpty()
              || cluster.tables.values().stream().anyMatch(table -> table.getHighestVersion() > 0));
      cluster.events.addInfo("Server %s joined %s", server.id, server.group);
      if (isNewZone) {
        zones.addZone(server.zone);
      }
    }
    return server;
  }

  private void applyBuildReports(Server server, Heartbeat heartbeat, boolean isFirstOfTerm) {
    Map<BuildId, BuildReport> reports = HashMap.newHashMap(heartbeat.builds().size());
    long partialBytes = 0;
    for (BuildReport report : heartbeat.builds()) {
      reports.put(report.buildId(), report);
      partialBytes += report.partialBytes();
    }
    long completedBytes = 0;
    for (Allocation allocation : server.allocations.getAll()) {
      completedBytes +=
          allocation.applyReport(reports.get(allocation.placement.buildId), isFirstOfTerm);
    }
    if (completedBytes + partialBytes > server.progress.getPartialBytes()) {
      server.zone.lastDownloadMillis = cluster.nowMillis;
    }
    server.progress.recordReport(completedBytes, partialBytes);
    long keptBytes =
        server.allocations.getAssignedBytes()
            - server.allocations.getAdmittedBytes()
            + partialBytes;
    server.deletion.recordReport(
        heartbeat.resources().diskUsedBytes() - keptBytes, cluster.nowMillis);
  }

  private void applyVersionReports(Server server, Heartbeat heartbeat, boolean isFirstReport) {
    Map<Version, VersionReport> reports = HashMap.newHashMap(heartbeat.versions().size());
    for (VersionReport report : heartbeat.versions()) {
      Table table = cluster.tables.get(report.table());
      Version version = table == null ? null : table.findVersion(report.version());
      if (version == null || !version.isServed() || report.leaseRemainingMillis() <= 0) {
        continue;
      }
      reports.put(version, report);
      if (isFirstReport) {
        cluster.earlierLeases.recordLease(report.leaseRemainingMillis());
      }
      version.datasetVersion.expiry.addWitness(
          server.sentAfterMillis + report.leaseRemainingMillis());
      if (isFirstReport) {
        addExpiryEstimate(version, heartbeat, report);
      }
    }
    server.versionReports = reports;
  }

  /** A successor's download deadline carries an earlier leader's estimate of the expiry. */
  private void addExpiryEstimate(Version version, Heartbeat heartbeat, VersionReport report) {
    Optional<Long> estimateMillis =
        heartbeat.versions().stream()
            .filter(
                other -> other.version() > report.version() && other.table().equals(report.table()))
            .map(VersionReport::deadlineRemainingMillis)
            .filter(Objects::nonNull)
            .min(Long::compare)
            .map(downloadMillis -> downloadMillis + cluster.timing.downloadMarginMillis);
    version.datasetVersion.expiry.addEstimate(
        cluster.nowMillis + Math.max(report.leaseRemainingMillis(), estimateMillis.orElse(0L)),
        estimateMillis.isPresent());
  }
}
