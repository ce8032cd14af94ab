package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.restore.StateRestorer;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.Publication;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket becomes an empty mount point or an older backup during a leader's term. */
class OlderBucketTest {
  private static final String TABLE = "table";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicInteger markerCheckCount = new AtomicInteger();

  /** Its clock, as read from the cluster marker, is two hours ahead of its objects. */
  private final InMemoryBlobStore store =
      new InMemoryBlobStore() {
        @Override
        public Optional<BlobInfo> head(String key) throws IOException {
          if (key.startsWith("endpoints/")) {
            markerCheckCount.incrementAndGet();
          }
          return super.head(key)
              .map(info ->
                  new BlobInfo(
                      key, info.sizeBytes(), info.lastModified().plus(Duration.ofHours(2)), ""));
        }
      };

  @AutoClose private final RunningLoop term = new RunningLoop();
  private final BucketWitness witness = new BucketWitness(store, "test");
  private final BuildDeleter deleter = new BuildDeleter(term.loop, store);
  private final BucketCleaner cleaner = new BucketCleaner(term.loop, store, witness, deleter);
  private final TableRecorder recorder = new TableRecorder(term.loop, witness);

  @BeforeEach
  void markEndpoints() {
    await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(cleaner::checkState);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupAndPurgeChangeNothingDuringALoss(boolean isPurge) throws IOException {
    BuildId buildId = BucketLossTest.createVersion(store, 1).publication().build().buildId();
    deleteObjects(BucketLayout.getManifestKey(TABLE, buildId));
    deleteObjects("endpoints/");
    deleteObjects(BucketWitness.MARKER_KEY);
    List<BlobInfo> objects = store.list("");
    BucketPurger purger = new BucketPurger(term.loop, store, witness, deleter);

    assertThatThrownBy(
            () -> {
              if (isPurge) {
                await().atMost(TIMEOUT).until(() -> purger.purgeBucket(TABLE).isBucketPurged());
              } else {
                cleaner.deleteUnpublishedBuilds(Duration.ofDays(7));
              }
            })
        .hasMessageContaining("has lost its objects");

    assertThat(store.list("")).isEqualTo(objects);
  }

  @Test
  void noPublishRecordIsWrittenToAnEmptyMountPoint() throws IOException {
    Publication publication = BucketLossTest.createVersion(store, 1).publication();
    deleteObjects("");
    markerCheckCount.set(0);

    try (PublishRecordWriter writer = new PublishRecordWriter(term.loop, witness)) {
      writer.onCommit(
          1,
          List.of(new UnwrittenRecord(publication, Map.of(TABLE, publication.build().buildId()))));
      await().atMost(TIMEOUT).until(() -> markerCheckCount.get() > 0);
    }

    assertThat(store.list("")).isEmpty();
  }

  @Test
  void restoreRefusesABackupThatLacksARoutedPublish() throws IOException {
    Publication first = BucketLossTest.createVersion(store, 1).publication();
    witness.writePublishRecord(
        new UnwrittenRecord(first, Map.of(TABLE, first.build().buildId())), 1);
    Routing afterRollback = createRouting(3, first.build().buildId());
    Routing afterPublish = createRouting(2, new BuildId(2));
    List<TableWitness> tables = witness.readTables(afterPublish, _ -> {});

    witness.checkBeforeRestore(1, afterRollback, tables);
    assertThatThrownBy(() -> witness.checkBeforeRestore(1, afterPublish, tables))
        .hasMessageContaining("accept-bucket-loss table 2'");

    new BuildRepository(store).acceptRecordLoss(TABLE, 2);
    witness.checkBeforeRestore(1, afterPublish, tables);
    List<String> warnings = new ArrayList<>();
    StateRestorer.restoreState(afterPublish, tables, null, 0, warnings::add);
    assertThat(warnings).anyMatch(text -> text.contains("Repeat every purge"));
  }

  private static Routing createRouting(long number, BuildId buildId) {
    VersionRouting version =
        new VersionRouting(number, buildId, 0, VersionPhase.ACTIVATED, List.of(List.of()));
    TableRouting table = new TableRouting(TABLE, Map.of("a", number), List.of(version));
    return new Routing("test", 1, Map.of(), Map.of(), Map.of(TABLE, table));
  }

  @Test
  void restoreRefusesAMountPointThatANewClusterHasMarked() throws IOException {
    Routing routing =
        new Routing(
            "test",
            1,
            Map.of(),
            Map.of(),
            Map.of(TABLE, new TableRouting(TABLE, Map.of("a", 3L), List.of())));
    List<TableWitness> tables = witness.readTables(routing, _ -> {});

    assertThatThrownBy(() -> witness.checkBeforeRestore(1, routing, tables))
        .hasMessageContaining("accept-bucket-loss table 3'");

    new BuildRepository(store).acceptRecordLoss(TABLE, 3);
    assertThatCode(() -> witness.checkBeforeRestore(1, routing, tables)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSnapshotIsWrittenAgain(boolean isCommandRepeated) throws IOException {
    term.loop.runCommand(reconciler -> {
      reconciler.setPolicy(TABLE, TablePolicy.DEFAULTS);
      reconciler.setFrozen(TABLE, true);
    });
    confirmTable();
    deleteObjects(BucketLayout.getVersionsPrefix(TABLE));

    if (!isCommandRepeated) {
      Thread.startVirtualThread(recorder::runUntilTermEnds);
    }

    await()
        .atMost(TIMEOUT)
        .until(() -> {
          if (isCommandRepeated) {
            confirmTable();
          }
          return witness.settings.readTable(TABLE, _ -> {}).settings().isFrozen();
        });
  }

  private void confirmTable() {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> recorder.confirmTable(TABLE, "Not recorded"));
  }

  private void deleteObjects(String prefix) throws IOException {
    for (BlobInfo object : store.list(prefix)) {
      store.delete(object.key());
    }
  }
}
