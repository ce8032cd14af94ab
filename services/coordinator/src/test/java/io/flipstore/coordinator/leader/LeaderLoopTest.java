package io.flipstore.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatDelta;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LeaderLoopTest {
  private static final List<VersionReport> UNKNOWN_VERSIONS =
      List.of(new VersionReport("t", 3, 1000, null, 0, false, null));

  @AutoClose private final RunningLoop running = new RunningLoop();
  @AutoClose private final ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor();
  private final LeaderLoop loop = running.loop;

  @Test
  void writeThatStartedBeforeRequestDoesNotConfirmIt() throws Exception {
    CountDownLatch firstCommitStarted = new CountDownLatch(1);
    CountDownLatch secondCallQueued = new CountDownLatch(1);
    running.commitHook =
        () -> {
          running.commitHook = LeaderLoopTest::failCommit;
          firstCommitStarted.countDown();
          secondCallQueued.await();
        };
    Future<ClusterStatus> first = callers.submit(() -> loop.callReconciler(Reconciler::getStatus));
    firstCommitStarted.await();
    FutureTask<ClusterStatus> second =
        new FutureTask<>(() -> loop.callReconciler(Reconciler::getStatus));
    Thread secondCaller = Thread.startVirtualThread(second);
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> secondCaller.getState() == Thread.State.TIMED_WAITING);

    secondCallQueued.countDown();

    assertThat(first.get().clusterId()).isEqualTo("test");
    assertThatThrownBy(second::get).hasMessageContaining("term as leader has ended");
  }

  @Test
  void refusalWaitsForCommitAndKeepsTheTerm() {
    assertThatThrownBy(() -> loop.runCommand(reconciler -> reconciler.dropTable("absent")))
        .hasMessageContaining("absent");
    assertThat(loop.isEnded()).isFalse();

    running.commitHook = LeaderLoopTest::failCommit;

    assertThatThrownBy(() -> loop.runCommand(reconciler -> reconciler.dropTable("absent")))
        .hasMessageContaining("term as leader has ended");
  }

  @Test
  void acceptedServersGetTheCommittedTicketKeysFromEveryLeader() {
    TicketKeys keys = loop.processHeartbeat(createHeartbeat("test", List.of())).ticketKeys();
    ClusterState state = loop.getCommittedState();

    assertThat(keys.current()).isEqualTo(state.ticketKeys().current());
    assertThat(loop.processHeartbeat(createHeartbeat("other", List.of())).ticketKeys()).isNull();
    try (RunningLoop successor = new RunningLoop(state)) {
      assertThat(successor.loop.processHeartbeat(createHeartbeat("test", List.of())).ticketKeys())
          .isEqualTo(keys);
    }
  }

  @Test
  void ticketKeysAreNeitherPrintedNorInTheBucketsSnapshot() {
    ClusterState state = loop.getCommittedState();
    byte[] secret = state.ticketKeys().current().secret();
    String encoded = Base64.getEncoder().encodeToString(secret);

    assertThat(Json.toText(state)).contains(encoded);
    assertThat(
            List.of(
                state.toString(),
                Json.toText(FleetRecord.fromState(state)),
                Json.toText(loop.callReconciler(Reconciler::getStatus))))
        .noneMatch(text -> text.contains(encoded) || text.contains(Arrays.toString(secret)));
  }

  @Test
  void failedCommitEndsTheTermPermanently() {
    running.commitHook = LeaderLoopTest::failCommit;
    assertThatThrownBy(
            () -> loop.runCommand(reconciler -> reconciler.setPolicy("t", TablePolicy.DEFAULTS)))
        .isInstanceOf(AdminException.class);
    running.commitHook = () -> {};

    assertThat(loop.getCommittedState().tables()).isEmpty();
    assertThatThrownBy(() -> loop.callReconciler(Reconciler::getStatus))
        .hasMessageContaining("term as leader has ended");
  }

  @Test
  void versionThatOnlyTheBucketKnowsStopsAllChanges() {
    assertThatThrownBy(
            () -> loop.checkRecordedVersions(List.of(new RecordedTable("t", 3, 0, List.of()))))
        .hasMessageContaining("the bucket has version 3 of table 't'");
    assertThatThrownBy(
            () -> loop.runCommand(reconciler -> reconciler.setPolicy("t", TablePolicy.DEFAULTS)))
        .hasMessageContaining("out of date");
    assertThat(loop.getCommittedState().tables()).isEmpty();
  }

  @Test
  void versionThatOnlyOneServerKnowsStopsAllLeases() {
    assertThat(loop.processHeartbeat(createHeartbeat("other", UNKNOWN_VERSIONS)).rejection())
        .contains("cluster_id");
    assertThatThrownBy(() -> loop.processHeartbeat(createHeartbeat("test", UNKNOWN_VERSIONS)))
        .hasMessageContaining("server-0 has version 3 of table 't'");
    assertThatThrownBy(() -> loop.processHeartbeat(createHeartbeat("test", List.of())))
        .hasMessageContaining("out of date");
  }

  @Test
  void versionThatAQuorumLacksStopsCallsOnlyUntilThatQuorumReports() {
    try (RunningLoop leader = startLeaderOfThreeServers()) {
      assertThatThrownBy(() -> sendHeartbeat(leader, 0, UNKNOWN_VERSIONS))
          .hasMessageContaining("out of date");
      assertThatThrownBy(() -> sendHeartbeat(leader, 1, List.of()))
          .hasMessageContaining("out of date");
      assertThatThrownBy(() ->
              leader.loop.runCommand(reconciler -> reconciler.setPolicy("t", TablePolicy.DEFAULTS)))
          .hasMessageContaining("out of date");

      sendHeartbeat(leader, 2, List.of());
      sendHeartbeat(leader, 0, UNKNOWN_VERSIONS);
      assertThat(leader.loop.getCommittedState().tables()).isEmpty();
    }
  }

  @Test
  void versionThatMostServersSawStopsCallsAfterTheirLeasesEnd() {
    try (RunningLoop leader = startLeaderOfThreeServers()) {
      for (int number : List.of(0, 1)) {
        assertThatThrownBy(() -> sendHeartbeat(leader, number, UNKNOWN_VERSIONS))
            .hasMessageContaining("out of date");
      }
      for (int number : List.of(0, 1, 2)) {
        assertThatThrownBy(() -> sendHeartbeat(leader, number, List.of()))
            .hasMessageContaining("out of date");
      }
    }
  }

  private static RunningLoop startLeaderOfThreeServers() {
    List<ServerRecord> servers =
        IntStream.range(0, 3)
            .mapToObj(number ->
                new ServerRecord(
                    number,
                    "server-" + number,
                    "a",
                    0,
                    1,
                    "127.0.0.1:1",
                    "127.0.0.1:2",
                    ServerRecord.Availability.AVAILABLE,
                    ServerRecord.Membership.MEMBER))
            .toList();
    return new RunningLoop(new ClusterState(servers, List.of(), List.of()));
  }

  private static void sendHeartbeat(
      RunningLoop leader, int serverNumber, List<VersionReport> versions) {
    Heartbeat heartbeat = createHeartbeat("test", "server-" + serverNumber, 1, List.of(), versions);
    assertThat(leader.loop.processHeartbeat(heartbeat).rejection()).isNull();
  }

  @Test
  void deltaCarriesOnlyChangedBuildsAndNeedsItsBase() {
    BuildReport unchanged = new BuildReport("t", new BuildId(1), List.of(1, 2), 0, null);
    BuildReport started = new BuildReport("t", new BuildId(2), List.of(), 5, null);
    BuildReport finished = new BuildReport("t", new BuildId(2), List.of(3), 0, null);
    Heartbeat first = createHeartbeat("test", 1, List.of(unchanged, started), List.of());
    Heartbeat second = createHeartbeat("test", 2, List.of(unchanged, finished), List.of());
    HeartbeatDelta delta = HeartbeatDelta.computeDelta(first, second);

    assertThat(delta.changes().builds()).containsExactly(finished);
    assertThat(delta.applyTo(first)).isEqualTo(second);
    assertThat(HeartbeatDelta.computeDelta(second, createHeartbeat("test", List.of()))).isNull();
    assertThatThrownBy(() -> loop.processDelta(delta)).hasMessageContaining("sequence 1");
    loop.processHeartbeat(first);
    assertThat(loop.processDelta(delta).rejection()).isNull();
    assertThatThrownBy(() -> loop.processDelta(delta)).hasMessageContaining("sequence 1");
  }

  private static Heartbeat createHeartbeat(String clusterId, List<VersionReport> versions) {
    return createHeartbeat(clusterId, 1, List.of(), versions);
  }

  private static Heartbeat createHeartbeat(
      String clusterId, long sequence, List<BuildReport> builds, List<VersionReport> versions) {
    return createHeartbeat(clusterId, "server-0", sequence, builds, versions);
  }

  private static Heartbeat createHeartbeat(
      String clusterId,
      String serverId,
      long sequence,
      List<BuildReport> builds,
      List<VersionReport> versions) {
    return new Heartbeat(
        new ServerIdentity(
            clusterId, serverId, "a", 1, 1, List.of(), "127.0.0.1:1", "127.0.0.1:2", 1, List.of()),
        sequence,
        false,
        0,
        null,
        0,
        new ServerResources(1, 1, 1, 1, 1, 1, 1, List.of(), null),
        builds,
        versions,
        false,
        false,
        ProcessStatus.UNKNOWN,
        false,
        null);
  }

  private static void failCommit() throws IOException {
    throw new IOException("A later term has started");
  }
}
