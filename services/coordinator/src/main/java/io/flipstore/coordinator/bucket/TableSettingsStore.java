package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.coordinator.bucket.SnapshotStore.CommitId;
import io.flipstore.coordinator.bucket.SnapshotStore.StoredSnapshot;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.RecordStore;
import io.flipstore.objectstore.RecordStore.StoredRecord;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.state.TableHistory;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.TableSettings;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each table's settings and history in the bucket, for a restore. Thread-safe.
 *
 * <p>Both are in the table's snapshots. The settings are also in {@code settings.json}, which
 * replaces a damaged snapshot, and is all that releases up to 0.3.0 wrote. The copy with the higher
 * transaction id applies.
 */
final class TableSettingsStore {
  /** Replaces a damaged record, which may have held a freeze and a long retention. */
  private static final TableSettings UNKNOWN_SETTINGS =
      new TableSettings(null, true, createRetainingPolicy(), List.of(), null, 0);

  /** {@code history} is null if the table has no intact snapshot. */
  record StoredTable(TableSettings settings, @Nullable Snapshot<TableHistory> history) {}

  private record SettingsRecord(long zxid, TableSettings settings) {
    SettingsRecord {
      requireNonNull(settings, "settings is required");
    }
  }

  private record TableSnapshot(TableSettings settings, TableHistory history) {
    TableSnapshot {
      requireNonNull(settings, "settings is required");
      requireNonNull(history, "history is required");
    }
  }

  private final BlobStore store;
  private final RecordStore records;

  TableSettingsStore(BlobStore store) {
    this.store = store;
    records = new RecordStore(store, Json.MAPPER);
  }

  StoredTable readTable(String table, Consumer<String> unreadableObjects) throws IOException {
    StoredSnapshot<TableSnapshot> snapshot =
        getSnapshots(table).readSnapshot(unreadableObjects).orElse(null);
    TableSettings settings = snapshot == null ? null : snapshot.value().settings();
    try {
      SettingsRecord record = readRecord(table).value();
      if (settings == null || record.zxid() > requireNonNull(snapshot).commit().zxid()) {
        settings = record.settings();
      }
    } catch (UnreadableRecordException e) {
      unreadableObjects.accept(
          "%s. Table %s is frozen%s"
              .formatted(
                  e.getMessage(),
                  table,
                  settings == null ? ", retains every build and has the default limits" : ""));
      settings = settings == null ? UNKNOWN_SETTINGS : freezeSettings(settings);
    }
    return new StoredTable(
        settings,
        snapshot == null
            ? null
            : new Snapshot<>(snapshot.commit().revision(), snapshot.value().history()));
  }

  /** Returns the newest commit that a record of the table names. */
  CommitId readNewestCommit(String table) throws IOException {
    CommitId newest = getSnapshots(table).readNewestCommit();
    StoredRecord<SettingsRecord> stored = readRecordIfIntact(table);
    return stored == null
        ? newest
        : new CommitId(Math.max(newest.zxid(), stored.value().zxid()), newest.revision());
  }

  boolean hasSnapshot(String table, CommitId commit) throws IOException {
    return getSnapshots(table).hasSnapshot(commit);
  }

  void writeTable(CommitId commit, TableRecord table) throws IOException {
    new SuppressionStore(store, table.name()).writeCommitRecord(table.suppressionList());
    TableSettings settings = TableSettings.fromRecord(table);
    getSnapshots(table.name())
        .writeSnapshot(commit, new TableSnapshot(settings, TableHistory.fromRecord(table)));
    writeSettings(table.name(), settings, commit.zxid());
  }

  /**
   * Stores the settings of transaction {@code zxid}, unless the bucket has later ones, or equal
   * ones under a checksum.
   */
  void writeSettings(String table, TableSettings settings, long zxid) throws IOException {
    StoredRecord<SettingsRecord> stored = readRecordIfIntact(table);
    if (stored == null
        || (stored.value().zxid() <= zxid
            && !(stored.hasChecksum() && stored.value().settings().equals(settings)))) {
      records.writeRecord(BucketLayout.getSettingsKey(table), new SettingsRecord(zxid, settings));
    }
  }

  private @Nullable StoredRecord<SettingsRecord> readRecordIfIntact(String table)
      throws IOException {
    try {
      return readRecord(table);
    } catch (UnreadableRecordException e) {
      return null;
    }
  }

  private StoredRecord<SettingsRecord> readRecord(String table) throws IOException {
    return records
        .readRecord(BucketLayout.getSettingsKey(table), SettingsRecord.class)
        .orElse(
            new StoredRecord<>(
                new SettingsRecord(0, TableSettings.DEFAULTS), /* hasChecksum= */ true));
  }

  private SnapshotStore<TableSnapshot> getSnapshots(String table) {
    return new SnapshotStore<>(store, BucketLayout.getSnapshotsPrefix(table), TableSnapshot.class);
  }

  private static TableSettings freezeSettings(TableSettings settings) {
    return new TableSettings(
        settings.dataset(),
        true,
        settings.policy(),
        settings.abandonedVersions(),
        settings.failedPublish(),
        settings.droppedVersion());
  }

  private static TablePolicy createRetainingPolicy() {
    TablePolicy defaults = TablePolicy.DEFAULTS;
    return new TablePolicy(
        defaults.minRecordCountRatio(),
        defaults.soakMillis(),
        defaults.minLookupCount(),
        defaults.maxErrorRateIncrease(),
        defaults.minHitRateRatio(),
        defaults.prefersErrorsToStaleData(),
        BuildRepository.MAX_HISTORY_LENGTH,
        Duration.ofDays(36_500).toMillis());
  }
}
