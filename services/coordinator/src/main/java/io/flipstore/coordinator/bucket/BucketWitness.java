package io.flipstore.coordinator.bucket;

import static io.flipstore.objectstore.BucketLayout.getDropKey;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.leader.RecordedTable;
import io.flipstore.format.CorruptFileException;
import io.flipstore.format.UnsupportedFormatException;
import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.DropRecord;
import io.flipstore.objectstore.RecordStore;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.StateRestorer;
import io.flipstore.reconciler.TableWitness;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.TableSettings;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What the bucket records of the coordinators' state: a publish record for each version, and a
 * cluster marker. Each names a committed ZooKeeper transaction, so a coordinator disk that lacks
 * that transaction is known to be old. Thread-safe.
 */
public final class BucketWitness {
  static final String MARKER_KEY = "cluster.json";

  private static final int MAX_CONCURRENT_READS = 16;

  private record Marker(String clusterId, long zxid) {}

  /** {@code lastRecord} is null if the table has none or it is unreadable. */
  private record TableRecords(
      RecordedTable table, TableWitness.@Nullable LastRecord lastRecord, long zxid) {}

  @FunctionalInterface
  private interface ObjectReader<T> {
    Optional<T> readObject() throws IOException;
  }

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(BucketWitness.class));
  final TableSettingsStore settings;

  private final BlobStore store;
  private final RecordStore recordStore;
  private final BuildRepository repository;
  private final String clusterId;

  public BucketWitness(BlobStore store, String clusterId) {
    this.store = store;
    this.clusterId = clusterId;
    repository = new BuildRepository(store);
    recordStore = new RecordStore(store, Json.MAPPER);
    settings = new TableSettingsStore(recordStore);
  }

  /**
   * Returns the highest transaction id in the marker and in each table's last publish and drop
   * records.
   */
  public long readHighestZxid() throws IOException {
    long zxid = readMarkerZxid();
    for (TableRecords records : readAllRecords(repository.listTables())) {
      zxid = Math.max(zxid, records.zxid());
    }
    return zxid;
  }

  /** Reads, for a restore, each table's last version and the builds that {@code routing} names. */
  public List<TableWitness> readTables(Routing routing, Consumer<String> unreadableObjects)
      throws IOException {
    Map<String, RecordedTable> recordedTables = new TreeMap<>();
    Map<String, TableWitness.LastRecord> records = new TreeMap<>();
    for (TableRecords table : readAllRecords(repository.listTables())) {
      table.table().unreadableObjects().forEach(unreadableObjects);
      recordedTables.put(table.table().name(), table.table());
      if (table.lastRecord() != null) {
        records.put(table.table().name(), table.lastRecord());
      }
    }
    Map<String, Set<BuildId>> knownBuilds = StateRestorer.getKnownBuilds(routing, records.values());
    knownBuilds
        .keySet()
        .forEach(
            table -> recordedTables.putIfAbsent(table, new RecordedTable(table, 0, 0, List.of())));
    List<TableWitness> witnesses = new ArrayList<>();
    for (RecordedTable recorded : recordedTables.values()) {
      String table = recorded.name();
      Map<BuildId, BuildDescription> builds = new TreeMap<>();
      for (BuildId buildId : knownBuilds.getOrDefault(table, Set.of())) {
        readIfIntact(() -> repository.readManifest(table, buildId), unreadableObjects)
            .map(BuildChecker::describeBuild)
            .ifPresent(build -> builds.put(buildId, build));
      }
      TableSettings tableSettings = settings.readSettings(table, unreadableObjects);
      witnesses.add(
          new TableWitness(
              table,
              recorded.highestVersion(),
              Math.max(recorded.droppedVersion(), tableSettings.droppedVersion()),
              tableSettings,
              records.get(table),
              builds));
    }
    return witnesses;
  }

  /** Returns each table's highest published and dropped version numbers. */
  List<RecordedTable> readHighestVersions() throws IOException {
    readMarkerZxid(); // Refuses the bucket of another cluster.
    return readAllRecords(repository.listTables()).stream().map(TableRecords::table).toList();
  }

  /** Creates the record unless the version has one, and returns the build that the record names. */
  BuildId writePublishRecord(UnwrittenRecord record, long zxid) throws IOException {
    return repository.createPublishRecord(PublishRecordCodec.encodeRecord(record, zxid)).buildId();
  }

  /**
   * Writes the marker, and returns the current time by the blob store's clock.
   *
   * @throws AdminException if the bucket belongs to another cluster
   */
  Instant writeMarker(long zxid) throws IOException {
    long highestZxid = Math.max(zxid, readMarkerZxid());
    recordStore.writeRecord(MARKER_KEY, new Marker(clusterId, highestZxid));
    return store
        .head(MARKER_KEY)
        .orElseThrow(() -> new BlobNotFoundException(MARKER_KEY))
        .lastModified();
  }

  /**
   * Records the drop of the versions up to {@code droppedVersion}, and returns the highest dropped
   * version that the bucket records. A record without a valid checksum is replaced.
   */
  long updateDropRecord(String table, long droppedVersion, long zxid) throws IOException {
    var stored = readIfIntact(() -> repository.readDropRecord(table), _ -> {}).orElse(null);
    if (droppedVersion > (stored == null ? 0 : stored.value().highestVersion())) {
      recordStore.writeRecord(getDropKey(table), new DropRecord(droppedVersion, zxid));
      return droppedVersion;
    }
    if (stored != null && !stored.hasChecksum()) {
      recordStore.writeRecord(getDropKey(table), stored.value());
    }
    return stored == null ? 0 : stored.value().highestVersion();
  }

  private List<TableRecords> readAllRecords(Collection<String> tables) throws IOException {
    return BucketFunction.mapConcurrently(tables, MAX_CONCURRENT_READS, this::readRecords);
  }

  private TableRecords readRecords(String table) throws IOException {
    List<String> errors = new ArrayList<>();
    long version = repository.listVersions(table).stream().reduce(0L, Math::max);
    Optional<PublishRecordCodec.DecodedRecord> last =
        version == 0
            ? Optional.empty()
            : readIfIntact(
                () -> PublishRecordCodec.readRecord(repository, table, version), errors::add);

    Optional<DropRecord> drop =
        readIfIntact(() -> repository.readDropRecord(table), errors::add)
            .map(RecordStore.StoredRecord::value);
    long publishZxid = last.map(PublishRecordCodec.DecodedRecord::zxid).orElse(0L);
    return new TableRecords(
        new RecordedTable(table, version, drop.map(DropRecord::highestVersion).orElse(0L), errors),
        last.map(PublishRecordCodec.DecodedRecord::record).orElse(null),
        Math.max(publishZxid, drop.map(DropRecord::zxid).orElse(0L)));
  }

  /**
   * Reports an object whose content is invalid, and returns empty. Blob store failures propagate.
   */
  private <T> Optional<T> readIfIntact(ObjectReader<T> reader, Consumer<String> unreadableObjects)
      throws IOException {
    try {
      return reader.readObject();
    } catch (UnreadableRecordException | CorruptFileException | UnsupportedFormatException e) {
      String error = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      errorLog.warn(error);
      unreadableObjects.accept(error);
      return Optional.empty();
    }
  }

  private long readMarkerZxid() throws IOException {
    Marker marker;
    try {
      marker =
          recordStore
              .readRecord(MARKER_KEY, Marker.class)
              .map(RecordStore.StoredRecord::value)
              .orElse(new Marker(clusterId, 0));
    } catch (UnreadableRecordException e) {
      throw new IOException(
          "%s. Delete it if this is the bucket of cluster '%s'"
              .formatted(e.getMessage(), clusterId),
          e);
    }
    if (!clusterId.equals(marker.clusterId())) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "The bucket belongs to cluster '%s', but cluster_id is '%s'. Give each cluster its own blob_store.prefix"
              .formatted(marker.clusterId(), clusterId));
    }
    return marker.zxid();
  }
}
