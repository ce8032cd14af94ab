package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ClusterState;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests to the bucket that arrive late, or after those of another cluster. */
class LateBucketRequestTest {
  private static final String TABLE = "table";

  @Test
  void manifestIsWrittenAgainAfterALateDelete() throws IOException {
    assertManifestSurvivesLateDelete(/* hasNewLeader= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "Only the leader that sent the DELETE has a copy of the manifest",
      withExceptions = AssertionError.class)
  void newLeaderWritesTheManifestAgain() throws IOException {
    assertManifestSurvivesLateDelete(/* hasNewLeader= */ true);
  }

  private static void assertManifestSurvivesLateDelete(boolean hasNewLeader) throws IOException {
    List<String> delayedKeys = new ArrayList<>();
    InMemoryBlobStore store =
        new InMemoryBlobStore() {
          @Override
          public void delete(String key) throws IOException {
            if (key.endsWith(BucketLayout.MANIFEST_FILE_NAME) && delayedKeys.isEmpty()) {
              delayedKeys.add(key);
              throw new IOException("Request timed out");
            }
            super.delete(key);
          }
        };
    BuildId buildId = BucketLossTest.createVersion(store, 1).publication().build().buildId();
    BuildDescription build = new BuildChecker(store).checkBuild(TABLE, buildId);
    BuildRepository repository = new BuildRepository(store);
    try (RunningLoop term = new RunningLoop()) {
      BuildDeleter deleter = new BuildDeleter(term.loop, store);
      assertThatThrownBy(() -> deleter.deleteBuilds(TABLE, repository.listBuilds(TABLE), _ -> true))
          .hasMessageContaining("timed out");
      term.loop.runCommand(reconciler ->
          reconciler.publishBuilds(
              PublishRequest.create(TABLE, buildId).toDatasetRequest(), Map.of(TABLE, build)));
      store.delete(delayedKeys.getFirst());

      (hasNewLeader ? new BuildDeleter(term.loop, store) : deleter).deleteExpiredBuilds(_ -> true);
    }

    assertThat(repository.readManifest(TABLE, buildId)).isPresent();
  }

  @Test
  void onlyOneOfTwoNewClustersClaimsTheBucket() throws IOException {
    InMemoryBlobStore store =
        new InMemoryBlobStore() {
          private boolean hasOtherClusterStarted;

          @Override
          public boolean putIfAbsent(String key, byte[] content) throws IOException {
            if (!hasOtherClusterStarted) {
              hasOtherClusterStarted = true;
              new BucketWitness(this, "other").readRecordedState();
            }
            return super.putIfAbsent(key, content);
          }
        };

    assertThatThrownBy(new BucketWitness(store, "test")::readRecordedState)
        .hasMessageContaining("belongs to cluster 'other'");

    assertThat(new BucketWitness(store, "other").readRecordedState().tables()).isEmpty();
  }

  @Test
  void confirmationDuringAKnownOutageIsNotRetried() {
    try (RunningLoop term = new RunningLoop(ClusterState.EMPTY)) {
      TableRecorder recorder =
          new TableRecorder(term.loop, new BucketWitness(new InMemoryBlobStore(), "test"));
      term.loop.runCommand(reconciler -> {
        reconciler.setPolicy(TABLE, TablePolicy.DEFAULTS);
        reconciler.setBucketProblem("no read succeeded");
      });

      // The bucket may have returned since that probe.
      assertThatThrownBy(() -> recorder.confirmTable(TABLE, "Not recorded"))
          .extracting(error -> ((AdminException) error).getCode())
          .isEqualTo(AdminException.Code.UNAVAILABLE);

      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThatThrownBy(() -> recorder.confirmTable(TABLE, "Not recorded"))
                  .hasMessageContainingAll("Not recorded", "no read succeeded")
                  .extracting(error -> ((AdminException) error).getCode())
                  .isEqualTo(AdminException.Code.BLOB_STORE_ERROR));
    }
  }
}
