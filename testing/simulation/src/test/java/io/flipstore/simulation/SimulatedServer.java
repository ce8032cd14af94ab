package io.flipstore.simulation;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.LeaseTable;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.ServerPacer;
import io.flipstore.server.plan.BuildProgress;
import io.flipstore.server.plan.TransferPlan;
import io.flipstore.server.plan.TransferPlanner;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.simulation.SimulatedDisk.PartitionFile;
import io.flipstore.simulation.SimulatedLeader.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A model of a server's heartbeats and downloads, around its real {@link LeaseTable} and {@link
 * TransferPlanner}.
 */
final class SimulatedServer {
  static final long MIN_REPLICA_BYTES_PER_SECOND =
      ServerPacer.computeMinReplicaBytesPerSecond(ServerSettings.DEFAULTS);

  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;

  final String id;
  final String zone;
  final SimulatedDisk disk;

  /** The traffic that a test attributes to each version number. */
  final Map<Long, Double> lookupRates = new HashMap<>();

  final Map<Long, CanaryReport> canaryReports = new HashMap<>();

  /** The one table to which that traffic belongs, or null for all. */
  String trafficTable;

  String address;
  boolean isUp;
  boolean isStopping;
  boolean isCertificateExpired;
  long stopMillis;
  long pauseEndMillis;
  long cacheWarmUpEndMillis;

  /** Whether heartbeats, or their responses, are lost. Clients still reach the server. */
  boolean dropsRequests;

  boolean hasUnscannedDisk;
  boolean acceptsDatagrams = true;
  int maxFeatureLevel = FeatureLevels.MAX_LEVEL;
  int maxFormatVersion = 1;
  List<DiskReport> diskReports = List.of();

  boolean dropsResponses;
  double downloadRateFactor = 1;
  Routing routing = Routing.EMPTY;
  String rejection;

  /** When the last heartbeat that a leader accepted was sent, and that leader. */
  long acceptedMillis;

  SimulatedLeader acceptingLeader;

  /**
   * Since when that leader has accepted this process with no gap longer than the server timeout.
   */
  long acceptedSinceMillis;

  private final SimulatedCluster cluster;
  private final long clockOriginNanos;
  private final long nanosPerMilli;

  /** If set, the server downloads at this rate unless a deadline needs more. */
  Long baseBytesPerSecond;

  /** Whether a paced server downloads only at its floor. */
  boolean hasLateLookups;

  private Long pacedBytesPerSecond;

  private TransferPlanner planner = new TransferPlanner();
  private ClusterView view = ClusterView.EMPTY;
  private boolean hasPendingBuilds;
  private ServerIdentity identity;
  private LeaseTable leases = LeaseTable.EMPTY;
  private SimulatedLeader leader;
  private long diskId;

  /** Applies from the next start. */
  List<Long> copyIds = List.of();

  private long sequence;
  private long highestRevision;

  private long lastDownloadMillis;

  /** The digests of the suppression lists on the disk. */
  private final Set<String> listDigests = new HashSet<>();

  SimulatedServer(SimulatedCluster cluster, String id, String zone, String address) {
    this.cluster = cluster;
    this.id = id;
    this.zone = zone;
    this.address = address;
    disk = new SimulatedDisk(cluster.blobStore);
    diskId = cluster.random.nextLong();
    clockOriginNanos = cluster.random.nextLong(1L << 50);
    nanosPerMilli = 1_000_000 + cluster.random.nextLong(-500, 500);
  }

  ClusterView getView() {
    return view;
  }

  boolean hasLease() {
    return isUp && readClockNanos() < leases.getLastExpiryNanos();
  }

  void startProcess() {
    identity =
        new ServerIdentity(
            SimulatedCluster.CLUSTER_ID,
            id,
            zone,
            cluster.random.nextLong(),
            diskId,
            copyIds,
            address,
            address,
            maxFormatVersion,
            List.of());
    isUp = true;
    leader = cluster.leader;
    scheduleHeartbeat(cluster.random.nextLong(500));
  }

  void killProcess() {
    isUp = false;
    isStopping = false;
    stopMillis = cluster.getNowMillis();
    sequence++;
    leases = LeaseTable.EMPTY;
    routing = Routing.EMPTY;
    acceptingLeader = null;
    planner = new TransferPlanner();
    view = ClusterView.EMPTY;
    lookupRates.clear();
    canaryReports.clear();
  }

  /** Gives the stopped server the identity of the data directory of {@code original}. */
  void copyDiskId(SimulatedServer original) {
    diskId = original.diskId;
  }

  void replaceDisk() {
    disk.deleteAllFiles();
    listDigests.clear();
    diskId = cluster.random.nextLong();
    highestRevision = 0;
  }

