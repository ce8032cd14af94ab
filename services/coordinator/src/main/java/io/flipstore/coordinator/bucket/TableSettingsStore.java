package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.RecordStore;
import io.flipstore.objectstore.RecordStore.StoredRecord;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.reconciler.state.TableSettings;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Keeps each table's {@link TableSettings} in the bucket, for a restore. Thread-safe. */
final class TableSettingsStore {
  /** Replaces a damaged record, which may have held a freeze. */
  private static final TableSettings FROZEN_DEFAULTS =
      new TableSettings(null, true, TablePolicy.DEFAULTS, List.of(), null, 0);

  private record SettingsRecord(long zxid, TableSettings settings) {
    SettingsRecord {
      requireNonNull(settings, "settings is required");
    }
  }

  private final RecordStore store;

  TableSettingsStore(RecordStore store) {
    this.store = store;
  }

  TableSettings readSettings(String table, Consumer<String> unreadableObjects) throws IOException {
    return readRecord(table, unreadableObjects).value().settings();
  }

  /**
   * Stores the settings of transaction {@code zxid}, unless the bucket has later ones, or equal
   * ones under a checksum.
   */
  void writeSettings(String table, TableSettings settings, long zxid) throws IOException {
    StoredRecord<SettingsRecord> stored = readRecord(table, _ -> {});
    if (stored.value().zxid() <= zxid
        && !(stored.hasChecksum() && stored.value().settings().equals(settings))) {
      store.writeRecord(BucketLayout.getSettingsKey(table), new SettingsRecord(zxid, settings));
    }
  }

  private StoredRecord<SettingsRecord> readRecord(String table, Consumer<String> unreadableObjects)
      throws IOException {
    try {
      return store
          .readRecord(BucketLayout.getSettingsKey(table), SettingsRecord.class)
          .orElse(
              new StoredRecord<>(
                  new SettingsRecord(0, TableSettings.DEFAULTS), /* hasChecksum= */ true));
    } catch (UnreadableRecordException e) {
      unreadableObjects.accept(
          e.getMessage() + ". Table " + table + " is frozen and has the default policy");
      return new StoredRecord<>(new SettingsRecord(0, FROZEN_DEFAULTS), /* hasChecksum= */ false);
    }
  }
}
