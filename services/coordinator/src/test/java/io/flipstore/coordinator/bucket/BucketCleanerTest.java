package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobAccessDeniedException;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobVersion;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.BuildSummary;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BucketCleanerTest {
  private static final String TABLE = "table";
  private static final Duration RETENTION = Duration.ofDays(7);

  /** A store whose clock, as read from the cluster marker, is ahead by {@link #elapsedTime}. */
  private static final class AgingBlobStore extends InMemoryBlobStore {
    Duration elapsedTime = Duration.ZERO;
    Runnable afterDelete = () -> {};
    final List<BlobVersion> noncurrentVersions = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> checksumReply = CompletableFuture.completedFuture(null);
    boolean hasVersioning;
    volatile boolean failsMarkerReads;
    volatile boolean hasFailedMarkerRead;
    boolean permitsVersionRequests = true;

    @Override
    public List<BlobInfo> list(String keyPrefix) throws IOException {
      if (keyPrefix.startsWith("tables/forbidden/")) {
        throw new IOException("Status 403");
      }
      return super.list(keyPrefix);
    }

    @Override
    public Optional<Sha256> getStoredSha256(String key) throws IOException {
      checksumReply.join();
      return super.getStoredSha256(key);
    }

    @Override
    public Optional<String> findRetriedError() {
      return Optional.of("status 503").filter(_ -> !checksumReply.isDone());
    }

    @Override
    public List<BlobVersion> listNoncurrentVersions(String keyPrefix) throws IOException {
      if (!permitsVersionRequests) {
        throw new BlobAccessDeniedException("Status 403", new IOException());
      }
      return noncurrentVersions.stream()
          .filter(version -> version.key().startsWith(keyPrefix))
          .toList();
    }

    @Override
    public void deleteVersions(List<BlobVersion> versions) {
      for (BlobVersion version : versions) {
        assertThat(
                version.isDeleteMarker()
                    && noncurrentVersions.contains(new BlobVersion(version.key(), "1", false)))
            .as("restores the object")
            .isFalse();
      }
      noncurrentVersions.removeAll(versions);
    }

    @Override
    public Optional<BlobInfo> head(String key) throws IOException {
      if (failsMarkerReads && key.equals(BucketWitness.MARKER_KEY)) {
        hasFailedMarkerRead = true;
        throw new IOException("Status 500");
      }
      return super.head(key)
          .map(info ->
              new BlobInfo(key, info.sizeBytes(), info.lastModified().plus(elapsedTime), ""));
    }

    @Override
    public void delete(String key) throws IOException {
      if (hasVersioning && get(key).isPresent()) {
        noncurrentVersions.addAll(
            List.of(new BlobVersion(key, "2", true), new BlobVersion(key, "1", false)));
      }
      super.delete(key);
      afterDelete.run();
    }
  }

  @AutoClose private final RunningLoop running = new RunningLoop();
  private final AgingBlobStore store = new AgingBlobStore();
  private final BucketWitness witness = new BucketWitness(store, "test");
  private final BuildDeleter deleter = new BuildDeleter(running.loop, store);
  private final BucketCleaner cleaner = new BucketCleaner(running.loop, store, witness, deleter);
  private final BucketPurger purger = new BucketPurger(running.loop, store, witness, deleter);

  @Test
  void keepsRunningBuildAndDeletesAbandonedOne() throws IOException {
    BuildId unfinished = new BuildId(1);
    store.put(BucketLayout.getPartitionKey(TABLE, unfinished, 0), new byte[1]);
    store.put(BucketLayout.getMarkerKey(TABLE, unfinished), new byte[1]);

    assertThat(cleanAfter(Duration.ofMinutes(30))).containsExactly(unfinished);
    store.elapsedTime = Duration.ofSeconds(30);
    PurgeResult purge =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> purger.purgeBucket(TABLE), result -> !result.unfinishedBuildIds().isEmpty());
    assertThat(purge.isBucketPurged()).isFalse();
    assertThat(purge.unfinishedBuildIds()).containsExactly(unfinished);
    assertThat(listBuilds()).containsExactly(unfinished);
    assertThat(cleanAfter(Duration.ofHours(2))).isEmpty();
  }

  @Test
  void waitingPublishNamesTheErrorOfTheBucket() throws IOException {
    PublishService service = new PublishService(running.loop, store, deleter);
    PublishRequest request = PublishRequest.create(TABLE, writeBuild(1));
    store.checksumReply = new CompletableFuture<>();

    assertThat(service.publishBuilds(request.toDatasetRequest()).state())
        .isEqualTo(PublishResult.State.WAITING);

    assertThat(service.getUncheckedPublishes().getFirst().reason())
        .contains("retried after status 503");
    store.checksumReply.complete(null);
  }

  @Test
  void purgeDeletesInterruptedBuildLongBeforeCleanupDoes() throws IOException {
    store.put(BucketLayout.getPartitionKey(TABLE, new BuildId(1), 0), new byte[1]);
    store.put(BucketLayout.getMarkerKey(TABLE, new BuildId(1)), new byte[1]);
    store.elapsedTime = Duration.ofMinutes(2);

    await().atMost(Duration.ofMinutes(1)).until(() -> purger.purgeBucket(TABLE).isBucketPurged());

    assertThat(listBuilds()).isEmpty();
  }

  @Test
  void restartedPurgeDoesNotShareTheResultOfAnEarlierRun() throws IOException {
    writeBuild(1);
    CompletableFuture<Void> deletionStart = new CompletableFuture<>();
    CompletableFuture<Void> deletionEnd = new CompletableFuture<>();
    store.afterDelete =
        () -> {
          deletionStart.complete(null);
          deletionEnd.join();
        };
    purger.purgeBucket(TABLE);
    deletionStart.join();
    writeBuild(2);

    purger.restartPurge(TABLE);
    deletionEnd.complete(null);

    await().atMost(Duration.ofMinutes(1)).until(() -> purger.purgeBucket(TABLE).isBucketPurged());
    assertThat(listBuilds()).isEmpty();
  }

  @Test
  void purgeDoesNotWaitForTheDeletionOfAnotherTable() throws IOException {
    writeBuild(1);
    String otherKey = BucketLayout.getPartitionKey("other", new BuildId(2), 0);
    store.put(otherKey, new byte[1]);
    CompletableFuture<Void> deletionStart = new CompletableFuture<>();
    CompletableFuture<Void> deletionEnd = new CompletableFuture<>();
    store.afterDelete =
        () -> {
          if (deletionStart.complete(null)) {
            deletionEnd.join();
          }
        };
    store.elapsedTime = Duration.ofHours(2);
    purger.purgeBucket(TABLE);
    deletionStart.join();

    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> purger.purgeBucket("other").isBucketPurged());
      assertThat(store.head(otherKey)).isEmpty();
    } finally {
      deletionEnd.complete(null);
    }
  }

  @Test
  void purgeDeletesNoncurrentVersionsOrFails() throws IOException {
    store.permitsVersionRequests = false;
    store.hasVersioning = true;
    writeBuild(1);
    assertThatThrownBy(() ->
            await()
                .atMost(Duration.ofMinutes(1))
                .until(() -> purger.purgeBucket(TABLE).isBucketPurged()))
        .hasMessageContaining("Noncurrent versions may remain");
    assertThat(store.noncurrentVersions).isNotEmpty();

    store.permitsVersionRequests = true;
    await().atMost(Duration.ofMinutes(1)).until(() -> purger.purgeBucket(TABLE).isBucketPurged());
    assertThat(store.noncurrentVersions).isEmpty();
  }

  @Test
  void unreadableTableAndForeignDirectoryDoNotStopTheScan() throws IOException {
    store.put("tables/forbidden/builds/x", new byte[1]);
    store.put("tables/not a table/x", new byte[1]);
    writeBuild(1);

    assertThatThrownBy(() -> cleanAfter(RETENTION.plusHours(1))).hasMessage("Status 403");

    assertThat(listBuilds()).isEmpty();
  }

  @Test
  void deletesExpiredPublishedBuildWhileEveryScanFails() throws IOException {
    ClusterState state = createStateWithExpiredVersion(writeBuild(1));
    BuildId unpublished = writeBuild(2);
    store.elapsedTime = RETENTION.plusHours(1);
    store.failsMarkerReads = true;

    try (RunningLoop term = new RunningLoop(state)) {
      BucketCleaner termCleaner =
          new BucketCleaner(term.loop, store, witness, new BuildDeleter(term.loop, store));
      // With a scanInterval of zero, every pass starts with a scan.
      Thread.startVirtualThread(() -> termCleaner.runUntilTermEnds(Duration.ZERO, RETENTION));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(listBuilds()).containsExactly(unpublished));
      assertThat(store.hasFailedMarkerRead).isTrue();
    }
  }

  @Test
  void failedScanIsReportedUntilOneSucceeds() throws IOException {
    store.failsMarkerReads = true;

    try (RunningLoop term = new RunningLoop(createStateWithExpiredVersion(writeBuild(1)))) {
      BucketCleaner termCleaner =
          new BucketCleaner(term.loop, store, witness, new BuildDeleter(term.loop, store));
      Thread.startVirtualThread(() -> termCleaner.runUntilTermEnds(Duration.ZERO, RETENTION));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(() -> assertThat(termCleaner.findProblem()).contains("Status 500"));
      store.failsMarkerReads = false;
      await().atMost(Duration.ofMinutes(1)).until(() -> termCleaner.findProblem().isEmpty());
    }
  }

  @Test
  void deletesPurgedBuildThatABackupHasReturned() throws IOException {
    try (RunningLoop term = new RunningLoop(createStateWithExpiredVersion(writeBuild(1)))) {
      BuildDeleter termDeleter = new BuildDeleter(term.loop, store);
      term.loop.runCommand(reconciler -> reconciler.purgeTable(TABLE, /* isForced= */ true));
      termDeleter.deleteExpiredBuilds(TABLE);
      writeBuild(1);

      new BucketCleaner(term.loop, store, witness, termDeleter).deleteUnpublishedBuilds(RETENTION);
    }

    assertThat(listBuilds()).isEmpty();
  }

  @Test
  void purgeDeletesNothingUntilTheStateIsComparedWithTheBucket() throws IOException {
    BuildId buildId = writeBuild(1);

    try (RunningLoop term = new RunningLoop(ClusterState.EMPTY)) {
      BucketPurger termPurger =
          new BucketPurger(term.loop, store, witness, new BuildDeleter(term.loop, store));
      assertThatThrownBy(() -> termPurger.purgeBucket(TABLE))
          .hasMessageContaining("not yet compared");
    }
    assertThat(listBuilds()).containsExactly(buildId);
  }

  @Test
  void keepsUnpublishedBuildForTheRetentionPeriod() throws IOException {
    BuildId buildId = writeBuild(1);

    assertThat(cleanAfter(RETENTION.minusHours(1))).containsExactly(buildId);
    assertThat(cleanAfter(RETENTION.plusHours(1))).isEmpty();
  }

  @Test
  void limitsTheNumberOfUnpublishedBuildsAfterOneDay() throws IOException {
    for (int id = 1; id <= 8; id++) {
      writeBuild(id);
    }

    assertThat(cleanAfter(Duration.ofHours(23))).hasSize(8);
    assertThat(cleanAfter(Duration.ofHours(25))).hasSize(TablePolicy.DEFAULTS.retainedBuildCount());
  }

  @Test
  void keepsOldBuildWhosePublishIsWaiting() throws IOException {
    BuildId waiting = writeBuild(1);
    writeBuild(2);
    assertThat(publishBuild(waiting).reason()).contains("waiting for servers");

    assertThat(cleanAfter(RETENTION.plusHours(1))).containsExactly(waiting);
  }

  @Test
  void idOfUnfinishedBuildCanBeUsedAgain() throws IOException {
    store.put(BucketLayout.getPartitionKey(TABLE, new BuildId(1), 0), new byte[1]);
    assertThat(cleanAfter(RETENTION.plusHours(1))).isEmpty();

    assertThat(publishBuild(writeBuild(1)).reason()).contains("waiting for servers");
  }

  @Test
  void idOfDeletedBuildThatWasNeverPublishedIsNotUsedAgain() throws IOException {
    BuildRepository repository = new BuildRepository(store);
    BuildId buildId = writeBuild(repository.deriveBuildId(TABLE, "key").value());
    assertThat(cleanAfter(RETENTION.plusHours(1))).isEmpty();

    assertThat(repository.deriveBuildId(TABLE, "key")).isNotEqualTo(buildId);
    assertThat(publishBuild(writeBuild(buildId.value())).state())
        .isEqualTo(PublishResult.State.REJECTED);
  }

  @Test
  void refusalOfACopiedBuildAdvisesANewBuild() throws IOException {
    assertThat(publishBuild(deleteAndCopyBackBuild()).reason())
        .contains("was deleted", "build the table again with a new build id");
  }

  @Test
  @ExpectedToFail(
      value = "The id of a deleted build stays retired, because a DELETE can arrive at any time",
      withExceptions = AssertionError.class)
  void deletedBuildThatIsCopiedBackCanBePublished() throws IOException {
    assertThat(publishBuild(deleteAndCopyBackBuild()).reason()).contains("waiting for servers");
  }

  private BuildId deleteAndCopyBackBuild() throws IOException {
    BuildId buildId = writeBuild(1);
    String partitionKey = BucketLayout.getPartitionKey(TABLE, buildId, 0);
    String manifestKey = BucketLayout.getManifestKey(TABLE, buildId);
    byte[] partition = store.get(partitionKey).orElseThrow();
    byte[] manifest = store.get(manifestKey).orElseThrow();
    assertThat(cleanAfter(RETENTION.plusHours(1))).isEmpty();

    store.put(partitionKey, partition);
    store.put(manifestKey, manifest);
    return buildId;
  }

  @Test
  void deposedLeaderLeavesTheBuildComplete() throws IOException {
    BuildId buildId = writeBuild(1);
    store.afterDelete =
        () ->
            running.commitHook =
                () -> {
                  throw new IOException("A later term has started");
                };

    assertThatThrownBy(() -> cleanAfter(RETENTION.plusHours(1))).isInstanceOf(AdminException.class);

    assertThat(new BuildChecker(store).checkBuild(TABLE, buildId).partitionBytes()).hasSize(1);
  }

  @Test
  void deletesNothingInBucketOfAnotherCluster() throws IOException {
    BuildId buildId = writeBuild(1);
    new BucketWitness(store, "other").writeMarker(1);

    assertThatThrownBy(() -> cleanAfter(RETENTION.plusHours(1)))
        .hasMessageContaining("belongs to cluster 'other'");
    assertThat(listBuilds()).containsExactly(buildId);
  }

  private ClusterState createStateWithExpiredVersion(BuildId buildId) throws IOException {
    BuildSummary build = new BuildChecker(store).checkBuild(TABLE, buildId).toSummary();
    new BuildRepository(store).acceptRecordLoss(TABLE, 1); // The test writes no publish record.
    Publication publication =
        new Publication(
            TABLE,
            1,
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
            false);
    VersionRecord version =
        new VersionRecord(
            publication,
            VersionState.REMOVED,
            SwapOutcome.ROLLED_BACK,
            null,
            List.of(VersionRecord.Flag.RECORDED),
            0L,
            Map.of(),
            0L,
            null);
    TableRecord table =
        new TableRecord(TABLE, 1, false, false, TablePolicy.DEFAULTS, Map.of(), List.of(version));
    return new ClusterState(List.of(), List.of(table), List.of());
  }

  private PublishResult publishBuild(BuildId buildId) {
    PublishService service = new PublishService(running.loop, store, deleter);
    PublishRequest request = PublishRequest.create(TABLE, buildId);
    return await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> service.publishBuilds(request.toDatasetRequest()),
            result -> !result.reason().contains("checked"));
  }

  private List<BuildId> cleanAfter(Duration elapsedTime) throws IOException {
    store.elapsedTime = elapsedTime;
    cleaner.deleteUnpublishedBuilds(RETENTION);
    return listBuilds();
  }

  private List<BuildId> listBuilds() throws IOException {
    return new BuildRepository(store).listBuilds(TABLE).stream().map(StoredBuild::buildId).toList();
  }

  private BuildId writeBuild(long id) throws IOException {
    BuildId buildId = new BuildId(id);
    store.put(BucketLayout.getPartitionKey(TABLE, buildId, 0), new byte[4096]);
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
                List.of(
                    new PartitionInfo(4096, 1, 1, 0, Sha256.hashBytes(new byte[4096]), 0L, 0))));
    return buildId;
  }
}
