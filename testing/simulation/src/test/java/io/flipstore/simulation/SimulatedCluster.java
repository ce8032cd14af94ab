package io.flipstore.simulation;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.admin.CoordinatorRole;
import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.restore.StateRestorer;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A real reconciler between models of the quorum, the network, the servers and the bucket. */
final class SimulatedCluster {
  static final String CLUSTER_ID = "simulation";

  final Scheduler scheduler = new Scheduler();
  final SimulatedBlobStore blobStore = new SimulatedBlobStore();
  final List<SimulatedServer> servers = new ArrayList<>();
  final Map<String, SimulatedServer> serversByAddress = new HashMap<>();
  final Set<String> isolatedZones = new HashSet<>();
  final List<Consumer<Routing>> commitListeners = new ArrayList<>();
  final List<BiConsumer<RollbackRequest, PublishResult>> rollbackListeners = new ArrayList<>();
  final List<String> restoreWarnings = new ArrayList<>();

  /** What a new leader learns from the coordinators. */
  final List<CoordinatorStatus> coordinators =
      new ArrayList<>(
          List.of(
              createCoordinator("coordinator-0", CoordinatorRole.LEADER, FeatureLevels.MAX_LEVEL)));

  final SplittableRandom random;
  final SwapSettings settings;

  /** The settings with which the next leader starts. */
  SwapSettings leaderSettings;

  /** The time between two rounds of a leader, each of which ends in one write. */
  final long roundMillis;

  long transferBytesPerSecond = 100_000_000;
  long wallClockOffsetMillis = 1_800_000_000_000L;

  /** The fraction of messages that are delayed by up to several seconds. */
  double delayedMessageFraction;

  ClusterState committedState = ClusterState.EMPTY;
  Routing committedRouting = Routing.EMPTY;
  long epoch;
  long restoreCount;
  SimulatedLeader leader;

  /** The last epoch before a restore that found no server's routing, which needs --force, or 0. */
  long epochBeforeBucketOnlyRestore;

  private record AssignmentIndex(List<List<Replica>> partitions, Map<Integer, BitSet> byServer) {}

  private final Map<BuildId, AssignmentIndex> assignmentIndexes = new HashMap<>();

  SimulatedCluster(long seed, SwapSettings settings, long roundMillis) {
    this.settings = settings;
    leaderSettings = settings;
    this.roundMillis = roundMillis;
    random = new SplittableRandom(seed);
    electLeader();
  }

  static CoordinatorStatus createCoordinator(String id, CoordinatorRole role, int maxFeatureLevel) {
    return new CoordinatorStatus(
        id, id, role, null, new ProcessStatus("unknown", false, null, maxFeatureLevel));
  }

  long getNowMillis() {
    return scheduler.getNowMillis();
  }

  Reconciler getReconciler() {
    return leader.reconciler;
  }

  /** Starts a new term. The previous leader runs on until one of its writes fails. */
  void electLeader() {
    leader = new SimulatedLeader(this, ++epoch);
  }

  /** Starts a leader on an old disk during a bucket outage, in which the start gate admits it. */
  void electLeaderWithOldDisk(ClusterState oldState, long oldRevision) {
    blobStore.isDown = true;
    commitListeners.clear(); // The invariants of successive routings require an intact disk.
    committedState = oldState;
    electLeader();
    getReconciler().recordMissingWitnesses(oldRevision);
  }

  void addServers(List<String> zones, int countPerZone) {
    for (String zone : zones) {
      for (int index = 0; index < countPerZone; index++) {
        addServer(zone);
      }
    }
  }

  SimulatedServer addServer(String zone) {
    return addServer("server-" + servers.size(), zone);
  }

  SimulatedServer addServer(String id, String zone) {
    SimulatedServer server = new SimulatedServer(this, id, zone, "host-" + servers.size());
    servers.add(server);
    serversByAddress.put(server.address, server);
    server.startProcess();
    return server;
  }

  SimulatedServer getServer(Routing routing, Replica replica) {
    return serversByAddress.get(routing.servers().get(replica.serverNumber()).lookupAddress());
  }

  /** Models the version check of a quorum write. */
  boolean acceptsWrite(long writerEpoch) {
    return writerEpoch == epoch;
  }

  void commitState(ClusterState state, Routing routing) {
    committedState = state;
    if (routing.revision() > committedRouting.revision()) {
      commitListeners.forEach(listener -> listener.accept(routing));
      committedRouting = routing;
    }
  }

