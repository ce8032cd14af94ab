package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.coordinator.bucket.SnapshotStore.CommitId;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.TableSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;

class TableRecorderTest {
  private static final String TABLE = "table";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final class FailingBlobStore extends InMemoryBlobStore {
    volatile boolean isDown;

    @Override
    public void put(String key, byte[] content) throws IOException {
      if (isDown) {
        throw new IOException("Status 503");
      }
      super.put(key, content);
    }
  }

  private final FailingBlobStore store = new FailingBlobStore();
  private final BucketWitness witness = new BucketWitness(store, "test");
  private final List<String> errors = new ArrayList<>();

  @Test
  void lateWritesOfAFormerLeaderReplaceNoFreeze() throws IOException {
    witness.settings.writeTable(new CommitId(1, 1), createTable(false, TablePolicy.DEFAULTS));
    TablePolicy policy = new TablePolicy(0.9, 0, 200, 1, 0, false, 2, 1_000);
    witness.settings.writeTable(new CommitId(2, 2), createTable(false, policy));
    Map<String, byte[]> lateWrites = new HashMap<>();
    for (BlobInfo object : store.list("")) {
      lateWrites.put(object.key(), store.get(object.key()).orElseThrow());
    }
    witness.settings.writeTable(new CommitId(3, 3), createTable(true, policy));

    for (var write : lateWrites.entrySet()) {
      store.put(write.getKey(), write.getValue());
    }

    assertThat(readSettings().isFrozen()).isTrue();
    assertThat(witness.readHighestZxid()).isEqualTo(3);
  }

  @Test
  void laterSettingsOfAnEarlierReleaseApply() throws IOException {
    witness.settings.writeTable(new CommitId(1, 1), createTable(false, TablePolicy.DEFAULTS));

    witness.settings.writeSettings(
        TABLE, TableSettings.fromRecord(createTable(true, TablePolicy.DEFAULTS)), 2);

    assertThat(readSettings().isFrozen()).isTrue();
    assertThat(witness.readHighestZxid()).isEqualTo(2);
  }

  @Test
  void damagedSnapshotIsNamedAndOldSnapshotsAreDeleted() throws IOException {
    for (int zxid = 8; zxid <= 11; zxid++) {
      witness.settings.writeTable(
          new CommitId(zxid, 1), createTable(zxid == 11, TablePolicy.DEFAULTS));
    }
    String prefix = BucketLayout.getSnapshotsPrefix(TABLE);
    store.put(prefix + "11-1.json", new byte[] {'{'});

    assertThat(readSettings().isFrozen()).isTrue();
    assertThat(errors).singleElement().asString().contains(prefix + "11-1.json");
    assertThat(store.list(prefix))
        .extracting(BlobInfo::key)
        .containsExactly(prefix + "10-1.json", prefix + "11-1.json");
  }

  @Test
  void changeIsConfirmedOnlyOnceTheBucketHasIt() throws IOException {
    try (RunningLoop term =
        new RunningLoop(createState(createTable(false, TablePolicy.DEFAULTS)))) {
      term.loop.checkRecordedVersions(List.of());
      TableRecorder recorder = new TableRecorder(term.loop, witness);
      store.isDown = true;
      term.loop.runCommand(reconciler -> reconciler.setFrozen(TABLE, true));

      assertThatThrownBy(() -> recorder.confirmTable(TABLE, "Not recorded"))
          .isInstanceOf(AdminException.class);
      assertThatThrownBy(() -> recorder.confirmServers("Not recorded"))
          .isInstanceOf(AdminException.class);

      store.isDown = false;
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> recorder.confirmTable(TABLE, "Not recorded"));
      assertThat(readSettings().isFrozen()).isTrue();
    }
  }

  @Test
  void repeatedConfirmationOfASequenceIgnoresLaterChanges() {
    try (RunningLoop term =
        new RunningLoop(createState(createTable(false, TablePolicy.DEFAULTS)))) {
      term.loop.checkRecordedVersions(List.of());
      TableRecorder recorder = new TableRecorder(term.loop, witness);
      ThrowingRunnable confirmation = () -> recorder.confirmSequence(TABLE, 1, "No list");
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(confirmation);
      store.isDown = true;
      term.loop.runCommand(reconciler -> reconciler.setFrozen(TABLE, true));

      recorder.confirmSequence(TABLE, 1, "No list");
      assertThatThrownBy(() -> recorder.confirmSequence(TABLE, 1, "Another fact"))
          .hasMessageStartingWith("Another fact");
      assertThatThrownBy(() -> recorder.confirmSequence(TABLE, 2, "No list"))
          .hasMessageStartingWith("No list");
    }
  }

  @Test
  void commandWithoutAnEffectNeedsNoWriteAndTheNextSnapshotHasItsId() throws IOException {
    try (RunningLoop term =
        new RunningLoop(createState(createTable(false, TablePolicy.DEFAULTS)))) {
      term.loop.checkRecordedVersions(List.of());
      TableRecorder recorder = new TableRecorder(term.loop, witness);
      ThrowingRunnable confirmation = () -> recorder.confirmTable(TABLE, "Not recorded");
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(confirmation);
      store.isDown = true;

      term.loop.runCommand(reconciler -> reconciler.markApplied(TABLE, "unfreeze-request"));
      recorder.confirmTable(TABLE, "Not recorded");

      store.isDown = false;
      term.loop.runCommand(reconciler -> reconciler.setFrozen(TABLE, true));
      await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(confirmation);
      assertThat(
              witness.settings.readTable(TABLE, errors::add).history().value().appliedRequestIds())
          .containsExactly("unfreeze-request");
    }
  }

  @Test
  void nothingIsWrittenToTheBucketOfAnotherCluster() throws IOException {
    new BucketWitness(store, "other").readRecordedState();
    assertThatThrownBy(witness::readRecordedState).hasMessageContaining("belongs to cluster");

    try (RunningLoop term = new RunningLoop(createState(createTable(true, TablePolicy.DEFAULTS)))) {
      assertThatThrownBy(() -> new TableRecorder(term.loop, witness).confirmTable(TABLE, "Failed"))
          .isInstanceOf(AdminException.class);
    }

    assertThat(store.list("")).extracting(BlobInfo::key).containsExactly(BucketWitness.MARKER_KEY);
  }

  @Test
  void snapshotFromASkippedCommitStopsTheLeader() {
    TableRecord table = createTable(false, TablePolicy.DEFAULTS);
    try (RunningLoop term = new RunningLoop(createState(table), 10L)) {
      term.loop.checkRecordedRevision(10);

      assertThatThrownBy(() -> term.loop.checkRecordedRevision(11))
          .hasMessageContaining("coordinator restore");
    }
  }

  private TableSettings readSettings() throws IOException {
    return witness.settings.readTable(TABLE, errors::add).settings();
  }

  private static TableRecord createTable(boolean isFrozen, TablePolicy policy) {
    return new TableRecord(TABLE, 0, isFrozen, false, policy, Map.of(), List.of());
  }

  private static ClusterState createState(TableRecord table) {
    return new ClusterState(List.of(), List.of(table), List.of());
  }
}