  boolean isRunning() {
    return isUp && cluster.getNowMillis() >= pauseEndMillis;
  }

  boolean isReachableFrom(String otherZone) {
    return isRunning()
        && (zone.equals(otherZone)
            || !(cluster.isolatedZones.contains(zone)
                || cluster.isolatedZones.contains(otherZone)));
  }

  boolean canReachCoordinators() {
    return isRunning() && !dropsRequests && !cluster.isolatedZones.contains(zone);
  }

  /** Returns the version if this server would answer lookups that name it, and null otherwise. */
  VersionRouting findServedVersion(String table, long number) {
    TableRouting tableRouting = routing.tables().get(table);
    VersionRouting version = tableRouting == null ? null : tableRouting.findVersion(number);
    return version != null
            && version.phase() != VersionPhase.RETAINED
            && leases.isValid(table, number, readClockNanos())
            && hasSuppressionList(version)
        ? version
        : null;
  }

  boolean holdsPartition(VersionRouting version, int partition) {
    return disk.hasFile(version.buildId(), partition);
  }

  /** Returns the successor that a refusal of {@code version} names, or 0. */
  long getSuccessorVersion(String table, long version) {
    return leases.isValid(table, version, readClockNanos())
        ? 0
        : leases.getSuccessorVersion(table, version);
  }

  private long readClockNanos() {
    return clockOriginNanos + cluster.getNowMillis() * nanosPerMilli;
  }

  private void scheduleHeartbeat(long delayMillis) {
    scheduleStep(delayMillis, ++sequence, this::sendHeartbeat);
  }

  /** Runs an action after any pause, unless its heartbeat exchange has ended by then. */
  private void scheduleStep(long delayMillis, long expectedSequence, Runnable action) {
    cluster.scheduler.scheduleOnce(
        delayMillis,
        () -> {
          if (isUp && sequence == expectedSequence) {
            if (isRunning()) {
              action.run();
            } else {
              scheduleStep(pauseEndMillis - cluster.getNowMillis(), expectedSequence, action);
            }
          }
        });
  }

  private void sendHeartbeat() {
    downloadSuppressionLists();
    downloadFiles();
    long sentNanos = readClockNanos();
    long sentMillis = cluster.getNowMillis();
    Heartbeat heartbeat = createHeartbeat(sentNanos);
    SimulatedLeader recipient = leader;
    Consumer<Reply> replyHandler =
        reply -> {
          if (!dropsResponses && !cluster.isolatedZones.contains(zone)) {
            scheduleStep(
                cluster.getMessageDelayMillis(),
                heartbeat.sequence(),
                () -> applyReply(reply, sentNanos, sentMillis));
          }
        };
    if (canReachCoordinators()) {
      cluster.scheduler.scheduleOnce(
          cluster.getMessageDelayMillis(),
          () -> recipient.receiveHeartbeat(heartbeat, replyHandler));
    }
    scheduleStep(
        REQUEST_TIMEOUT_MILLIS,
        sequence,
        () -> {
          leader = cluster.leader;
          scheduleHeartbeat(200);
        });
  }

  Heartbeat createHeartbeat(long nowNanos) {
    List<VersionReport> versions = new ArrayList<>();
    for (TableRouting table : routing.tables().values()) {
      for (VersionRouting version : table.versions()) {
        long remainingMillis =
            leases.getLeaseRemainingMillis(table.name(), version.version(), nowNanos);
        if (remainingMillis > 0 && hasSuppressionList(version)) {
          boolean hasTraffic = trafficTable == null || trafficTable.equals(table.name());

          versions.add(
              new VersionReport(
                  table.name(),
                  version.version(),
                  remainingMillis,
                  leases.getDeadlineRemainingMillis(table.name(), version.version(), nowNanos),
                  hasTraffic ? lookupRates.getOrDefault(version.version(), 0.0) : 0,
                  cluster.getNowMillis() < cacheWarmUpEndMillis,
                  hasTraffic ? canaryReports.get(version.version()) : null));
        }
      }
    }
    ServerResources resources =
        new ServerResources(
            disk.getUsedBytes(),
            disk.getFreeBytes(),
            cluster.transferBytesPerSecond,
            disk.downloadedBytes,
            0,
            0,
            0,
            diskReports,
            pacedBytesPerSecond);
    return new Heartbeat(
        identity,
        sequence,
        isStopping || isCertificateExpired,
        routing.revision(),
        null,
        highestRevision,
        resources,
        disk.createReports(),
        versions,
        false,
        hasUnscannedDisk,
        new ProcessStatus("unknown", isCertificateExpired, null, maxFeatureLevel),
        acceptsDatagrams,
        null);
  }

