package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The state has versions 1 and 2, and the bucket only the publish record of version 1. */
class BucketLossTest {
  private static final String TABLE = "table";
  private static final String ADVICE = "flipstore coordinator accept-bucket-loss table 2";

  private final InMemoryBlobStore store = new InMemoryBlobStore();
  private final BucketWitness witness = new BucketWitness(store, "test");
  @AutoClose private RunningLoop running;
  private LeaderLoop loop;
  private BuildDeleter deleter;

  @BeforeEach
  void startTerm() throws IOException {
    List<VersionRecord> versions = List.of(createVersion(store, 1), createVersion(store, 2));
    TableRecord table =
        new TableRecord(TABLE, 2, false, false, TablePolicy.DEFAULTS, Map.of(), versions);
    store.put(BucketLayout.getPublishRecordKey(TABLE, 1), new byte[1]);
    running = new RunningLoop(new ClusterState(List.of(), List.of(table), List.of()));
    loop = running.loop;
    loop.checkRecordedVersions(List.of());
    deleter = new BuildDeleter(loop, store);
  }

  @Test
  void purgeFailsUntilTheBucketReturns() throws IOException {
    BucketPurger purger = new BucketPurger(loop, store, witness, deleter);
    Callable<Boolean> isPurged = () -> purger.purgeBucket("other").isBucketPurged();
    assertThatThrownBy(() -> waitUntil(isPurged)).hasMessageContaining(ADVICE);

    store.put(BucketLayout.getPublishRecordKey(TABLE, 2), new byte[1]);

    waitUntil(isPurged);
  }

  @Test
  void expiredBuildsAreNotMarkedAsDeleted() {
    assertThatThrownBy(() -> deleter.deleteExpiredBuilds(TABLE)).hasMessageContaining(ADVICE);

    assertThat(loop.callReconciler(Reconciler::getExpiredBuilds).get(TABLE)).hasSize(2);
  }

  @Test
  void publishFailsUntilTheLossIsAccepted() throws IOException {
    PublishService service = new PublishService(loop, store, deleter);
    var request = PublishRequest.create(TABLE, writeBuild(store, 3)).toDatasetRequest();
    Callable<Boolean> isDecided =
        () -> {
          PublishResult result = service.publishBuilds(request);
          return !String.valueOf(result.reason()).contains("checked");
        };
    assertThatThrownBy(() -> waitUntil(isDecided)).hasMessageContaining(ADVICE);

    new BuildRepository(store).acceptRecordLoss(TABLE, 2);

    waitUntil(isDecided);
  }

  @Test
  void snapshotIsNotConfirmed() {
    TableRecorder recorder = new TableRecorder(loop, witness);

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThatThrownBy(() -> recorder.confirmTable(TABLE, "Not recorded"))
                .hasMessageContaining(ADVICE));
  }

  /** Two snapshots on an empty mount point would make the leader delete all intact ones. */
  @Test
  void noSnapshotIsWrittenDuringTheLoss() throws IOException {
    TableRecorder recorder = new TableRecorder(loop, witness);

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          assertThatThrownBy(() -> recorder.confirmTable(TABLE, "Not recorded"))
              .hasMessageContaining(ADVICE);
          assertThatThrownBy(() -> recorder.confirmServers("Not recorded"))
              .hasMessageContaining(ADVICE);
        });

    assertThat(store.list(BucketLayout.getSnapshotsPrefix(TABLE))).isEmpty();
    assertThat(store.list(BucketLayout.SERVERS_PREFIX)).isEmpty();
  }

  @Test
  void statusReportsTheLoss() {
    Thread.startVirtualThread(new BucketProbe(loop, store)::runUntilTermEnds);

    waitUntil(() ->
        String.valueOf(loop.callReconciler(Reconciler::getStatus).bucketProblem())
            .contains(ADVICE));
  }

  @Test
  void lossOfAnExistingRecordCannotBeAccepted() {
    assertThatThrownBy(() -> new BuildRepository(store).acceptRecordLoss(TABLE, 1))
        .hasMessageContaining("is not lost");
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }

  static VersionRecord createVersion(InMemoryBlobStore store, long number) throws IOException {
    var build = new BuildChecker(store).checkBuild(TABLE, writeBuild(store, number)).toSummary();
    return new VersionRecord(
        new Publication(
            TABLE,
            number,
            build,
            VersionKind.PUBLISH,
            "",
            false,
            null,
            0,
            null,
            false,
            null,
            null,
            false),
        VersionState.REMOVED,
        SwapOutcome.ROLLED_BACK,
        null,
        List.of(VersionRecord.Flag.RECORDED),
        number,
        Map.of(),
        number,
        null);
  }

  private static BuildId writeBuild(InMemoryBlobStore store, long id) throws IOException {
    BuildId buildId = new BuildId(id);
    byte[] content = new byte[4096];
    store.put(BucketLayout.getPartitionKey(TABLE, buildId, 0), content);
    var partition = new PartitionInfo(content.length, 1, 1, 0, Sha256.hashBytes(content), 0L, 0);
    new BuildRepository(store)
        .writeManifest(
            new Manifest(
                Manifest.FORMAT_VERSION,
                TABLE,
                buildId,
                0,
                Instant.now(),
                "key",
                List.of("value"),
                List.of(partition)));
    return buildId;
  }
}
