package io.flipstore.reconciler.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.Replacement;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.SwapBlocker;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.SwapStall;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import io.flipstore.reconciler.membership.ZoneLifecycle;
import io.flipstore.reconciler.rollout.Coverage;
import io.flipstore.reconciler.rollout.DatasetVersion;
import io.flipstore.reconciler.rollout.Retention;
import io.flipstore.reconciler.rollout.Suppressions;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the status records from the model. It changes nothing. */
public final class StatusReporter {

  private final Cluster cluster;
  private final SwapProgress progress;
  private final Retention retention;
  private final ZoneLifecycle zones;
  private final StallDetector stalls;
  private final Suppressions suppressions;

  public StatusReporter(
      Cluster cluster,
      SwapProgress progress,
      Retention retention,
      ZoneLifecycle zones,
      Suppressions suppressions) {
    this.suppressions = suppressions;
    this.zones = zones;
    this.cluster = cluster;
    this.progress = progress;
    this.retention = retention;
    stalls = new StallDetector(cluster);
  }

  public ClusterStatus getClusterStatus(
      boolean isRepairSuspended, List<PublishResult> waitingPublishes) {
    return new ClusterStatus(
        cluster.id,
        cluster.revision,
        isRepairSuspended,
        cluster.fleet.getZones().stream().map(this::getZoneStatus).toList(),
        cluster.tables.values().stream()
            .filter(table -> !table.isDropped())
            .map(table -> getTableStatus(table, getCurrentVersions(table)))
            .toList(),
        cluster.fleet.getServers().stream()
            .map(this::getServerStatus)
            .sorted(Comparator.comparing(ServerStatus::zone).thenComparing(ServerStatus::id))
            .toList(),
        waitingPublishes,
        cluster.events.getDurableEvents(),
        cluster.bucketProblem,
        cluster.featureLevel.getLevel());
  }

  public TableStatus getTableStatus(Table table, List<Version> versions) {
    List<ZoneCoverage> coverage = new ArrayList<>();
    Long dataAgeMillis = null;
    for (Zone zone : cluster.fleet.getZones()) {
      Version version = table.findActiveVersion(zone);
      if (version != null) {
        if (zone.isActive() && countAwaitedServers(zone) == 0) {
          coverage.add(getZoneCoverage(version, zone));
        }
        long dataTimeMillis =
            Objects.requireNonNullElse(
                version.publication.dataTimeMillis(), version.publication.build().builtAtMillis());
        dataAgeMillis =
            Math.max(
                dataAgeMillis == null ? 0 : dataAgeMillis,
                cluster.clock.getEpochMillis() - dataTimeMillis);
      }
    }
    return new TableStatus(
        table.name,
        table.getDataset().findExplicitName(),
        table.isFrozen(),
        table.isDropped(),
        table.getPolicy(),
        table.getActiveVersions(),
        dataAgeMillis,
        coverage,
        versions.stream().map(this::getVersionStatus).toList(),
        progress.findStagedBuildStatus(table),
        table.findLastRejection(),
        retention.getPurgePendingServerIds(table),
        findSwapFailure(table),
        table.getSuppressionList().isNone()
            ? null
            : suppressions.getStatus(table, table.getSuppressionList().sequence()));
  }

  public VersionStatus getVersionStatus(Version version) {
    VersionRecord record = version.toRecord();
    BuildSummary build = version.publication.build();
    boolean isPending = version.isPending();
    Version retried = version.findRetry();
    DatasetVersion retry =
        retried != null ? retried.datasetVersion : version.datasetVersion.findContinuingVersion();
    if (retry == null) {
      retry = version.datasetVersion.findResumedVersion();
    }
    List<SwapBlocker> blockers =
        isPending && version.isServed() ? progress.getBlockers(version.datasetVersion) : List.of();
    Long publishedAtMillis = record.publishedAtMillis();
    SwapStall stall =
        isPending && publishedAtMillis != null
            ? stalls.findStall(version.datasetVersion, publishedAtMillis, blockers)
            : null;
    return new VersionStatus(
        version.table.name,
        version.number,
        version.buildId,
        version.publication.dataset(),
        version.publication.dataset() == null ? Map.of() : version.datasetVersion.getBuilds(),
        version.datasetVersion.isSuppression() ? VersionKind.PUBLISH : version.publication.kind(),
        record.stage(),
        record.outcome(),
        isPending ? version.datasetVersion.getPhase() : null,
        isPending ? progress.describeWait(version.datasetVersion, blockers) : record.reason(),
        record.outcome() == SwapOutcome.LIVE ? findReplacement(version) : null,
        build.recordCount(),
        build.sizeBytes(),
        build.savedBytes(),
        build.content().changes(),
        build.partitionCount(),
        version.hasFlag(VersionRecord.Flag.PURGED),
        getTimings(version, record, stall != null),
        version.isServed() ? findShortestLease(version) : null,
        isPending
            ? cluster.fleet.getZones().stream()
                .map(zone -> progress.getZoneProgress(version, zone))
                .toList()
            : List.of(),
        blockers,
        stall,
        record.latency(),
        retry == null ? null : retry.number,
        version.datasetVersion.isSuppression(),
        version.publication.suppressionList().keyCount());
  }

