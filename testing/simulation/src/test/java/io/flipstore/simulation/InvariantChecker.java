package io.flipstore.simulation;

import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.state.TableSettings;
import io.flipstore.reconciler.state.VersionRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the safety invariants against the true state of the servers, which no leader sees. */
final class InvariantChecker {
  /** A leader can be unaware of a fault for a server timeout plus the longest message delay. */
  private static final long DETECTION_MILLIS = 12_000;

  private record Flip(String zone, String table, long version) {}

  private record Publish(BuildId buildId, long deadlineMillis) {}

  private final SimulatedCluster cluster;
  private final Map<String, NavigableMap<Long, Publish>> publishes = new HashMap<>();
  private final Map<String, Long> uncertaintyEndMillisByZone = new HashMap<>();

  /** By table and version, when a zone that covers the version first had it active. */
  private final Map<String, Map<Long, Long>> coveredFlipMillis = new HashMap<>();

  private final Set<Flip> forcedFlips = new HashSet<>();
  private final Map<String, NavigableSet<Long>> activatedVersions = new HashMap<>();

  /** By table, the suppressions that a download has followed with its earlier deadline. */
  private final Map<String, Set<Long>> insertedVersions = new HashMap<>();

  InvariantChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.commitListeners.add(this::checkCommit);
    cluster.commitListeners.add(new MembershipInvariantChecker(cluster, this)::checkCommit);
    cluster.scheduler.scheduleRepeatedly(() -> 1_000, this::checkIdentities);
  }

  /** Notes that the leader cannot know the state of {@code zone} until after {@code endMillis}. */
  void recordUncertainty(String zone, long endMillis) {
    uncertaintyEndMillisByZone.merge(zone, endMillis + DETECTION_MILLIS, Math::max);
  }

  boolean isUncertain(String zone) {
    return cluster.getNowMillis() < uncertaintyEndMillisByZone.getOrDefault(zone, 0L);
  }

  void checkAnswer(SimulatedServer server, String table, VersionRouting version, int partition) {
    Publish publish = publishes.get(table).get(version.version());
    if (publish == null || !server.disk.hasFile(publish.buildId(), partition)) {
      throw Invariant.P1_ONE_PUBLISHED_BUILD.createViolation(
          server.id + " answered without the published file of version " + version.version());
    }
    if (version.phase() == VersionPhase.DOWNLOADING
        && !prefersErrors(table)
        && hasCorruptBuild(table, version.version())) {
      throw Invariant.P1_ONE_PUBLISHED_BUILD.createViolation(
          "a client was sent to incomplete version " + version.version() + " of table " + table);
    }
  }

  /** Restarts a gateway that has delivered {@code version}, with an empty disk, on each quorum. */
  void checkGatewayRestart(String table, long version) {
    for (SimulatedServer newest : cluster.servers) {
      TableRouting routing = newest.routing.tables().get(table);
      // A forced restore states that the servers which it cannot know of have stopped.
      if (!newest.isUp
          || routing == null
          || Routing.getEpoch(newest.routing.revision()) <= cluster.epochBeforeBucketOnlyRestore) {
        continue;
      }
      VersionRule rule = new VersionRule();
      rule.recoverFloor(routing, false);
      long floor = rule.getFloor();
      if (floor < version
          && rule.getUncertainVersion() <= floor
          && ServerQuorum.isQuorum(
              newest.routing,
              info -> {
                SimulatedServer server = cluster.serversByAddress.get(info.lookupAddress());
                return server.hasLease() && server.routing.revision() <= newest.routing.revision();
              })
          && cluster.servers.stream()
              .anyMatch(server -> server.findServedVersion(table, floor) != null)) {
        throw Invariant.P2_MONOTONIC_VERSIONS.createViolation(
            "a restarted gateway reads version %d of table %s after version %d"
                .formatted(floor, table, version));
      }
    }
  }

  private boolean hasCorruptBuild(String table, long version) {
    return cluster.committedState.getDatasetTables(table).stream()
        .flatMap(member -> Stream.ofNullable(cluster.committedRouting.tables().get(member)))
        .flatMap(member -> Stream.ofNullable(member.findVersion(version)))
        .anyMatch(other -> cluster.blobStore.corruptBuilds.contains(other.buildId()));
  }

  private void checkDataset(TableRouting first, TableRouting second) {
    if (first == null || second == null || !first.getDataset().equals(second.getDataset())) {
      return;
    }
    first
        .activeVersions()
        .forEach((zone, version) -> {
          if (!version.equals(second.activeVersions().getOrDefault(zone, version))) {
            throw Invariant.DATASET_CONSISTENCY.createViolation(
                "the active versions are "
                    + first.activeVersions()
                    + " and "
                    + second.activeVersions());
          }
        });
    if (second.name().equals(DatasetOperator.TABLES.get(1))) {
      checkMatchingBuilds(first, second);
    }
  }

  private void checkMatchingBuilds(TableRouting first, TableRouting second) {
    Map<BuildId, BuildId> matchingBuilds = cluster.blobStore.matchingBuilds;
    for (VersionRouting version : first.versions()) {
      VersionRouting other = second.findVersion(version.version());
      boolean isRefresh =
          matchingBuilds.containsKey(version.buildId())
              || (other != null && matchingBuilds.containsValue(other.buildId()));
      if (version.isPublished()
          && isRefresh
          && (other == null
              || other.phase() != version.phase()
              || !other.buildId().equals(matchingBuilds.get(version.buildId())))) {
        throw Invariant.DATASET_CONSISTENCY.createViolation(
            "version " + version.version() + " mixes two refreshes");
      }
    }
  }

  /**
   * Returns whether an unreachable zone left an abandoned build or suppressed keys for {@code
   * version} at least 3 heartbeat intervals after a zone that covers it did. Reading abandoned data
   * is worse than reading from another zone.
   */
  boolean wasForcedByRollback(String zone, String table, VersionRouting version) {
    return forcedFlips.contains(new Flip(zone, table, version.version()));
  }

  private void recordFlip(Flip flip, TableRouting before, Routing next) {
    activatedVersions.computeIfAbsent(flip.table(), _ -> new TreeSet<>()).add(flip.version());
    Map<Long, Long> flipMillis =
        coveredFlipMillis.computeIfAbsent(flip.table(), _ -> new HashMap<>());
    Long firstMillis = flipMillis.get(flip.version());
    long previousVersion =
        before == null
            ? flip.version()
            : before.activeVersions().getOrDefault(flip.zone(), flip.version());
    if (firstMillis == null) {
      if (isUncertain(flip.zone())
          || isCovered(
              next,
              flip.table(),
              next.tables().get(flip.table()).findVersion(flip.version()),
              flip.zone())) {
        flipMillis.put(flip.version(), cluster.getNowMillis());
      }
    } else if (previousVersion != flip.version()
        && cluster.getNowMillis() - firstMillis
            >= 3 * cluster.settings.heartbeatInterval().toMillis()
        && (isAbandoned(flip.table(), previousVersion)
            || isSuppression(flip.table(), flip.version()))
        && !isReachable(flip.zone())) {
      forcedFlips.add(flip);
    }
  }

  private boolean isSuppression(String table, long version) {
    return cluster.committedState.tables().stream()
        .filter(record -> record.name().equals(table))
        .flatMap(record -> record.versions().stream())
        .map(VersionRecord::publication)
        .anyMatch(publication ->
            publication.version() == version && publication.kind() == VersionKind.SUPPRESSION);
  }

  private boolean isAbandoned(String table, long version) {
    return cluster.committedState.tables().stream()
        .anyMatch(record ->
            record.name().equals(table)
                && TableSettings.fromRecord(record).abandonedVersions().contains(version));
  }

  private void checkCommit(Routing next) {
    for (String other : DatasetOperator.TABLES.subList(1, 3)) {
      checkDataset(next.tables().get(DatasetOperator.TABLES.getFirst()), next.tables().get(other));
    }
    for (TableRouting table : next.tables().values()) {
      TableRouting previous = cluster.committedRouting.tables().get(table.name());
      if (table.equals(previous)) {
        continue;
      }
      table.versions().stream()
          .filter(VersionRouting::isPublished)
          .forEach(version -> recordPublish(table.name(), version));
      if (isSuppression(table.name(), table.versions().getLast().version())
          && table.fields().getValue(TableRouting.HAS_WAITING_RETRY)) {
        insertedVersions
            .computeIfAbsent(table.name(), _ -> new HashSet<>())
            .add(table.versions().getLast().version());
      }
      table
          .activeVersions()
          .forEach(
              (zone, version) -> recordFlip(new Flip(zone, table.name(), version), previous, next));
      if (previous != null) {
        previous.activeVersions().keySet().stream()
            .filter(table.activeVersions()::containsKey)
            .forEach(zone -> checkZoneCoverage(zone, previous, table, next));
      }
    }
  }

  private boolean prefersErrors(String table) {
    return cluster.committedState.tables().stream()
        .anyMatch(
            record -> record.name().equals(table) && record.policy().prefersErrorsToStaleData());
  }

  private void recordPublish(String table, VersionRouting version) {
    long deadlineMillis = cluster.settings.deadline().toMillis();
    Publish existing =
        publishes
            .computeIfAbsent(table, _ -> new TreeMap<>())
            .putIfAbsent(
                version.version(),
                new Publish(version.buildId(), cluster.getNowMillis() + deadlineMillis));
    if (existing == null) {
      // A lease that is granted too late would be missed by a check at the deadline alone.
      for (long delayMillis = 0; delayMillis <= deadlineMillis; delayMillis += deadlineMillis / 8) {
        cluster.scheduler.scheduleOnce(
            deadlineMillis + delayMillis, () -> checkDeadline(table, version.version()));
      }
    } else if (!existing.buildId().equals(version.buildId())) {
      throw Invariant.P1_ONE_PUBLISHED_BUILD.createViolation(
          "version " + version.version() + " of table " + table + " names two builds");
    }
  }

  private void checkDeadline(String table, long version) {
    for (long older : publishes.get(table).headMap(version).keySet()) {
      for (SimulatedServer server : cluster.servers) {
        if (server.findServedVersion(table, older) != null) {
          throw Invariant.P3_DEADLINE.createViolation(
              server.id
                  + " serves version "
                  + older
                  + " of table "
                  + table
                  + " after the deadline of version "
                  + version);
        }
      }
    }
  }

  private void checkZoneCoverage(
      String zone, TableRouting before, TableRouting after, Routing next) {
    VersionRouting previous = before.findVersion(before.activeVersions().get(zone));
    if (isUncertain(zone)
        || cluster.committedState.control().zoneStates().containsKey(zone)
        || !wasCovered(before.name(), previous, zone)) {
      return;
    }
    VersionRouting current = after.findVersion(after.activeVersions().get(zone));
    if (!isCovered(next, after.name(), current, zone)
        && !(current.version() != previous.version()
            && (isDeadlineNear(after.name(), previous)
                || wasForcedByRollback(zone, after.name(), current)))) {
      throw Invariant.P4_ZONE_COVERAGE.createViolation(
          "zone "
              + zone
              + " covered version "
              + previous.version()
              + " of table "
              + after.name()
              + " but does not cover "
              + current);
    }
    for (VersionRouting version : after.versions()) {
      VersionRouting earlier = before.findVersion(version.version());
      boolean isFirstFlip =
          version.phase() == VersionPhase.ACTIVATED
              && earlier != null
              && earlier.phase() == VersionPhase.DOWNLOADING;
      if (isFirstFlip
          && isFirstPublishOfBuild(after.name(), version)
          && isConnected(zone)
          && !(prefersErrors(after.name()) && isDeadlineNear(after.name(), previous))
          && !isCovered(next, after.name(), version, zone)) {
        throw Invariant.P4_ZONE_COVERAGE.createViolation(
            "version "
                + version.version()
                + " of table "
                + after.name()
                + " was activated although reachable zone "
                + zone
                + " does not cover it");
      }
    }
  }

  /** P3 takes precedence over P4 in the last eighth of a deadline. */
  private boolean isDeadlineNear(String table, VersionRouting version) {
    return getExpiryMillis(table, version.version()) - cluster.getNowMillis()
        <= cluster.settings.deadline().toMillis() / 8;
  }

  /**
   * Returns the deadline of the version's successor, or of the download that it has interrupted.
   */
  private long getExpiryMillis(String table, long version) {
    long number = version;
    while (insertedVersions.getOrDefault(table, Set.of()).contains(number)) {
      number = activatedVersions.get(table).lower(number);
    }
    return publishes.get(table).higherEntry(number).getValue().deadlineMillis();
  }

  private boolean isFirstPublishOfBuild(String table, VersionRouting version) {
    return publishes.get(table).headMap(version.version()).values().stream()
        .noneMatch(publish -> publish.buildId().equals(version.buildId()));
  }

  private boolean isConnected(String zone) {
    return cluster.servers.stream()
            .filter(server -> server.zone.equals(zone))
            .allMatch(server ->
                server.canReachCoordinators()
                    && !server.dropsResponses
                    && cluster.leader.equals(server.acceptingLeader))
        && isReachable(zone);
  }

  private boolean isReachable(String zone) {
    return cluster.getReconciler().getStatus().zones().stream()
        .anyMatch(status -> status.name().equals(zone) && status.isReachable());
  }

  /** A download whose report has not reached a leader is not yet a replica in rotation. */
  private boolean wasCovered(String table, VersionRouting version, String zone) {
    return hasReplicas(cluster.committedRouting, table, version, zone, true);
  }

  private boolean isCovered(Routing routing, String table, VersionRouting version, String zone) {
    return hasReplicas(routing, table, version, zone, false);
  }

  private boolean hasReplicas(
      Routing routing,
      String table,
      VersionRouting version,
      String zone,
      boolean requiresReadyFlag) {
    return IntStream.range(0, version.partitionCount())
        .allMatch(partition ->
            version.partitions().get(partition).stream()
                .filter(replica -> replica.isReady() || !requiresReadyFlag)
                .map(replica -> cluster.getServer(routing, replica))
                .anyMatch(server ->
                    server.zone.equals(zone)
                        && server.disk.hasFile(version.buildId(), partition)
                        && server.findServedVersion(table, version.version()) != null));
  }

  private void checkIdentities() {
    Map<String, SimulatedServer> acceptedServers = new HashMap<>();
    for (SimulatedServer server : cluster.servers) {
      SimulatedServer other =
          cluster.leader.equals(server.acceptingLeader)
              ? acceptedServers.put(server.id, server)
              : null;
      if (other != null
          && other.acceptedMillis > server.acceptedSinceMillis
          && server.acceptedMillis > other.acceptedSinceMillis) {
        throw Invariant.UNIQUE_IDENTITY.createViolation(
            "the leader accepts two processes as " + server.id);
      }
    }
  }
}
