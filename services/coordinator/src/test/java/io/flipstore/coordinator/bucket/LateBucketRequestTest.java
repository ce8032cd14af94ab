package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.StageRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.BuildDeletion;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.FleetRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests to the bucket that arrive late, or after those of another cluster. */
class LateBucketRequestTest {
  private static final String TABLE = "table";

  /** Fails the first DELETE of a manifest, which can still arrive later. */
  private static class DelayingBlobStore extends InMemoryBlobStore {
    private boolean hasDelayedDelete;

    @Override
    public void delete(String key) throws IOException {
      if (key.endsWith(BucketLayout.MANIFEST_FILE_NAME) && !hasDelayedDelete) {
        hasDelayedDelete = true;
        throw new IOException("Request timed out");
      }
      super.delete(key);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buildWhoseDeleteMayArriveCannotBePublished(boolean hasNewLeader) throws IOException {
    InMemoryBlobStore store = new DelayingBlobStore();
    try (RunningLoop firstTerm = new RunningLoop()) {
      BuildId buildId = interruptDeletion(firstTerm.loop, store);

      try (RunningLoop secondTerm = startNextTerm(firstTerm)) {
        LeaderLoop loop = hasNewLeader ? secondTerm.loop : firstTerm.loop;
        PublishService service = new PublishService(loop, store, new BuildDeleter(loop, store));
        DatasetPublishRequest request = PublishRequest.create(TABLE, buildId).toDatasetRequest();
        List<Callable<PublishResult>> commands =
            List.of(
                () -> service.publishBuilds(request),
                () -> service.stageBuild(new StageRequest(TABLE, buildId, false)));

        for (Callable<PublishResult> command : commands) {
          PublishResult result =
              await()
                  .atMost(Duration.ofMinutes(1))
                  .until(command, polled -> !polled.reason().contains("checked"));
          assertThat(result.state()).isEqualTo(PublishResult.State.REJECTED);
          assertThat(result.reason()).contains("is being deleted");
        }
      }
    }
  }

  @Test
  void buildWhoseDeletionStartsDuringItsCheckCannotBePublished() throws IOException {
    AtomicReference<Runnable> manifestReadHook = new AtomicReference<>(() -> {});
    InMemoryBlobStore store =
        new DelayingBlobStore() {
          @Override
          public Optional<byte[]> get(String key, int maxBytes) throws IOException {
            if (key.endsWith(BucketLayout.MANIFEST_FILE_NAME)) {
              manifestReadHook.getAndSet(() -> {}).run();
            }
            return super.get(key, maxBytes);
          }
        };
    BuildId buildId = BucketLossTest.createVersion(store, 1).publication().build().buildId();
    List<StoredBuild> builds = new BuildRepository(store).listBuilds(TABLE);
    try (RunningLoop term = new RunningLoop()) {
      term.loop.checkRecordedVersions(List.of());
      BuildDeleter deleter = new BuildDeleter(term.loop, store);
      PublishService service = new PublishService(term.loop, store, deleter);
      DatasetPublishRequest request = PublishRequest.create(TABLE, buildId).toDatasetRequest();
      manifestReadHook.set(() ->
          assertThatThrownBy(() -> deleter.deleteBuilds(TABLE, builds, _ -> true))
              .hasMessageContaining("timed out"));

      PublishResult result =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () -> service.publishBuilds(request),
                  polled -> !String.valueOf(polled.reason()).contains("checked"));

      assertThat(result.reason()).contains("is being deleted");
    }
  }

  @Test
  void newLeaderFinishesAnInterruptedDeletion() throws IOException {
    InMemoryBlobStore store = new DelayingBlobStore();
    try (RunningLoop firstTerm = new RunningLoop()) {
      interruptDeletion(firstTerm.loop, store);

      try (RunningLoop secondTerm = startNextTerm(firstTerm)) {
        new BuildDeleter(secondTerm.loop, store).deleteExpiredBuilds(_ -> true);

        assertThat(new BuildRepository(store).listBuilds(TABLE)).isEmpty();
        assertThat(secondTerm.loop.getCommittedState().control().buildDeletions()).isEmpty();
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only the coordinators' state of this release records a started deletion",
      withExceptions = AssertionError.class)
  void restoreKeepsAStartedDeletion() throws IOException {
    InMemoryBlobStore store = new DelayingBlobStore();
    try (RunningLoop firstTerm = new RunningLoop()) {
      BuildId buildId = interruptDeletion(firstTerm.loop, store);
      ControlRecord control =
          FleetRecord.fromState(firstTerm.loop.getCommittedState()).toControlRecord();

      assertThat(control.buildDeletions()).contains(new BuildDeletion(TABLE, buildId));
    }
  }

  private static BuildId interruptDeletion(LeaderLoop loop, InMemoryBlobStore store)
      throws IOException {
    BuildId buildId = BucketLossTest.createVersion(store, 1).publication().build().buildId();
    List<StoredBuild> builds = new BuildRepository(store).listBuilds(TABLE);
    assertThatThrownBy(() -> new BuildDeleter(loop, store).deleteBuilds(TABLE, builds, _ -> true))
        .hasMessageContaining("timed out");
    return buildId;
  }

  private static RunningLoop startNextTerm(RunningLoop previous) {
    RunningLoop term = new RunningLoop(previous.loop.getCommittedState());
    term.loop.checkRecordedVersions(List.of());
    return term;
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