  public ServerStatus getServerStatus(Server server) {
    ServerRecord record = server.getRecord();
    Heartbeat heartbeat = server.heartbeat;
    ProcessStatus process = heartbeat == null ? ProcessStatus.UNKNOWN : heartbeat.process();
    ServerHealth health = server.isDrained() ? ServerHealth.DRAINED : server.getHealth();
    if (health == ServerHealth.STOPPING && process.isCertificateExpired()) {
      health = ServerHealth.UNAVAILABLE;
    }
    List<String> diskProblems = server.getDiskProblems();
    return new ServerStatus(
        record.id(),
        record.zone(),
        record.group(),
        record.lookupAddress(),
        record.httpAddress(),
        // The routing keeps an unresponsive server in rotation while the leader suspects itself.
        health != ServerHealth.DRAINED && health != ServerHealth.LOST && hasTimedOut(server)
            ? ServerHealth.UNAVAILABLE
            : health,
        heartbeat == null ? null : cluster.nowMillis - server.lastHeartbeatMillis,
        server.allocations.getAssignedBytes(),
        heartbeat == null
            ? 0
            : Math.max(0, server.allocations.getPendingBytes() - server.progress.getPartialBytes()),
        server.progress.isStraggler,
        heartbeat == null
            ? null
            : heartbeat.versions().stream()
                .map(report -> getLeaseRemainingMillis(server, report))
                .min(Long::compare)
                .orElse(null),
        heartbeat == null ? null : heartbeat.resources(),
        heartbeat == null
            ? List.of()
            : Stream.concat(
                    Stream.concat(
                        Stream.ofNullable(process.certificateProblem()), diskProblems.stream()),
                    heartbeat.builds().stream()
                        .filter(report ->
                            report.problem() != null && !diskProblems.contains(report.problem()))
                        .map(report -> "table " + report.table() + ": " + report.problem()))
                .toList(),
        heartbeat == null ? List.of() : heartbeat.identity().fallbacks(),
        process);
  }

  /** A server that this leader has never heard from may still be looking for it. */
  private boolean hasTimedOut(Server server) {
    return cluster.nowMillis - server.lastAcknowledgementMillis
        > (server.heartbeat == null ? 3 : 1) * cluster.timing.serverTimeoutMillis;
  }

  private static @Nullable String findSwapFailure(Table table) {
    PublishRejection rejection = table.findLastRejection();
    if (rejection != null) {
      return "build " + rejection.buildId() + " was rejected: " + rejection.reason();
    }
    Version newest = table.findVersion(table.getHighestVersion());
    if (newest != null && newest.datasetVersion.isSuppression()) {
      newest =
          table.getVersions().reversed().stream()
              .filter(version -> !version.datasetVersion.isSuppression())
              .findFirst()
              .orElse(null);
    }
    if (newest == null || newest.isDropped()) {
      return null;
    }
    if (newest.publication.kind() == VersionKind.AUTOMATIC_ROLLBACK) {
      return table.getVersions().reversed().stream()
          .map(Version::toRecord)
          .filter(record -> record.outcome() == SwapOutcome.ROLLED_BACK)
          .map(record ->
              "version " + record.publication().version() + " was rolled back: " + record.reason())
          .findFirst()
          .orElse("the last swap was rolled back");
    }
    VersionRecord record = newest.toRecord();
    return record.outcome() == SwapOutcome.REJECTED
        ? "version " + newest.number + " was rejected: " + record.reason()
        : null;
  }

  private ZoneStatus getZoneStatus(Zone zone) {
    int copyCount =
        cluster.placements.values().stream()
            .filter(placement -> placement.getRole().isServed())
            .mapToInt(placement -> placement.getCopies(zone).size())
            .min()
            .orElse(zone.getGroups().size());
    return new ZoneStatus(
        zone.name,
        zone.isReachable,
        zone.getServers().size(),
        (int)
            zone.getServers().stream()
                .filter(server ->
                    server.isLive()
                        && (server.heartbeat == null
                            || !server.heartbeat.process().isCertificateExpired()))
                .count(),
        countAwaitedServers(zone),
        zone.transferGroup == null ? null : zone.transferGroup.index,
        zone.isActive() ? Math.max(0, cluster.settings.groupsPerZone() - copyCount) : 0,
        zone.getState(),
        zones.findWaitReason(zone));
  }

