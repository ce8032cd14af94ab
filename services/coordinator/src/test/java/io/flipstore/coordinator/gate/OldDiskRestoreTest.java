package io.flipstore.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.zookeeper.EmbeddedZooKeeper;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.FeatureLevelRecord;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.CoordinatorAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The start gate on a disk whose last leader started from an old state without the bucket. */
class OldDiskRestoreTest {
  private static final String CLUSTER_ID = "cluster";
  private static final long OLD_REVISION = Routing.createRevision(1, 5);

  @TempDir private Path dataDirectory;

  @Test
  void diskThatLacksASnapshotOfTheBucketCanBeRestored() throws Exception {
    StartGate gate = createGate(OLD_REVISION + 1);
    Thread waiter = startGate(gate);
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !waiter.isAlive() || gate.getWaitReason().contains("coordinator restore"));

      gate.restoreCluster(new RestoreRequest(/* isForced= */ true));

      assertThat(waiter.join(Duration.ofMinutes(1))).isTrue();
    } finally {
      waiter.interrupt();
    }
  }

  @Test
  void diskThatHasEverySnapshotPasses() throws Exception {
    Thread waiter = startGate(createGate(OLD_REVISION));
    try {
      assertThat(waiter.join(Duration.ofMinutes(1))).isTrue();
    } finally {
      waiter.interrupt();
    }
  }

  private static Thread startGate(StartGate gate) {
    return Thread.ofPlatform()
        .start(() -> {
          try {
            gate.waitUntilPassed();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private StartGate createGate(long snapshotRevision) throws IOException {
    BucketWitness bucket = new BucketWitness(new InMemoryBlobStore(), CLUSTER_ID);
    bucket.writeRestoredState(ClusterState.EMPTY, /* zxid= */ 1, snapshotRevision);
    ConsensusEngine engine = new EmbeddedZooKeeper(dataDirectory, CLUSTER_ID);
    ControlRecord control =
        new ControlRecord(
            List.of(),
            0,
            false,
            List.of(),
            List.of(),
            List.of(),
            OLD_REVISION,
            FeatureLevelRecord.INITIAL,
            Map.of());
    engine.installImage(
        engine.createImage(
            new ClusterState(List.of(), List.of(), List.of(), List.of(), control),
            1 + ConsensusEngine.EPOCH_SKIP));
    return new StartGate(
        Configuration.createEmpty().withOverrides(List.of("cluster_id=" + CLUSTER_ID)),
        Ensemble.create(List.of(new CoordinatorAddress("only", "127.0.0.1:7300")), "only"),
        engine,
        bucket,
        /* ignoresMissingWitnesses= */ false,
        /* initialFeatureLevel= */ 0);
  }
}
