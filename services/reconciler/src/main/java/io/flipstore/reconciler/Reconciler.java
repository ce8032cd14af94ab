package io.flipstore.reconciler;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.adminapi.status.SwapLatency;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.reconciler.membership.FailureDetector;
import io.flipstore.reconciler.membership.HeartbeatProcessor;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.ServerOperations;
import io.flipstore.reconciler.membership.ZoneLifecycle;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.placement.Rebalancer;
import io.flipstore.reconciler.placement.Repairer;
import io.flipstore.reconciler.placement.RetainedFiles;
import io.flipstore.reconciler.placement.StragglerDetector;
import io.flipstore.reconciler.placement.TailBalancer;
import io.flipstore.reconciler.placement.TurnScheduler;
import io.flipstore.reconciler.rollout.Dataset;
import io.flipstore.reconciler.rollout.DatasetJoins;
import io.flipstore.reconciler.rollout.DatasetVersion;
import io.flipstore.reconciler.rollout.DownloadPhase;
import io.flipstore.reconciler.rollout.LeaseIssuer;
import io.flipstore.reconciler.rollout.Publisher;
import io.flipstore.reconciler.rollout.Retention;
import io.flipstore.reconciler.rollout.Retirement;
import io.flipstore.reconciler.rollout.Rollbacks;
import io.flipstore.reconciler.rollout.Rollout;
import io.flipstore.reconciler.rollout.StagedBuilds;
import io.flipstore.reconciler.rollout.Suppressions;
import io.flipstore.reconciler.rollout.Table;
import io.flipstore.reconciler.rollout.Version;
import io.flipstore.reconciler.rollout.VersionLedger;
import io.flipstore.reconciler.state.BuildDeletion;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.status.StatusReporter;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Every decision of the coordinator leader, as a deterministic function of the durable state, the
 * calls made and the clock. It does no I/O and is not thread-safe.
 *
 * <p>An instance serves one leadership term. Nothing that it returns may leave the process until a
 * later {@link #getState()} has been committed by a write that proves leadership. If that write
 * fails, discard the instance. Commands throw {@link AdminException} and then change nothing. Those
 * that leave the routing unchanged request a revision, by which witnesses date the change.
 */
public final class Reconciler {
  private final Cluster cluster;
  private final HeartbeatProcessor heartbeats;
  private final LeaseIssuer leases;
  private final FailureDetector failures;
  private final TurnScheduler turns;
  private final StragglerDetector stragglers;
  private final TailBalancer tailBalancer;
  private final RetainedFiles retainedFiles;
  private final Repairer repairer;
  private final Rebalancer rebalancer;
  private final ServerOperations serverOperations;
  private final ZoneLifecycle zones;
  private final VersionLedger ledger;
  private final Publisher publisher;
  private final Rollbacks rollbacks;
  private final Rollout rollout;
  private final DownloadPhase downloadPhase;
  private final Retirement retirement;
  private final Retention retention;
  private final DatasetJoins joins;
  private final StagedBuilds stagedBuilds;
  private final Suppressions suppressions;
  private final RoutingBuilder routing;
  private final StatusReporter status;
  private final SwapProgress progress;
  private boolean isBusy = true;

  /**
   * Starts a leadership term from the last committed state.
   *
   * @param epoch the high half of this term's routing revisions; above that of every earlier term
   */
  public Reconciler(
      String clusterId,
      long epoch,
      SwapSettings settings,
      ReconcilerClock clock,
      ClusterState state) {
    cluster = new Cluster(clusterId, epoch, settings, clock, state);
    leases = new LeaseIssuer(cluster);
    failures = new FailureDetector(cluster);
    turns = new TurnScheduler(cluster);
    stragglers = new StragglerDetector(cluster, turns);
    tailBalancer = new TailBalancer(cluster);
    retainedFiles = new RetainedFiles(cluster);
    repairer = new Repairer(cluster, retainedFiles);
    rebalancer = new Rebalancer(cluster, retainedFiles);
    serverOperations = new ServerOperations(cluster, repairer);
    zones = new ZoneLifecycle(cluster, serverOperations);
    heartbeats = new HeartbeatProcessor(cluster, failures, zones);
    ledger = new VersionLedger(cluster);
    CapacityPlanner capacity = new CapacityPlanner(cluster, turns);
    progress = new SwapProgress(cluster, turns, capacity);
    publisher = new Publisher(cluster, capacity, progress);
    rollbacks = new Rollbacks(cluster, ledger, capacity);
    rollout = new Rollout(cluster, rollbacks);
    downloadPhase = new DownloadPhase(cluster, rollout, rollbacks, progress);
    retirement = new Retirement(cluster);
    joins = new DatasetJoins(cluster, ledger, retirement, progress);
    stagedBuilds = new StagedBuilds(cluster, capacity);
    retention = new Retention(cluster, publisher);
    suppressions = new Suppressions(cluster, ledger, publisher, progress);
    status = new StatusReporter(cluster, progress, retention, zones, suppressions);
    routing = new RoutingBuilder(cluster);
    routing.updateRouting();
  }

  /**
   * Notes that the start gate passed without some coordinator, server or the bucket, which may have
   * seen commits after {@code lastStoredRevision}. Call it before any other method.
   */
  public void recordMissingWitnesses(long lastStoredRevision) {
    cluster.historyGaps.addGap(lastStoredRevision);
  }

  /** Notes that the bucket records nothing that the state lacks. */
  public void recordBucketCheck() {
    cluster.historyGaps.recordBucketCheck();
  }

  /** Notes that every endpoint of the bucket has received its marker. */
  public void recordEndpointMarkers() {
    cluster.hasEndpointMarkers = true;
  }

  /** Notes which feature levels the coordinators support. The list must have all of them. */
  public void recordCoordinators(List<CoordinatorStatus> coordinators) {
    cluster.featureLevel.recordCoordinators(coordinators);
  }

  /** Calls {@link FeatureLevel#enableFeature} for the whole fleet. */
  public void enableFeature(Feature feature) {
    cluster.readClock();
    cluster.featureLevel.enableFeature(feature, cluster.fleet.getServers());
  }

  /**
   * Records a heartbeat. Its cost depends on that server's assignments, not on the fleet's size.
   */
  public void processHeartbeat(Heartbeat heartbeat) {
    cluster.readClock();
    heartbeats.processHeartbeat(heartbeat);
  }

  /** Makes all decisions that are due, and updates the routing. Call it at least every 100 ms. */
  public void tick() {
    cluster.readClock();
    cluster.earlierLeases.forgetIfEnded();
    cluster.removedServers.forgetExpiredServers();
    failures.detectFailures();
    heartbeats.updateQuorumFlags();
    cluster.historyGaps.removeUnseenGaps();
    publisher.expireRequests();
    if (cluster.isSoftStateRebuilt) {
      stragglers.detectStragglers();
      repairer.repairAssignments();
      tailBalancer.moveLateDownloads();
      rebalancer.rebalanceGroups();
      retainedFiles.evictForRequests();
      serverOperations.updateDrainProgress();
      cluster.datasets.values().forEach(this::advanceSwap);
      cluster.updatePlacementRoles();
      zones.advanceZones();
    }
    turns.scheduleTurns();
    progress.measureDownloads();
    routing.updateRouting();
    isBusy =
        !cluster.isSoftStateRebuilt
            || cluster.datasets.values().stream().anyMatch(Dataset::hasPendingVersion)
            || cluster.fleet.getServers().stream()
                .anyMatch(server ->
                    server.isLive()
                        && (server.allocations.getPendingBytes() > 0
                            || server.deletion.needsTurn()));
  }

  /**
   * Returns the answer to a heartbeat that has been processed and followed by a {@link #tick()}.
   */
  public HeartbeatResponse createResponse(Heartbeat heartbeat, List<byte[]> routingUpdates) {
    cluster.readClock();
    String rejection = heartbeats.findRejection(heartbeat);
    if (rejection != null) {
      return new HeartbeatResponse(
          rejection, List.of(), List.of(), true, cluster.settings.heartbeatInterval().toMillis());
    }
    Server server = cluster.fleet.findServer(heartbeat.identity().id());
    long delayMillis =
        cluster.timing.getHeartbeatDelayMillis(
            cluster.fleet.getServers().size(),
            cluster.placements.size(),
            isBusy || heartbeat.routingRevision() < cluster.revision);
    boolean usesTurns = server == null || turns.usesTurns(server.zone);
    boolean isReleased = server != null && server.zone.isReleasingServers();
    return new HeartbeatResponse(
        null,
        routingUpdates,
        isReleased ? List.of() : leases.createLeases(heartbeat, usesTurns),
        usesTurns,
        delayMillis);
  }

  /** Returns the durable state; the same object for as long as it is unchanged. */
  public ClusterState getState() {
    return cluster.getState();
  }

  /** Returns the routing as of the last {@link #tick()}; the same object while it is unchanged. */
  public Routing getRouting() {
    return routing.getRouting();
  }

  /**
   * Returns whether the request has taken effect, under this leader or an earlier one.
   *
   * @param table the table that the request changes, or null if it changes a server
   */
  public boolean isApplied(@Nullable String table, String requestId) {
    return table == null
        ? cluster.appliedRequests.isApplied(requestId)
        : cluster.tables.containsKey(table) && cluster.getTable(table).isApplied(requestId);
  }

  /** Notes that the request has taken effect. {@code table} is that of {@link #isApplied}. */
  public void markApplied(@Nullable String table, String requestId) {
    if (table == null) {
      cluster.appliedRequests.addRequest(requestId);
    } else {
      cluster.getTable(table).markApplied(requestId);
    }
  }

  /** Requests a publish. Repeat the request until it is published or rejected. */
  public PublishResult publishBuilds(
      DatasetPublishRequest request, Map<String, BuildDescription> builds) {
    cluster.readClock();
    return publisher.publishBuilds(request, new TreeMap<>(builds));
  }

  /** Records that a build of {@code request} failed its check in the bucket. */
  public void recordRejection(DatasetPublishRequest request, String reason) {
    publisher.checkMembership(request);
    publisher.recordRejection(request.builds(), reason);
  }

  /** Records that {@code request} has no decision, because the bucket is slow or has failed. */
  public void recordUnfinishedPublish(DatasetPublishRequest request) {
    publisher.recordUnfinishedPublish(request);
  }

  /** Puts a build on the servers without publishing it. Repeat the request while it is WAITING. */
  public PublishResult stageBuild(String table, BuildDescription build) {
    cluster.readClock();
    return stagedBuilds.stageBuild(table, build);
  }

  /** Removes the staged build if it is {@code buildId}, or if that is null. */
  public void unstageBuild(String table, @Nullable BuildId buildId) {
    if (buildId == null || cluster.getTable(table).isStaged(buildId)) {
      stagedBuilds.unstageBuild(cluster.getTable(table));
    }
  }

  /** Creates a dataset or adds tables to it. Repeat the request while it has a wait reason. */
  public DatasetStatus createDataset(DatasetDefinition definition) {
    cluster.readClock();
    return joins.createDataset(definition);
  }

  /** Returns what {@link #publishBuilds} would decide now. */
  public PublishResult dryRunPublish(
      DatasetPublishRequest request, Map<String, BuildDescription> builds) {
    cluster.readClock();
    return publisher.dryRunPublish(request, new TreeMap<>(builds));
  }

  /** Returns the result of the publish that has this key, if there is one. */
  public @Nullable PublishResult findPublish(Set<String> tables, String idempotencyKey) {
    Version version = publisher.findByIdempotencyKey(new TreeSet<>(tables), idempotencyKey);
    return version == null ? null : publisher.describePublish(version);
  }

  /** Returns the versions whose publish record must be written to the bucket. */
  public List<UnwrittenRecord> getUnwrittenPublishRecords() {
    return ledger.getUnwrittenRecords();
  }

  /** Notes that a publish record is in the bucket, which commits a reserved version. */
  public void confirmPublishRecord(String table, long version) {
    cluster.readClock();
    ledger.confirmRecord(cluster.getTable(table).getVersion(version));
  }

  /** Notes that a publish record can never be written, which rejects a reserved version. */
  public void rejectPublishRecord(String table, long version, String reason) {
    ledger.rejectRecord(cluster.getTable(table).getVersion(version), reason);
  }

  /**
   * Returns, by table, the builds that {@link #rollBack} needs described: those that no server
   * holds.
   */
  public NavigableMap<String, BuildId> getRollbackBuildsToLoad(RollbackRequest request) {
    return rollbacks.getBuildsToLoad(request);
  }

  /** Publishes the builds of an earlier version of a dataset under the next number. */
  public PublishResult rollBack(RollbackRequest request, Map<String, BuildDescription> builds) {
    cluster.readClock();
    return publisher.describeVersion(
        rollbacks.rollBack(request, builds).getTableVersionOrFirst(request.table()));
  }

  /** Refuses or allows further publishes. Rollbacks and swaps in progress are not affected. */
  public void setFrozen(String table, boolean isFrozen) {
    cluster.getTable(table).setFrozen(isFrozen);
    cluster.requestRevision();
    cluster.events.addInfo("Table %s is %s", table, isFrozen ? "frozen" : "no longer frozen");
  }

  /** Sets the policy of a table, which need not have been published yet. */
  public void setPolicy(String table, TablePolicy policy) {
    if (policy.hasChangeLimit()) {
      enableFeature(Feature.CHANGE_LIMITS);
    }
    cluster.getOrCreateTable(table).setPolicy(policy);
    cluster.requestRevision();
    cluster.events.addInfo("Changed the policy of table %s", table);
  }

  /** Stops serving a table. Its builds stay in the bucket until retention or a purge ends them. */
  public void dropTable(String table) {
    cluster.readClock();
    Table dropped = cluster.getTable(table);
    if (!dropped.getRoutedVersions().isEmpty()) {
      dropped.getDataset().recordFlip(cluster.nowMillis, cluster.requestRevision());
    }
    // A server that is cut off may serve a table that the routing has lacked since a rollback.
    if (!dropped.isDropped() && dropped.getHighestVersion() > 0) {
      dropped.recordDropRevision(cluster.nowMillis, cluster.requestRevision());
    }
    stagedBuilds.unstageBuild(dropped);
    dropped.getDataset().dropTable(dropped, cluster.clock.getEpochMillis());
    cluster.updatePlacementRoles();
    cluster.events.addWarning("Dropped table %s", table);
  }

  /** Returns the servers that may still answer from a version that a drop has removed. */
  public List<String> getDropPendingServerIds(String table) {
    cluster.readClock();
    return cluster.getTable(table).getLastDrop().getPendingServerIds(cluster);
  }

  public SuppressionListId getSuppressionList(String table) {
    return cluster.getTable(table).getSuppressionList();
  }

  /** Calls {@link Suppressions#replaceList}. The bucket must have the list. */
  public boolean replaceSuppressionList(
      String table, String baseDigest, String digest, int keyCount) {
    cluster.readClock();
    return suppressions.replaceList(cluster.getTable(table), baseDigest, digest, keyCount);
  }

  /** Returns how far the table's list with {@code sequence} has reached the servers. */
  public SuppressionStatus getSuppressionStatus(String table, long sequence) {
    cluster.readClock();
    return suppressions.getStatus(cluster.getTable(table), sequence);
  }

  /** Notes the highest version in the bucket's drop record of a table. */
  public void recordEarlierDrop(String table, long highestVersion) {
    cluster.getTable(table).recordEarlierDrop(highestVersion);
  }

  /**
   * Bars every build of a table that is not served or about to be, and returns those that were not
   * barred before. Unless {@code isForced}, it refuses after a failed publish.
   */
  public List<BuildId> purgeTable(String table, boolean isForced) {
    if (!isForced) {
      retention.checkLastPublish(cluster.getTable(table));
    }
    cluster.requestRevision();
    return retention.purgeTable(cluster.getTable(table));
  }

  /** Throws if an unforced purge of any table in the dataset of {@code table} would be refused. */
  public void checkDatasetPurge(String table) {
    cluster.getTable(table).getDataset().getTables().forEach(retention::checkLastPublish);
  }

  /** Starts moving a server's partitions away, unless its zone would lose coverage. */
  public void drainServer(String id) {
    drainServers(List.of(id));
  }

  public void drainServers(List<String> ids) {
    serverOperations.drainServers(ids.stream().map(cluster.fleet::getServer).toList());
    cluster.requestRevision();
  }

  public void undrainServer(String id) {
    serverOperations.undrainServer(cluster.fleet.getServer(id));
    cluster.requestRevision();
  }

  /** Removes a drained or unavailable server permanently. */
  public void decommissionServer(String id) {
    cluster.readClock();
    serverOperations.decommissionServer(id);
  }

  /** Moves a zone's clients to other zones, and then decommissions its servers. */
  public void removeZone(String name) {
    cluster.readClock();
    zones.removeZone(name);
  }

  /** Stops counting a decommissioned server as pending in purges. */
  public void markDiskErased(String id) {
    cluster.fleet.markDiskErased(id);
    cluster.removedServers.forgetServer(id);
    cluster.requestRevision();
  }

  /** Stops counting the previous data directories of a member as pending in purges. */
  public void markPreviousDisksErased(String id) {
    cluster.fleet.markPreviousDisksErased(id);
    cluster.requestRevision();
  }

  /** Returns the builds of {@code table} that bucket cleanup must not delete. */
  public Set<BuildId> getBuildsToKeep(String table) {
    return retention.getBuildsToKeep(table);
  }

  /** Returns the builds whose unpublished predecessors a purge of {@code table} deletes. */
  public Set<BuildId> getPurgeCutoffBuilds(String table) {
    return retention.getPurgeCutoffBuilds(table);
  }

  /** Returns, by table, the published builds that are purged or past retention. */
  public Map<String, Set<BuildId>> getExpiredBuilds() {
    return retention.getExpiredBuilds();
  }

  /**
   * Records the start of a build's deletion, and returns false instead if the cluster needs the
   * build. A started deletion is final, because its requests may arrive at any time.
   */
  public boolean startBuildDeletion(String table, BuildId buildId) {
    BuildDeletion deletion = new BuildDeletion(table, buildId);
    if (cluster.buildDeletions.contains(deletion)) {
      return !retention.isPlaced(table, buildId);
    }
    return !retention.getBuildsToKeep(table).contains(buildId)
        && cluster.buildDeletions.add(deletion);
  }

  /** Notes that builds are no longer in the bucket, so that no rollback targets them. */
  public void markBuildsDeleted(String table, Set<BuildId> builds) {
    builds.forEach(buildId -> cluster.buildDeletions.remove(new BuildDeletion(table, buildId)));
    if (cluster.tables.containsKey(table)) {
      retention.markBuildsDeleted(cluster.getTable(table), builds);
    }
  }

  public ClusterStatus getStatus() {
    cluster.readClock();
    return status.getClusterStatus(failures.isRepairSuspended(), publisher.getWaitingRequests());
  }

  /** Returns a table with its whole recorded history. */
  public TableStatus getTableStatus(String table) {
    cluster.readClock();
    return status.getTableStatus(cluster.getTable(table), cluster.getTable(table).getVersions());
  }

  public VersionStatus getVersionStatus(String table, long version) {
    cluster.readClock();
    return status.getVersionStatus(cluster.getTable(table).getVersion(version));
  }

  public ServerStatus getServerStatus(String id) {
    cluster.readClock();
    return status.getServerStatus(cluster.fleet.getServer(id));
  }

  /** Records why the bucket cannot be read, or null once it can again. */
  public void setBucketProblem(@Nullable String problem) {
    if (problem != null && cluster.bucketProblem == null) {
      cluster.events.addWarning("The blob store is unavailable: %s", problem);
    } else if (problem == null && cluster.bucketProblem != null) {
      cluster.events.addInfo("The blob store is available again");
    }
    cluster.bucketProblem = problem;
  }

  /** Returns why the last probe of the bucket failed, or null if it succeeded. */
  public @Nullable String findBucketProblem() {
    return cluster.bucketProblem;
  }

  public void setSwapLatency(String table, long version, SwapLatency latency) {
    cluster.getTable(table).getVersion(version).setLatency(latency);
  }

  /** Adds the start of this term to the events. */
  public void recordElection(String coordinatorId) {
    cluster.events.addRecovery("Coordinator %s became the leader", coordinatorId);
  }

  /** Adds a warning to the events that the status shows. */
  public void addWarning(String message) {
    cluster.events.addWarning("%s", message);
  }

  /** Returns the events whose sequence number is above {@code sequence}, oldest first. */
  public List<ClusterEvent> getEventsSince(long sequence) {
    return cluster.events.getEventsSince(sequence);
  }

  private void advanceSwap(Dataset dataset) {
    if (dataset.updateZones(cluster.fleet.getZoneNames())) {
      dataset.recordFlip(cluster.nowMillis, cluster.revision + 1);
    }
    DatasetVersion reserved = dataset.findNewest(VersionState.RESERVED);
    if (reserved != null) {
      ledger.advanceReservation(reserved);
    }
    Optional.ofNullable(dataset.findNewest(VersionState.ACTIVE)).ifPresent(rollout::checkCanary);
    DatasetVersion next = dataset.findNewest(VersionState.STAGING);
    if (next != null) {
      downloadPhase.advanceVersion(next);
    }
    DatasetVersion active = dataset.findNewest(VersionState.ACTIVE);
    if (active != null) {
      // After a first flip, this starts the check in the same tick.
      rollout.checkCanary(active);
      rollout.advanceRollout(active);
      // The drain runs during the last zone's canary check.
      // A cancelled version keeps its predecessor, which returns if the rollback fails.
      if (retirement.hasDrained(dataset)
          && !Rollout.needsPredecessor(cluster, active)
          && !active.isCancelled()) {
        retirement.retireOlderVersions(active);
      }
    }
    suppressions.advanceDataset(dataset);
    // Last, so that the first routing with an automatic rollback already announces it.
    dataset
        .getVersionsInState(VersionState.STAGING)
        .forEach(downloadPhase::recordIfFullyDownloaded);
  }
}
