package io.flipstore.server;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.Lease;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ReplicaLists;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.TaggedFields;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Answers heartbeats from a routing that the test sets. All servers are in one zone. */
final class FakeCoordinator {
  static final String CLUSTER_ID = "test-cluster";
  static final String ZONE = "a";
  static final String TABLE = "t";

  private final RoutingLog log = new RoutingLog();
  private final Map<Integer, ServerInfo> servers = new TreeMap<>();
  private final Map<Long, VersionRouting> versions = new TreeMap<>();
  private final Map<Long, Long> leaseMillisByVersion = new HashMap<>();
  private final Map<Integer, Heartbeat> heartbeats = new HashMap<>();
  private final Map<Long, Instant> deadlinesByVersion = new HashMap<>();
  private final Map<Long, Long> slackMillisByVersion = new HashMap<>();
  private Map<String, Integer> transferGroups = Map.of();
  private boolean usesTransferTurns;
  private boolean isReachable = true;
  private String rejection;

  /** Registers the server in a replica group of its own. */
  synchronized HeartbeatResponse answerHeartbeat(int serverNumber, Heartbeat heartbeat)
      throws IOException {
    heartbeats.put(serverNumber, heartbeat);
    if (!isReachable) {
      throw new IOException("The coordinator is unreachable");
    }
    if (rejection != null) {
      return new HeartbeatResponse(rejection, List.of(), List.of(), false, 20);
    }
    ServerIdentity identity = heartbeat.identity();
    ServerInfo server =
        new ServerInfo(
            serverNumber,
            identity.id(),
            ZONE,
            serverNumber,
            identity.lookupAddress(),
            identity.httpAddress(),
            ServerState.SERVING);
    if (!server.equals(servers.put(serverNumber, server))) {
      publishRouting();
    }
    List<Lease> leases =
        versions.keySet().stream()
            .map(version -> {
              Long downloadMillis = findDownloadMillis(version);
              return new Lease(
                  TABLE,
                  version,
                  leaseMillisByVersion.getOrDefault(version, 600_000L),
                  downloadMillis,
                  /* isIncomplete= */ false,
                  slackMillisByVersion.get(version),
                  /* canaryShare= */ null);
            })
            .toList();
    return new HeartbeatResponse(
        null,
        log.getUpdatesSince(heartbeat.routingRevision(), heartbeat.routingDigests()),
        leases,
        usesTransferTurns,
        20);
  }

  /** Assigns every partition to each of {@code serverNumbers}, and marks the replicas ready. */
  synchronized void putVersion(
      long version, Manifest build, VersionPhase phase, int... serverNumbers) {
    putVersion(version, build, phase, true, serverNumbers);
  }

  synchronized void putVersion(
      long version, Manifest build, VersionPhase phase, boolean isReady, int... serverNumbers) {
    List<Replica> replicas =
        Arrays.stream(serverNumbers).mapToObj(number -> new Replica(number, isReady)).toList();
    versions.put(
        version,
        new VersionRouting(
            version,
            build.buildId(),
            build.hashSeed(),
            phase,
            ReplicaLists.copyOf(Collections.nCopies(build.getPartitionCount(), replicas)),
            TaggedFields.EMPTY.withValue(
                VersionRouting.BUILT_AT_MILLIS, build.createdAt().toEpochMilli())));
    publishRouting();
  }

  synchronized void removeVersion(long version) {
    versions.remove(version);
    publishRouting();
  }

  synchronized void setTransferGroup(int group) {
    usesTransferTurns = true;
    transferGroups = Map.of(ZONE, group);
    publishRouting();
  }

  synchronized void setLeaseMillis(long version, long leaseMillis) {
    leaseMillisByVersion.put(version, leaseMillis);
  }

  /** As with a real leader, the slack is constant while the deadline approaches. */
  synchronized void setDeadline(long version, Instant deadline) {
    deadlinesByVersion.put(version, deadline);
    slackMillisByVersion.put(version, findDownloadMillis(version) / 2);
  }

  synchronized void setReachable(boolean isReachable) {
    this.isReachable = isReachable;
  }

  synchronized void setRejection(String rejection) {
    this.rejection = rejection;
  }

  synchronized Heartbeat getLastHeartbeat(int serverNumber) {
    return heartbeats.get(serverNumber);
  }

  private Long findDownloadMillis(long version) {
    Instant deadline = deadlinesByVersion.get(version);
    return deadline == null ? null : Math.max(0, Instant.now().until(deadline, ChronoUnit.MILLIS));
  }

  private void publishRouting() {
    Map<String, Long> activeVersions = new HashMap<>();
    versions.values().stream()
        .filter(version -> version.phase() == VersionPhase.ACTIVATED)
        .forEach(version -> activeVersions.put(ZONE, version.version()));
    TableRouting table = new TableRouting(TABLE, activeVersions, List.copyOf(versions.values()));
    log.publish(
        new Routing(
            CLUSTER_ID,
            log.getRouting().revision() + 1,
            servers,
            transferGroups,
            Map.of(TABLE, table)));
  }
}
