package io.flipstore.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.coordinator.ensemble.DiskImage;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.ensemble.StateCodec;
import io.flipstore.coordinator.ensemble.StateHeader;
import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.PortReservation;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses a real ZooKeeper member that is a quorum by itself. */
class ZooKeeperStateStoreTest {
  private static final String CLUSTER_ID = "test";

  @TempDir private Path directory;
  private EmbeddedZooKeeper disk;
  private ZooKeeperMember member;
  @AutoClose private PortReservation ports;

  @BeforeEach
  void createMember() throws IOException {
    ports = PortReservation.reservePorts(Ensemble.ELECTION_PORT_OFFSET + 1);
    disk = new EmbeddedZooKeeper(directory, CLUSTER_ID);
    disk.installImage(disk.createImage(ClusterState.EMPTY, 0));
    startMember();
  }

  @AfterEach
  void stopMember() {
    member.close();
  }

  @Test
  void laterTermHasHigherEpochAndFencesTheEarlierOne() throws Exception {
    assertThatLaterTermFencesEarlierOne();
  }

  private void assertThatLaterTermFencesEarlierOne() throws Exception {
    try (StateStore first = member.startTerm()) {
      ClusterState state = createState(2, 4);
      first.commitState(state, Routing.createRevision(first.getEpoch(), 5));

      try (StateStore second = member.startTerm()) {
        assertThat(second.getEpoch()).isEqualTo(first.getEpoch() + 1);
        assertThat(second.getInitialState()).isEqualTo(state);
        assertThatThrownBy(() -> first.commitState(state, 0)).hasMessageContaining("BADVERSION");
      }
    }
  }