  /** Discards the quorum's state and rebuilds it from the bucket and the reachable servers. */
  void restoreFromWitnesses() {
    restoreCount++;
    Routing routing =
        servers.stream()
            .filter(SimulatedServer::canReachCoordinators)
            .map(server -> server.routing)
            .max(Comparator.comparingLong(Routing::revision))
            .orElse(Routing.EMPTY);
    if (routing.revision() == 0) {
      epochBeforeBucketOnlyRestore = epoch;
    }
    List<TableWitness> witnesses = blobStore.readWitnesses(routing);
    committedState =
        StateRestorer.restoreState(
            routing,
            witnesses,
            blobStore.serverSnapshot,
            wallClockOffsetMillis + getNowMillis(),
            restoreWarnings::add);
    blobStore.writeSnapshots(committedState, Routing.createRevision(epoch + 1, 0));
    committedRouting = Routing.EMPTY;
    electLeader();
  }

  long getMessageDelayMillis() {
    return random.nextDouble() < delayedMessageFraction
        ? random.nextLong(6_000)
        : random.nextLong(1, 5);
  }

  /** Returns one server's partitions. The index is shared, since most servers hold one routing. */
  BitSet getAssignedPartitions(VersionRouting version, ServerInfo server) {
    AssignmentIndex index = assignmentIndexes.get(version.buildId());
    if (index == null || !index.partitions().equals(version.partitions())) {
      index = new AssignmentIndex(version.partitions(), new HashMap<>());
      for (int partition = 0; partition < version.partitionCount(); partition++) {
        for (Replica replica : version.partitions().get(partition)) {
          index
              .byServer()
              .computeIfAbsent(replica.serverNumber(), _ -> new BitSet())
              .set(partition);
        }
      }
      assignmentIndexes.put(version.buildId(), index);
    }
    return index.byServer().getOrDefault(server.number(), new BitSet());
  }

  <T> T chooseRandomly(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Repeats a publish request, as the command line does, and returns the final answer. */
  PublishResult publishBuild(PublishRequest request) {
    return publishBuilds(request.toDatasetRequest());
  }

  PublishResult requestPublish(DatasetPublishRequest request) {
    return getReconciler().publishBuilds(request, blobStore.describeBuilds(request.builds()));
  }

  PublishResult requestRollback(RollbackRequest request) {
    PublishResult result =
        getReconciler()
            .rollBack(
                request,
                blobStore.describeBuilds(getReconciler().getRollbackBuildsToLoad(request)));
    rollbackListeners.forEach(listener -> listener.accept(request, result));
    return result;
  }

  PublishResult publishBuilds(DatasetPublishRequest request) {
    long endMillis = getNowMillis() + 2 * settings.deadline().toMillis();
    while (true) {
      PublishResult result = requestPublish(request);
      if (result.state() == PublishResult.State.PUBLISHED
          || result.state() == PublishResult.State.REJECTED
          || getNowMillis() > endMillis) {
        return result;
      }
      scheduler.runFor(roundMillis);
    }
  }

  /** Publishes a build and returns its version number. */
  long startSwap(String table, BuildDescription build) {
    PublishResult result =
        publishBuild(
            new PublishRequest(
                table,
                build.buildId(),
                false,
                createIdempotencyKey(),
                null,
                findMatchingVersion(table),
                false));
    if (result.state() != PublishResult.State.PUBLISHED) {
      throw Invariant.LIVENESS.createViolation("expected a publish, got " + result);
    }
    return result.version();
  }

  /** Returns the {@code ifVersion} that publishes {@code table} alone, or null for a lone table. */
  Long findMatchingVersion(String table) {
    ClusterState state = getReconciler().getState();
    List<String> tables = state.getDatasetTables(table);
    return tables.size() == 1
        ? null
        : state.tables().stream()
            .filter(record -> tables.contains(record.name()))
            .flatMap(record -> record.versions().stream())
            .filter(record -> record.stage() != VersionState.REMOVED)
            .map(record -> record.publication().version())
            .max(Long::compare)
            .orElse(0L);
  }

  String createIdempotencyKey() {
    return Long.toHexString(random.nextLong());
  }

  /** Runs until a version's outcome is decided or twice the deadline has passed. */
  VersionStatus waitForOutcome(String table, long version) {
    scheduler.runUntil(
        () ->
            committedState.tables().stream()
                .filter(record -> record.name().equals(table))
                .flatMap(record -> record.versions().stream())
                .anyMatch(record ->
                    record.publication().version() == version
                        && record.outcome() != SwapOutcome.PENDING),
        2 * settings.deadline().toMillis(),
        roundMillis);
    return getReconciler().getVersionStatus(table, version);
  }

  long getDownloadedBytes() {
    return servers.stream().mapToLong(server -> server.disk.downloadedBytes).sum();
  }
}