  private void applyReply(Reply reply, long sentNanos, long sentMillis) {
    HeartbeatResponse response = reply.response();
    scheduleHeartbeat(response.nextHeartbeatDelayMillis());
    downloadFiles();
    rejection = response.rejection();
    leases =
        LeaseTable.fromLeases(response.leases(), getLeaseStartNanos(readClockNanos(), sentNanos));
    if (!leader.equals(acceptingLeader)
        || cluster.getNowMillis() - acceptedMillis > cluster.settings.serverTimeout().toMillis()) {
      acceptedSinceMillis = cluster.getNowMillis();
    }
    acceptingLeader = rejection == null ? leader : null;
    if (rejection != null) {
      view = new ClusterView(view.assignment(), leases, false, null);
      return;
    }
    acceptedMillis = sentMillis;
    boolean isChanged = !view.isCurrent(readClockNanos());
    if (reply.routing().revision() > routing.revision()) {
      routing = reply.routing();
      highestRevision = routing.revision();
      isChanged = true;
    }
    view =
        new ClusterView(
            view.assignment().withRouting(routing, id, cluster::getAssignedPartitions),
            leases,
            response.usesTransferTurns(),
            sentNanos);
    if (isChanged) {
      reconcileFiles();
    }
  }

  private static long getLeaseStartNanos(long receivedNanos, long sentNanos) {
    return Math.min(receivedNanos, sentNanos);
  }

  /** Deletes the files that the planner finds unassigned, and returns its plan. */
  TransferPlan reconcileFiles() {
    Map<BuildKey, BuildProgress> builds = disk.describeBuilds(view.assignment().getBuilds());
    TransferPlan plan =
        planner.createPlan(view, builds, cluster.transferBytesPerSecond, readClockNanos());
    plan.unassignedPartitions()
        .forEach((build, partitions) ->
            disk.deleteFiles(build.buildId(), partitions, plan.pendingBuilds().contains(build)));
    hasPendingBuilds = !plan.pendingBuilds().isEmpty();
    return plan;
  }

  private boolean hasSuppressionList(VersionRouting version) {
    SuppressionListId list = version.fields().getValue(VersionRouting.SUPPRESSION_LIST);
    return list.isNone() || listDigests.contains(list.digest());
  }

  private void downloadSuppressionLists() {
    for (TableRouting table : routing.tables().values()) {
      for (VersionRouting version : table.versions()) {
        if (!hasSuppressionList(version)
            && downloadRateFactor > 0
            && ((!cluster.blobStore.isDown && !cluster.isolatedZones.contains(zone))
                || cluster.servers.stream()
                    .anyMatch(
                        peer -> peer.isReachableFrom(zone) && peer.hasSuppressionList(version)))) {
          listDigests.add(version.fields().getValue(VersionRouting.SUPPRESSION_LIST).digest());
        }
      }
    }
  }

  private void downloadFiles() {
    long nowMillis = cluster.getNowMillis();
    long elapsedMillis = nowMillis - Math.max(lastDownloadMillis, pauseEndMillis);
    lastDownloadMillis = nowMillis;
    if (!hasPendingBuilds) {
      return;
    }
    TransferPlan plan = reconcileFiles();
    long bytesPerSecond = cluster.transferBytesPerSecond;
    pacedBytesPerSecond = null;
    if (baseBytesPerSecond != null && plan.urgentBuilds().isEmpty()) {
      pacedBytesPerSecond =
          Math.max(
              Math.max(
                  baseBytesPerSecond,
                  plan.isDownloadingReplica() ? MIN_REPLICA_BYTES_PER_SECOND : 0),
              hasLateLookups ? plan.floorBytesPerSecond() : plan.deadlineBytesPerSecond());
      bytesPerSecond = Math.min(bytesPerSecond, pacedBytesPerSecond);
    }
    long budgetBytes = (long) (bytesPerSecond * downloadRateFactor * elapsedMillis / 1000);
    for (Map.Entry<BuildKey, BitSet> download : plan.downloads().entrySet()) {
      BuildKey build = download.getKey();
      for (int partition : download.getValue().stream().toArray()) {
        PartitionFile file = new PartitionFile(build.table(), build.buildId(), partition);
        if (budgetBytes > 0 && canDownload(file)) {
          budgetBytes -= disk.writeFile(file, budgetBytes);
        }
      }
    }
  }

  private boolean canDownload(PartitionFile file) {
    return !disk.hasFile(file.buildId(), file.partition())
        && disk.getFreeBytes() >= disk.getSizeBytes(file.buildId(), List.of(file.partition()))
        && ((cluster.blobStore.canSupply(file.buildId(), file.partition())
                && !cluster.isolatedZones.contains(zone))
            || cluster.servers.stream()
                .anyMatch(peer ->
                    peer.isReachableFrom(zone)
                        && peer.disk.hasFile(file.buildId(), file.partition())));
  }
}