  @Test
  void memberLeavesTheElectionWhileItsShutdownIsBlocked() throws Exception {
    Field field = ZooKeeperMember.class.getDeclaredField("peer");
    field.setAccessible(true);
    QuorumPeer peer = (QuorumPeer) field.get(member);
    // The server's shutdown needs this lock, and holds it while it waits for a hung disk.
    synchronized (peer.getActiveServer()) {
      Thread.ofPlatform().start(member::close);
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> !peer.getQuorumCnxManager().listener.isAlive());
    }
  }

  @Test
  void earlierTermIsFencedWhenTheHeaderVersionWraps() throws Exception {
    member.close();
    MemberDatabase database = MemberDatabase.createFromState(CLUSTER_ID, 0, ClusterState.EMPTY);
    database.tree.setData(
        StateCodec.ROOT_PATH, StateHeader.encode(0, CLUSTER_ID, 0, null), -3, 0, 0);
    disk.installImage(database.encodeImage(CLUSTER_ID, 0, 0));
    startMember();

    assertThatLaterTermFencesEarlierOne();
  }

  /** A gap in the history or a new zone rewrites every table. One document stands for them. */
  @Test
  void storesACommitOfOver64Mebibytes() throws Exception {
    byte[] randomBytes = new byte[1 << 20];
    new Random(1).nextBytes(randomBytes);
    ClusterEvent event =
        new ClusterEvent(1, 0, false, false, Base64.getEncoder().encodeToString(randomBytes));
    ClusterState state =
        new ClusterState(
            List.of(), List.of(), List.of(), Collections.nCopies(66, event), ControlRecord.EMPTY);

    // If a slow disk ends the term, the next one repeats the commit, as in a coordinator.
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> {
          try (StateStore store = member.startTerm()) {
            store.commitState(state, Routing.createRevision(store.getEpoch(), 1));
          }
        });

    assertThat(disk.readImage().orElseThrow().snapshot().length).isGreaterThan(64 << 20);
  }

  @Test
  void storesThreeVersionsOfTwentyLargeTablesInOneCommitAndDeletesThem() throws Exception {
    ClusterState state = createState(3 * 20, 2048);

    commitInNewTerm(state);

    assertThat(disk.readImage().orElseThrow().snapshot().length).isGreaterThan(1 << 20);
    assertThat(commitInNewTerm(ClusterState.EMPTY)).isEqualTo(state);
    assertThat(commitInNewTerm(ClusterState.EMPTY)).isEqualTo(ClusterState.EMPTY);
  }

  @Test
  void readsFormatOneAndRewritesItWithTheFirstCommit() throws Exception {
    ClusterState state = createState(1, 4);
    try (ZooKeeper session =
        new ZooKeeper("127.0.0.1:" + (ports.getFirstPort() + 1), 10_000, _ -> {})) {
      session.addAuthInfo("digest", ZooKeeperProperties.SUPERUSER_CREDENTIALS.getBytes(UTF_8));
      session.setData(
          StateCodec.ROOT_PATH, Json.toBytes(new StateHeader(1, CLUSTER_ID, 0, null)), -1);
      session.create(
          "/flipstore/placement-table-0000000000000000",
          StateCodec.encodeDocument(state.placements().getFirst()),
          MemberDatabase.createAcl(),
          CreateMode.PERSISTENT);

      assertThat(commitInNewTerm(state)).isEqualTo(state);
      assertThat(commitInNewTerm(state)).isEqualTo(state);
      assertThat(session.getChildren(StateCodec.ROOT_PATH, false))
          .filteredOn(name -> name.startsWith("copy-"))
          .hasSize(6);
    }
  }

  @Test
  void imageOfRunningMemberStartsAnotherWithSkippedEpochs(@TempDir Path otherDirectory)
      throws Exception {
    ClusterState state = createState(2, 4);
    commitInNewTerm(state);
    DiskImage image = disk.readImage().orElseThrow();
    member.close();

    disk = new EmbeddedZooKeeper(otherDirectory, CLUSTER_ID);
    assertThat(disk.readImage()).isEmpty();
    disk.installImage(image);
    disk.setEpochs(image.summary().currentEpoch(), 1000);
    startMember();

    try (StateStore store = member.startTerm()) {
      assertThat(store.getInitialState()).isEqualTo(state);
      assertThat(store.getEpoch()).isGreaterThan(1000);
    }
    // That term committed nothing, so the next one must still record the gap.
    try (StateStore store = member.startTerm()) {
      assertThat(store.findGapStartRevision()).isEqualTo(image.summary().revision());
      store.commitState(state, Routing.createRevision(store.getEpoch(), 1));
    }
    try (StateStore store = member.startTerm()) {
      assertThat(store.findGapStartRevision()).isNull();
    }
  }

  @Test
  void readingTheDiskKeepsLogThatHasNoHeaderYet() throws IOException {
    Path newLog = Files.createFile(directory.resolve("zookeeper/version-2/log.900000001"));

    assertThat(disk.readImage()).isPresent();
    assertThat(newLog).exists();
  }

  @Test
  void oldSnapshotsAreDeleted() throws Exception {
    ClusterState state = createState(1, 4);
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      commitInNewTerm(state);
      member.close();
      startMember(); // A new leader takes a snapshot.
    }
    assertThat(countSnapshots()).isGreaterThan(3);

    disk.deleteOldFiles();

    assertThat(countSnapshots()).isEqualTo(3);
    member.close();
    startMember();
    assertThat(commitInNewTerm(state)).isEqualTo(state);
  }

  @Test
  void clientPortRefusesSessionWithoutCredentials() throws Exception {
    try (ZooKeeper session =
        new ZooKeeper("127.0.0.1:" + (ports.getFirstPort() + 1), 10_000, _ -> {})) {
      assertThatThrownBy(() -> session.getData(StateCodec.ROOT_PATH, false, null))
          .isInstanceOf(KeeperException.NoAuthException.class);
      assertThatThrownBy(() ->
              session.create(
                  "/other", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT))
          .isInstanceOf(KeeperException.NoAuthException.class);
    }
  }

  @Test
  void stateOfAnotherClusterOrFormatIsAnError() {
    assertThatThrownBy(new EmbeddedZooKeeper(directory, "other")::readImage)
        .hasMessageContaining("belongs to cluster 'test', but cluster_id is 'other'");
    byte[] newerHeader = StateHeader.encode(FeatureLevels.MAX_LEVEL + 1, CLUSTER_ID, 0, null);
    assertThatThrownBy(() -> StateHeader.decode(newerHeader, CLUSTER_ID))
        .hasMessageContaining("too new for this release: expected format version 1 to");
  }

  @Test
  void formatVersionGrowsWithTheFeatureLevelAndStaysInLaterTerms() throws Exception {
    commitInNewTerm(ClusterState.EMPTY);
    assertThat(readFormatVersion()).isEqualTo(2);

    commitInNewTerm(
        new ClusterState(
            List.of(), List.of(), List.of(), List.of(), ControlRecord.EMPTY.raiseFeatureLevel(1)));
    assertThat(readFormatVersion()).isEqualTo(3);

    try (StateStore store = member.startTerm()) {
      assertThat(store.getInitialState().getFeatureLevel()).isOne();
      assertThat(readFormatVersion()).isEqualTo(3);
    }
  }

  private int readFormatVersion() throws IOException {
    MemberDatabase database = MemberDatabase.decodeImage(disk.readImage().orElseThrow());
    return Json.parse(database.tree.getNode(StateCodec.ROOT_PATH).getData(), StateHeader.class)
        .formatVersion();
  }

  /** Returns the state that the term started from. */
  private ClusterState commitInNewTerm(ClusterState state) throws Exception {
    try (StateStore store = member.startTerm()) {
      store.commitState(state, Routing.createRevision(store.getEpoch(), 1));
      return store.getInitialState();
    }
  }

  private long countSnapshots() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("zookeeper/version-2"))) {
      return files.filter(file -> file.getFileName().toString().startsWith("snapshot.")).count();
    }
  }

  private void startMember() throws IOException {
    Ensemble ensemble =
        Ensemble.create(
            List.of(new CoordinatorAddress("only", "127.0.0.1:" + ports.getFirstPort())), "only");
    member = new ZooKeeperMember(ensemble, disk, null, false);
    await().atMost(Duration.ofMinutes(1)).until(member::isLeader);
  }

  private static ClusterState createState(int buildCount, int partitionCount) {
    Random random = new Random(1);
    List<PlacementRecord> placements = new ArrayList<>();
    for (int build = 0; build < buildCount; build++) {
      List<PlacementRecord.Group> groups =
          IntStream.range(0, 6)
              .mapToObj(group ->
                  new PlacementRecord.Group(
                      "a", group, random.ints(partitionCount, 0, 1000).boxed().toList(), List.of()))
              .toList();
      List<Long> sizes = random.longs(partitionCount, 1, 1 << 30).boxed().toList();
      placements.add(new PlacementRecord("table", new BuildId(build), 1, sizes, groups));
    }
    return new ClusterState(List.of(), List.of(), placements);
  }
}