  /** Compares the builds that the version's publish named with those that the tables have now. */
  private static @Nullable Replacement findReplacement(Version version) {
    if (version.isDropped()) {
      return new Replacement(
          SwapOutcome.DROPPED, "the table was dropped after the version went live");
    }
    boolean isRolledBack = version.hasFlag(VersionRecord.Flag.ABANDONED);
    for (Version named : version.datasetVersion.getTableVersions()) {
      Version current = named.table.findCurrentVersion();
      if ((named.equals(version) || !named.publication.isCarried())
          && current != null
          && !current.buildId.equals(named.buildId)) {
        if (!isRolledBack && named.table.getActiveVersions().containsValue(named.number)) {
          return null; // Some zone has not flipped yet.
        }
        return new Replacement(
            isRolledBack ? SwapOutcome.ROLLED_BACK : SwapOutcome.REPLACED,
            "it went live, but %stable %s now has version %d (build %s)"
                .formatted(
                    isRolledBack ? "was rolled back; " : "",
                    named.table.name,
                    current.number,
                    current.buildId));
      }
    }
    Version current = version.table.findCurrentVersion();
    return !isRolledBack || current == null || current.number <= version.number
        ? null
        : new Replacement(
            SwapOutcome.ROLLED_BACK,
            "it went live, but was rolled back; version %d has the same build"
                .formatted(current.number),
            /* isLiveAgain= */ true);
  }

  private static List<Version> getCurrentVersions(Table table) {
    return table.getVersions().stream()
        .filter(version ->
            version.getState() != VersionState.REMOVED
                || version.number == table.getHighestVersion())
        .toList();
  }

  private int countAwaitedServers(Zone zone) {
    return (int) zone.getServers().stream().filter(cluster::isAwaitingReport).count();
  }

  private ZoneCoverage getZoneCoverage(Version version, Zone zone) {
    int partitionCount = version.publication.build().partitionCount();
    Coverage coverage = new Coverage(cluster, version, zone).excludeDrainedServers();
    return new ZoneCoverage(
        zone.name,
        version.number,
        partitionCount,
        coverage.countCoveredPartitions(),
        coverage.computeMinReplicaCount());
  }

  private VersionTimings getTimings(Version version, VersionRecord record, boolean isStalled) {

    Long publishedAtMillis = record.publishedAtMillis();
    Long deadlineRemainingMillis = progress.findDeadlineRemainingMillis(version.datasetVersion);
    return new VersionTimings(
        version.publication.build().builtAtMillis(),
        version.datasetVersion.getTableVersions().stream()
            .flatMap(other -> Stream.ofNullable(other.publication.stagedAtMillis()))
            .reduce(version.publication.requestedAtMillis(), Math::min),
        publishedAtMillis,
        publishedAtMillis == null ? null : getDeadlineEpochMillis(version, publishedAtMillis),
        record.activatedAtMillis(),
        record.finishedAtMillis(),
        deadlineRemainingMillis,
        deadlineRemainingMillis == null || isStalled
            ? null
            : progress.estimateRemainingMillis(version.datasetVersion));
  }

  /** Leases from before {@code swap.deadline} was shortened delay the deadline. */
  private long getDeadlineEpochMillis(Version version, long publishedAtMillis) {
    long deadlineMillis = publishedAtMillis + cluster.timing.deadlineMillis;
    long remainingMillis =
        requireNonNullElse(progress.findDeadlineRemainingMillis(version.datasetVersion), 0L);
    long swapEndMillis = cluster.clock.getEpochMillis() + remainingMillis;
    if (remainingMillis > 0
        && swapEndMillis > deadlineMillis + cluster.timing.serverTimeoutMillis) {
      return swapEndMillis;
    }
    return version.isServed() && cluster.earlierLeases.mayBeRunning()
        ? Math.max(
            deadlineMillis,
            cluster.clock.getEpochMillis()
                + cluster.earlierLeases.getEndMillis()
                - cluster.nowMillis)
        : deadlineMillis;
  }

  private @Nullable Long findShortestLease(Version version) {
    return cluster.fleet.getServers().stream()
        .filter(server -> server.isLive() && server.hasLease(version))
        .map(server ->
            getLeaseRemainingMillis(server, requireNonNull(server.versionReports.get(version))))
        .min(Long::compare)
        .orElse(null);
  }

  private long getLeaseRemainingMillis(Server server, VersionReport report) {
    return Math.max(
        0, report.leaseRemainingMillis() - (cluster.nowMillis - server.lastHeartbeatMillis));
  }
}
