package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.PlacementRecord;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which unpublished builds a purge deletes if the bucket has lost the live build. */
class PurgeCutoffTest {
  private static final String TABLE = "table";

  private final InMemoryBlobStore store = new InMemoryBlobStore();
  private final BuildRepository repository = new BuildRepository(store);

  @Test
  void deletesOnlyBuildsThatAreOlderThanTheLostLiveBuild() throws IOException {
    writeBuild(1);
    Publication live = writeBuild(2);
    Publication newer = writeBuild(3);
    repository.deleteBuild(TABLE, live.build().buildId());
    repository.acceptRecordLoss(TABLE, live.version());

    purgeBucket(live);

    assertThat(repository.listBuilds(TABLE))
        .extracting(StoredBuild::buildId)
        .containsExactly(newer.build().buildId());
  }

  @Test
  void keepsBuildThatIsNewerThanThePublishOfALiveBuildWithoutCreationTime() throws IOException {
    Publication live = loseBuildAndCreationTime(writeBuild(1));
    Publication newer = writeBuild(2);

    assertThat(purgeBucket(live).keptBuildIds()).containsExactly(newer.build().buildId());
  }

  @Test
  void failsAndKeepsBuildThatMayBeNewerThanALiveBuildWithoutCreationTime() throws IOException {
    Publication original = writeBuild(1);
    BuildId unordered = writeBuild(2).build().buildId();
    Publication live = loseBuildAndCreationTime(original);

    assertThatThrownBy(() -> purgeBucket(live))
        .hasMessageContainingAll(unordered.toString(), "creation time");

    assertThat(repository.readManifest(TABLE, unordered)).isPresent();
  }

  @Test
  void deletesNewerPurgedBuildThatABackupHasReturned() throws IOException {
    Publication live = writeBuild(1);
    VersionRecord purged =
        new VersionRecord(
            writeBuild(2),
            VersionState.REMOVED,
            SwapOutcome.ROLLED_BACK,
            null,
            List.of(Flag.RECORDED, Flag.PURGED, Flag.BUILD_DELETED),
            0L,
            Map.of("a", 0L),
            0L,
            null);

    repository.acceptRecordLoss(TABLE, live.version());
    repository.acceptRecordLoss(TABLE, purged.publication().version());

    purgeBucket(live, purged);

    assertThat(repository.listBuilds(TABLE))
        .extracting(StoredBuild::buildId)
        .containsExactly(live.build().buildId());
  }

  /** Returns what a restore makes of a build that is published now, and then lost. */
  private Publication loseBuildAndCreationTime(Publication original) throws IOException {
    BuildId buildId = original.build().buildId();
    repository.deleteBuild(TABLE, buildId);
    repository.acceptRecordLoss(TABLE, original.version());
    long nowMillis = System.currentTimeMillis();
    await().until(() -> System.currentTimeMillis() > nowMillis);
    return original
        .withBuild(
            new BuildDescription(buildId, 0, 0, 0, 0, "", List.of(), List.of(1L)).toSummary())
        .copyToVersion(null, original.version(), VersionKind.RESTORE, "", nowMillis);
  }

  private PurgeResult purgeBucket(Publication live, VersionRecord... laterVersions) {
    try (RunningLoop term = new RunningLoop(createState(live, laterVersions))) {
      term.loop.checkRecordedVersions(List.of());
      BucketPurger purger =
          new BucketPurger(
              term.loop,
              store,
              new BucketWitness(store, "test"),
              new BuildDeleter(term.loop, store));
      return await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> purger.purgeBucket(TABLE), PurgeResult::isBucketPurged);
    }
  }

  /** Returns once a further build would have a later creation time. */
  private Publication writeBuild(long number) throws IOException {
    Publication publication = BucketLossTest.createVersion(store, number).publication();
    await().until(() -> System.currentTimeMillis() > publication.build().builtAtMillis());
    return publication;
  }

  private static ClusterState createState(Publication live, VersionRecord... laterVersions) {
    long nowMillis = System.currentTimeMillis();
    VersionRecord version =
        new VersionRecord(
            live,
            VersionState.ACTIVE,
            SwapOutcome.LIVE,
            null,
            List.of(Flag.RECORDED),
            nowMillis,
            Map.of("a", nowMillis),
            nowMillis,
            null);
    TableRecord table =
        new TableRecord(
            TABLE,
            live.version() + laterVersions.length,
            false,
            false,
            TablePolicy.DEFAULTS,
            Map.of("a", live.version()),
            Stream.concat(Stream.of(version), Stream.of(laterVersions)).toList());
    PlacementRecord placement =
        new PlacementRecord(
            TABLE, live.build().buildId(), Manifest.FORMAT_VERSION, List.of(4096L), List.of());
    return new ClusterState(List.of(), List.of(table), List.of(placement));
  }
}
