package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.reconciler.state.TableSettings;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Keeps each table's {@link TableSettings} in the bucket, for a restore. Thread-safe. */
final class TableSettingsStore {

  private static final int FORMAT_VERSION = 1;

  /** Stands for a damaged record, which may have held a freeze. */
  private static final SettingsRecord DAMAGED_RECORD =
      new SettingsRecord(0, 0, new TableSettings(null, true, TablePolicy.DEFAULTS, List.of()));

  private record SettingsRecord(int formatVersion, long zxid, TableSettings settings) {
    SettingsRecord {
      requireNonNull(settings, "settings is required");
    }
  }

  private final BlobStore store;

  TableSettingsStore(BlobStore store) {
    this.store = store;
  }

  TableSettings readSettings(String table, Consumer<String> unreadableObjects) throws IOException {
    return readRecord(table, unreadableObjects).settings();
  }

  /** Stores the settings of transaction {@code zxid}, unless the bucket has them or later ones. */
  void writeSettings(String table, TableSettings settings, long zxid) throws IOException {
    SettingsRecord stored = readRecord(table, _ -> {});
    if (stored.equals(DAMAGED_RECORD)
        || (stored.zxid() <= zxid && !stored.settings().equals(settings))) {
      store.put(getKey(table), Json.toBytes(new SettingsRecord(FORMAT_VERSION, zxid, settings)));
    }
  }

  private SettingsRecord readRecord(String table, Consumer<String> unreadableObjects)
      throws IOException {
    Optional<byte[]> json = store.get(getKey(table));
    if (json.isEmpty()) {
      return new SettingsRecord(FORMAT_VERSION, 0, TableSettings.DEFAULTS);
    }
    try {
      SettingsRecord record = Json.parse(json.get(), SettingsRecord.class);
      if (record.formatVersion() != FORMAT_VERSION) {
        throw new IOException(
            "expected format version " + FORMAT_VERSION + ", actual " + record.formatVersion());
      }
      return record;
    } catch (IOException e) {
      unreadableObjects.accept(
          "Object "
              + getKey(table)
              + " is unreadable, so table "
              + table
              + " is frozen and has the default policy");
      return DAMAGED_RECORD;
    }
  }

  private static String getKey(String table) {
    return BucketLayout.getVersionsPrefix(table) + "settings.json";
  }
}
