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
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.Publication;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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
    boolean hasDelayedDelete;

    @Override
    public void delete(String key) throws IOException {
      if (key.endsWith(BucketLayout.MANIFEST_FILE_NAME) && !hasDelayedDelete) {
        hasDelayedDelete = true;
        throw new IOException("Request timed out");
      }
      super.delete(key);
    }
  }

  /** Also refuses every write while {@link #isFull} is set. */
  private static final class FullBlobStore extends DelayingBlobStore {
    volatile boolean isFull;

    @Override
    public void put(String key, byte[] content) throws IOException {
      if (isFull) {
        throw new IOException("Bucket quota exceeded");
      }
      super.put(key, content);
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
        new BuildDeleter(secondTerm.loop, store).deleteExpiredBuilds(TABLE);

        assertThat(new BuildRepository(store).listBuilds(TABLE)).isEmpty();
        assertThat(secondTerm.loop.getCommittedState().control().buildDeletions()).isEmpty();
      }
    }
  }

  @Test
  void restoreKeepsAStartedDeletion() throws IOException {
    InMemoryBlobStore store = new DelayingBlobStore();
    try (RunningLoop firstTerm = new RunningLoop()) {
      BuildId buildId = interruptDeletion(firstTerm.loop, store);

      assertThat(publishAfterRestore(store, buildId).reason()).contains("is being deleted");
    }
  }

  @Test
  void releasedLeaderRefusesABuildWhoseDeletionHasStarted() throws IOException {
    InMemoryBlobStore store = new DelayingBlobStore();
    BuildId buildId = createBuild(store);
    String recordKey = "build-ids/" + buildId + ".json";
    byte[] binding = store.get(recordKey).orElseThrow();
    try (RunningLoop term = new RunningLoop()) {
      assertThatThrownBy(() -> deleteBuilds(new BuildDeleter(term.loop, store), store))
          .hasMessageContaining("timed out");
    }

    // Releases 0.2.0 and 0.3.0 accept a build only if its record has exactly these bytes.
    assertThat(store.get(recordKey).orElseThrow()).isNotEqualTo(binding);
  }

  @Test
  void unboundIdStaysRetiredAfterAnInterruptedDeletion() throws IOException {
    InMemoryBlobStore store = new DelayingBlobStore();
    BuildId buildId = createBuild(store);
    store.delete("build-ids/" + buildId + ".json");
    try (RunningLoop term = new RunningLoop()) {
      BuildDeleter deleter = new BuildDeleter(term.loop, store);
      assertThatThrownBy(() -> deleteBuilds(deleter, store)).hasMessageContaining("timed out");
      deleteBuilds(deleter, store);
    }

    assertThat(new BuildRepository(store).listBuilds(TABLE)).isEmpty();
    assertThat(new BuildRepository(store).isBound(buildId)).isTrue();
  }

  @Test
  void deposedLeaderSendsNoDeleteAfterItsRetirementWrite() throws IOException {
    AtomicReference<Runnable> putHook = new AtomicReference<>(() -> {});
    DelayingBlobStore store =
        new DelayingBlobStore() {
          @Override
          public void put(String key, byte[] content) throws IOException {
            putHook.get().run();
            super.put(key, content);
          }
        };
    createBuild(store);
    try (RunningLoop term = new RunningLoop()) {
      putHook.set(() ->
          term.commitHook =
              () -> {
                throw new IOException("A later term has started");
              });

      assertThatThrownBy(() -> deleteBuilds(new BuildDeleter(term.loop, store), store))
          .isInstanceOf(AdminException.class);
    }
    assertThat(store.hasDelayedDelete).isFalse();
  }

  @Test
  void lateRetirementDoesNotApplyToABuildOfALaterVersion() throws IOException {
    InMemoryBlobStore store = new InMemoryBlobStore();
    BuildId buildId = createBuild(store);
    BuildRepository repository = new BuildRepository(store);
    Manifest manifest = repository.readManifest(TABLE, buildId).orElseThrow();
    repository.retireBuildId(manifest, /* highestVersion= */ 0);
    assertThat(repository.isRetired(TABLE, buildId)).isTrue();

    Publication publication =
        BucketLossTest.createVersion(new InMemoryBlobStore(), 1).publication();
    new BucketWitness(store, "test")
        .writePublishRecord(new UnwrittenRecord(publication, Map.of(TABLE, buildId)), 1);

    assertThat(repository.matchesBinding(manifest)).isTrue();
    assertThat(publishAfterRestore(store, buildId).reason()).contains("waiting for servers");
  }

  @Test
  void fullStoreDoesNotStopADeletion() throws IOException {
    FullBlobStore store = new FullBlobStore();
    try (RunningLoop term = new RunningLoop()) {
      BuildDeleter deleter = new BuildDeleter(term.loop, store);
      interruptDeletionInFullStore(deleter, store);

      for (int attempt = 1; attempt < BuildDeleter.MAX_RETIREMENT_ATTEMPTS; attempt++) {
        assertThatThrownBy(() -> deleteBuilds(deleter, store)).hasMessageContaining("quota");
      }
      deleter.deleteExpiredBuilds(TABLE);
    }
    assertThat(new BuildRepository(store).listBuilds(TABLE)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A store that refuses writes cannot record the start of a deletion",
      withExceptions = AssertionError.class)
  void restoreKeepsADeletionThatStartedInAFullStore() throws IOException {
    FullBlobStore store = new FullBlobStore();
    try (RunningLoop term = new RunningLoop()) {
      BuildId buildId = interruptDeletionInFullStore(new BuildDeleter(term.loop, store), store);
      store.isFull = false;

      assertThat(publishAfterRestore(store, buildId).reason()).contains("is being deleted");
    }
  }

  private static BuildId interruptDeletionInFullStore(BuildDeleter deleter, FullBlobStore store)
      throws IOException {
    BuildId buildId = createBuild(store);
    store.isFull = true;
    for (int attempt = 1; attempt <= BuildDeleter.MAX_RETIREMENT_ATTEMPTS; attempt++) {
      assertThat(store.hasDelayedDelete).isFalse();
      assertThatThrownBy(() -> deleteBuilds(deleter, store)).isInstanceOf(IOException.class);
    }
    assertThat(store.hasDelayedDelete).isTrue();
    return buildId;
  }

  /** Asks a leader whose state has no record of a deletion. */
  private static PublishResult publishAfterRestore(InMemoryBlobStore store, BuildId buildId) {
    try (RunningLoop term = new RunningLoop()) {
      PublishService service =
          new PublishService(term.loop, store, new BuildDeleter(term.loop, store));
      DatasetPublishRequest request = PublishRequest.create(TABLE, buildId).toDatasetRequest();
      return await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> service.publishBuilds(request),
              polled -> !String.valueOf(polled.reason()).contains("checked"));
    }
  }

  private static BuildId createBuild(InMemoryBlobStore store) throws IOException {
    return BucketLossTest.createVersion(store, 1).publication().build().buildId();
  }

  private static void deleteBuilds(BuildDeleter deleter, InMemoryBlobStore store)
      throws IOException {
    deleter.deleteBuilds(TABLE, new BuildRepository(store).listBuilds(TABLE), _ -> true);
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
