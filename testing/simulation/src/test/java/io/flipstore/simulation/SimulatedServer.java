package io.flipstore.simulation;

import io.flipstore.control.heartbeat.CanaryReport;
import io.flipstore.control.heartbeat.Heartbeat;
import io.flipstore.control.heartbeat.HeartbeatResponse;
import io.flipstore.control.heartbeat.ServerIdentity;
import io.flipstore.control.heartbeat.ServerResources;
import io.flipstore.control.heartbeat.TransferTurnRules;
import io.flipstore.control.heartbeat.VersionReport;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.cluster.LeaseTable;
import io.flipstore.simulation.SimulatedDisk.PartitionFile;
import io.flipstore.simulation.SimulatedLeader.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A model of a server's heartbeats and downloads, around its real {@link LeaseTable}. */
final class SimulatedServer {
  private static final long REQUEST_TIMEOUT_MILLIS = 2_000;
  private static final long MAX_ROUTING_AGE_MILLIS = 15_000;

  final String id;
  final String zone;
  final String address;
  final SimulatedDisk disk;

  /** The traffic that a test attributes to each version number. */
  final Map<Long, Double> lookupRates = new HashMap<>();

  final Map<Long, CanaryReport> canaryReports = new HashMap<>();

  boolean isUp;
  boolean isStopping;
  long stopMillis;
  long pauseEndMillis;
  long cacheWarmUpEndMillis;

  /** Whether heartbeats, or their responses, are lost. Clients still reach the server. */
  boolean dropsRequests;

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
  private final List<PartitionFile> missingFiles = new ArrayList<>();
  private ServerIdentity identity;
  private LeaseTable leases = LeaseTable.EMPTY;
  private SimulatedLeader leader;
  private long diskId;
  private int number = -1;
  private long sequence;
  private long highestRevision;
  private boolean usesTransferTurns;
  private long turnStartMillis = Long.MAX_VALUE;
  private long lastDownloadMillis;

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

  void startProcess() {
    identity =
        new ServerIdentity(
            SimulatedCluster.CLUSTER_ID,
            id,
            zone,
            cluster.random.nextLong(),
            diskId,
            address,
            address,
            1,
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
    missingFiles.clear();
    lookupRates.clear();
    canaryReports.clear();
  }

  void replaceDisk() {
    disk.retainFiles(Map.of());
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
        if (remainingMillis > 0) {

          versions.add(
              new VersionReport(
                  table.name(),
                  version.version(),
                  remainingMillis,
                  leases.getDeadlineRemainingMillis(table.name(), version.version(), nowNanos),
                  lookupRates.getOrDefault(version.version(), 0.0),
                  cluster.getNowMillis() < cacheWarmUpEndMillis,
                  canaryReports.get(version.version())));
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
            0);
    return new Heartbeat(
        identity,
        sequence,
        isStopping,
        routing.revision(),
        null,
        highestRevision,
        resources,
        disk.createReports(),
        versions);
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
      return;
    }
    acceptedMillis = sentMillis;
    usesTransferTurns = response.usesTransferTurns();
    if (reply.routing().revision() > routing.revision()) {
      routing = reply.routing();
      highestRevision = routing.revision();
      reconcileFiles();
    }
  }

  private static long getLeaseStartNanos(long receivedNanos, long sentNanos) {
    return Math.min(receivedNanos, sentNanos);
  }

  /** Deletes the files that the routing does not assign, and lists those that are missing. */
  void reconcileFiles() {
    ServerInfo self = routing.servers().get(number);
    if (self == null || !self.id().equals(id)) {
      self =
          routing.servers().values().stream()
              .filter(server -> server.id().equals(id))
              .findFirst()
              .orElse(null);
    }
    if (self == null) {
      return;
    }
    number = self.number();
    turnStartMillis =
        routing.hasTransferTurn(self)
            ? Math.min(
                turnStartMillis, cluster.getNowMillis() + TransferTurnRules.START_DELAY_MILLIS)
            : Long.MAX_VALUE;
    Map<BuildId, List<Integer>> assignedPartitions = new HashMap<>();
    missingFiles.clear();
    for (TableRouting table : routing.tables().values()) {
      for (VersionRouting version : table.versions()) {
        List<Integer> partitions = cluster.getAssignedPartitions(version, number);
        assignedPartitions.put(version.buildId(), partitions);
        if (version.phase() != VersionPhase.RETAINED
            && !partitions.equals(disk.getPartitions(version.buildId()))) {
          partitions.forEach(partition ->
              missingFiles.add(new PartitionFile(table.name(), version.buildId(), partition)));
        }
      }
    }
    disk.retainFiles(assignedPartitions);
    missingFiles.removeIf(file -> disk.hasFile(file.buildId(), file.partition()));
  }

  private void downloadFiles() {
    long nowMillis = cluster.getNowMillis();
    long elapsedMillis = nowMillis - Math.max(lastDownloadMillis, pauseEndMillis);
    lastDownloadMillis = nowMillis;
    long budgetBytes =
        (long) (cluster.transferBytesPerSecond * downloadRateFactor * elapsedMillis / 1000);
    boolean hasTurn =
        !usesTransferTurns
            || nowMillis >= turnStartMillis
            || nowMillis - acceptedMillis > MAX_ROUTING_AGE_MILLIS;
    Map<BuildId, Boolean> isSmallByBuild = new HashMap<>();
    for (PartitionFile file : missingFiles) {
      if (budgetBytes > 0
          && (hasTurn || isSmallByBuild.computeIfAbsent(file.buildId(), this::isSmallWork))
          && canDownload(file)) {
        budgetBytes -= disk.writeFile(file, budgetBytes);
      }
    }
    missingFiles.removeIf(file -> disk.hasFile(file.buildId(), file.partition()));
  }

  private boolean isSmallWork(BuildId buildId) {
    return disk.getSizeBytes(
            buildId,
            missingFiles.stream()
                .filter(file -> file.buildId().equals(buildId))
                .map(PartitionFile::partition)
                .distinct()
                .toList())
        <= TransferTurnRules.SMALL_WORK_BYTES;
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
