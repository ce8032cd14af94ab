package io.flipstore.coordinator.bucket;

import static io.flipstore.objectstore.BucketLayout.getDropKey;

import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.bucket.SnapshotStore.CommitId;
import io.flipstore.coordinator.leader.RecordedTable;
import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.format.UnsupportedFormatException;
import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.DropRecord;
import io.flipstore.objectstore.EndpointMarkers;
import io.flipstore.objectstore.FileFormatMarker;
import io.flipstore.objectstore.RecordStore;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.restore.StateRestorer;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What the bucket records of the coordinators' state: a publish record for each version, snapshots
 * of each table and of the servers, and a cluster marker. Each names a committed ZooKeeper
 * transaction, so a coordinator disk that lacks that transaction is known to be old. Thread-safe.
 */
public final class BucketWitness {
  static final String MARKER_KEY = "cluster.json";

  private static final int MAX_CONCURRENT_READS = 16;

  /** Bounds the snapshot of the servers, whose records are never removed from the state. */
  private static final int MAX_ERASED_SERVER_COUNT = 200;

  /** The result of {@link #readHighestCommit}. */
  public record HighestCommit(long zxid, long revision) {}

  private record Marker(String clusterId, long zxid, int featureLevel) {
    /**
     * Release 0.4.0 ignores {@code featureLevel}. It refuses the bucket of another cluster before
     * it restores or writes anything, and its error quotes the id.
     */
    static Marker create(String clusterId, long zxid, int featureLevel) {
      String suffix =
          featureLevel == 0
              ? ""
              : " at feature level " + featureLevel + ", which needs a newer release";
      return new Marker(clusterId + suffix, zxid, featureLevel);
    }
  }

  private record TableRecords(RecordedTable table, CommitId commit) {}

  /**
   * What the bucket records, for the comparison with a leader's state.
   *
   * @param revision the highest routing revision of any snapshot
   */
  record RecordedState(List<RecordedTable> tables, long revision) {}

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
  private final SnapshotStore<FleetRecord> serverSnapshots;
  private final String clusterId;

  /** The highest level of any list of servers that this process has started to write. */
  private final AtomicInteger writtenFeatureLevel = new AtomicInteger();

  public BucketWitness(BlobStore store, String clusterId) {
    this.store = store;
    this.clusterId = clusterId;
    repository = new BuildRepository(store);
    recordStore = new RecordStore(store, Json.MAPPER);
    settings = new TableSettingsStore(store);
    serverSnapshots = new SnapshotStore<>(store, BucketLayout.SERVERS_PREFIX, FleetRecord.class);
  }

  /**
   * Returns the highest transaction id in the marker and in the newest records of every kind. Fails
   * if an endpoint has lost its objects, since it may have had newer records.
   */
  public long readHighestZxid() throws IOException {
    return readHighestCommit().zxid();
  }

  /** Like {@link #readHighestZxid}, with the highest routing revision of any snapshot. */
  public HighestCommit readHighestCommit() throws IOException {
    long zxid = readMarker().zxid();
    CommitId servers = serverSnapshots.readNewestCommit();
    zxid = Math.max(zxid, servers.zxid());
    long revision = servers.revision();
    for (TableRecords records : readAllRecords(repository.listTables())) {
      zxid = Math.max(zxid, records.commit().zxid());
      revision = Math.max(revision, records.commit().revision());
    }
    BucketLossDetector.checkMarkers(store, /* wereMarkersWritten= */ false);
    return new HighestCommit(zxid, revision);
  }

  /**
   * Fails if the bucket lacks what a leader has written, unless that loss is accepted. An empty
   * mount point has no completion record, so {@link #readHighestZxid} takes it for a new bucket.
   *
   * @param highestZxid the result of {@link #readHighestZxid}
   * @param tables the result of {@link #readTables} for {@code routing}
   */
  public void checkBeforeRestore(long highestZxid, Routing routing, List<TableWitness> tables)
      throws IOException {
    Set<String> recordedTables =
        tables.stream()
            .filter(table -> table.highestVersion() > 0)
            .map(TableWitness::table)
            .collect(Collectors.toSet());
    Optional<TableRouting> unrecordedTable =
        routing.tables().values().stream()
            .filter(table ->
                !table.activeVersions().isEmpty() && !recordedTables.contains(table.name()))
            .findFirst();
    if (highestZxid == 0 || unrecordedTable.isPresent()) {
      BucketLossDetector.checkMarkers(store, /* wereMarkersWritten= */ true);
    }
    // Coordinators without state may have taken the empty mount point for a new bucket.
    if (unrecordedTable.isPresent() && !new EndpointMarkers(store).hasAcceptedLoss()) {
      TableRouting table = unrecordedTable.get();
      throw BucketLossDetector.createRecordLossError(
          table.name(), Collections.max(table.activeVersions().values()));
    }
    // A backup of the bucket can also lack a purge, whose builds a rollback would serve again.
    for (var publish : StateRestorer.findUnrecordedPublishes(routing, tables).entrySet()) {
      if (!new EndpointMarkers(store).hasAcceptedLoss()) {
        throw BucketLossDetector.createRecordLossError(publish.getKey(), publish.getValue());
      }
    }
  }

  /** Fails unless the bucket has each table's suppression list, which cannot be rebuilt. */
  public void checkSuppressionLists(ClusterState state) throws IOException {
    for (TableRecord table : state.tables()) {
      try {
        new SuppressionStore(store, table.name()).readList(table.suppressionList().digest());
      } catch (BlobNotFoundException | CorruptFileException e) {
        throw new AdminException(
            AdminException.Code.REJECTED,
            "The suppression list of table %1$s is missing or damaged, so a restore would serve suppressed keys: %2$s. Copy the files in suppression/%1$s of a server's data directory to tables/%1$s/versions/suppression/files/ in the bucket"
                .formatted(table.name(), e.getMessage()));
      }
    }
  }

  /** Returns the feature level in the marker, which is written before the list of servers. */
  public int readFeatureLevel() throws IOException {
    return readMarker().featureLevel();
  }

  /** Returns null if the bucket has no intact list of servers. */
  public @Nullable Snapshot<FleetRecord> readServers(Consumer<String> unreadableObjects)
      throws IOException {
    readMarker(); // Refuses the bucket of another cluster.
    return serverSnapshots
        .readSnapshot(unreadableObjects)
        .map(stored -> new Snapshot<>(stored.commit().revision(), stored.value()))
        .orElse(null);
  }

  /** Returns the HTTP addresses of the servers that are not decommissioned. */
  public List<String> readServerAddresses() throws IOException {
    return Stream.ofNullable(readServers(errorLog::warn))
        .flatMap(snapshot -> snapshot.value().servers().stream())
        .filter(server -> server.membership() != ServerRecord.Membership.DECOMMISSIONED)
        .map(ServerRecord::httpAddress)
        .toList();
  }

  /**
   * Reads, for a restore, each table's records and the builds that they and {@code routing} name.
   */
  public List<TableWitness> readTables(Routing routing, Consumer<String> unreadableObjects)
      throws IOException {
    Set<String> errors = ConcurrentHashMap.newKeySet();
    Map<String, TableWitness> witnesses = new TreeMap<>();
    for (String table : repository.listTables()) {
      witnesses.put(table, readWitness(table, errors::add));
    }
    for (var known : StateRestorer.getKnownBuilds(routing, witnesses.values()).entrySet()) {
      TableWitness witness = witnesses.get(known.getKey());
      witnesses.put(
          known.getKey(),
          addBuilds(
              witness != null ? witness : readWitness(known.getKey(), errors::add),
              known.getValue(),
              errors::add));
    }
    new TreeSet<>(errors).forEach(unreadableObjects);
    return List.copyOf(witnesses.values());
  }

  /**
   * Records a restored state before any coordinator has it, so that no later restore issues its
   * version numbers again.
   */
  public void writeRestoredState(ClusterState state, long zxid, long revision) throws IOException {
    CommitId commit = new CommitId(zxid, revision);
    for (TableRecord table : state.tables()) {
      settings.writeTable(commit, table);
    }
    writeServers(commit, FleetRecord.fromState(state));
  }

  boolean hasServerSnapshot(CommitId commit) throws IOException {
    return serverSnapshots.hasSnapshot(commit);
  }

  void writeServers(CommitId commit, FleetRecord fleet) throws IOException {
    int level = fleet.featureLevel().level();
    writtenFeatureLevel.accumulateAndGet(level, Math::max);
    if (level > 0 && readFeatureLevel() < level) {
      writeMarker(commit.zxid());
    }
    if (level >= Feature.FILE_FORMAT_2.getLevel()) {
      FileFormatMarker.writeMarker(store);
    }
    List<ServerRecord> servers = fleet.servers();
    Set<ServerRecord> omitted =
        Set.copyOf(
            servers.reversed().stream()
                .filter(server ->
                    server.membership() == ServerRecord.Membership.DECOMMISSIONED
                        && server.unerasedDiskIds().isEmpty())
                .skip(MAX_ERASED_SERVER_COUNT)
                .toList());
    serverSnapshots.writeSnapshot(
        commit,
        fleet.withServers(servers.stream().filter(server -> !omitted.contains(server)).toList()));
  }

  /**
   * Claims the bucket unless a cluster has, and reads what a leader compares its state with.
   *
   * @throws AdminException if the bucket belongs to another cluster
   */
  RecordedState readRecordedState() throws IOException {
    if (store.get(MARKER_KEY).isEmpty()) {
      recordStore.createRecord(MARKER_KEY, Marker.create(clusterId, 0, 0));
    }
    readMarker();
    List<TableRecords> tables = readAllRecords(repository.listTables());
    return new RecordedState(
        tables.stream().map(TableRecords::table).toList(),
        tables.stream()
            .map(table -> table.commit().revision())
            .reduce(serverSnapshots.readNewestCommit().revision(), Math::max));
  }

  /** Marks each endpoint once. Fails as {@link #checkForLoss} does. */
  void markEndpoints(ClusterState state) throws IOException {
    BucketLossDetector.markEndpoints(store, state);
  }

  /** Fails if the bucket has lost an endpoint's objects, or a publish record of {@code state}. */
  void checkForLoss(ClusterState state) throws IOException {
    BucketLossDetector.checkRecords(store, state);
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
    Marker stored = readMarker();
    int level = Math.max(stored.featureLevel(), writtenFeatureLevel.get());
    recordStore.writeRecord(
        MARKER_KEY, Marker.create(clusterId, Math.max(zxid, stored.zxid()), level));
    if (level < writtenFeatureLevel.get()) {
      return writeMarker(zxid); // This write may have replaced that of a concurrent raise.
    }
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
    CommitId snapshot = settings.readNewestCommit(table);
    return new TableRecords(
        new RecordedTable(table, version, drop.map(DropRecord::highestVersion).orElse(0L), errors),
        new CommitId(
            Math.max(Math.max(publishZxid, snapshot.zxid()), drop.map(DropRecord::zxid).orElse(0L)),
            snapshot.revision()));
  }

  /** Returns a witness without builds. {@code unreadableObjects} must be thread-safe. */
  private TableWitness readWitness(String table, Consumer<String> unreadableObjects)
      throws IOException {
    List<Long> versions = repository.listVersions(table);
    List<TableWitness.RecordedVersion> records =
        BucketFunction.mapConcurrently(
                versions.subList(
                    Math.max(0, versions.size() - BuildRepository.MAX_HISTORY_LENGTH),
                    versions.size()),
                MAX_CONCURRENT_READS,
                version ->
                    readIfIntact(
                        () -> PublishRecordCodec.readRecord(repository, table, version),
                        unreadableObjects))
            .stream()
            .flatMap(Optional::stream)
            .map(PublishRecordCodec.DecodedRecord::record)
            .toList();
    long droppedVersion =
        readIfIntact(() -> repository.readDropRecord(table), unreadableObjects)
            .map(drop -> drop.value().highestVersion())
            .orElse(0L);
    TableSettingsStore.StoredTable stored = settings.readTable(table, unreadableObjects);
    return new TableWitness(
        table,
        versions.isEmpty() ? 0 : versions.getLast(),
        Math.max(droppedVersion, stored.settings().droppedVersion()),
        stored.settings(),
        stored.history(),
        records,
        Map.of(),
        Set.of(),
        readIfIntact(
                () -> Optional.of(new SuppressionStore(store, table).readCurrentId()),
                unreadableObjects)
            .orElse(SuppressionListId.NONE));
  }

  private TableWitness addBuilds(
      TableWitness witness, Set<BuildId> buildIds, Consumer<String> unreadableObjects)
      throws IOException {
    Set<BuildId> deletedBuilds = ConcurrentHashMap.newKeySet();
    Map<BuildId, BuildDescription> builds = new TreeMap<>();
    BucketFunction.mapConcurrently(
            buildIds,
            MAX_CONCURRENT_READS,
            buildId ->
                readIfIntact(
                    () -> readPublishedBuild(witness.table(), buildId, deletedBuilds),
                    unreadableObjects))
        .forEach(found -> found.ifPresent(build -> builds.put(build.buildId(), build)));
    return witness.withBuilds(builds, deletedBuilds);
  }

  private Optional<BuildDescription> readPublishedBuild(
      String table, BuildId buildId, Set<BuildId> deletedBuilds) throws IOException {
    Optional<Manifest> manifest = repository.readManifest(table, buildId);
    if (manifest.isEmpty()) {
      deletedBuilds.add(buildId);
    } else if (!repository.matchesBinding(manifest.get())) {
      throw new UnreadableRecordException(
          "Object %s is not the manifest that was published under this build id"
              .formatted(BucketLayout.getManifestKey(table, buildId)));
    }
    return manifest.map(BuildChecker::describeBuild);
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

  private Marker readMarker() throws IOException {
    Marker marker;
    try {
      marker =
          recordStore
              .readRecord(MARKER_KEY, Marker.class)
              .map(RecordStore.StoredRecord::value)
              .orElse(Marker.create(clusterId, 0, 0));
    } catch (UnreadableRecordException e) {
      throw new IOException(
          "%s. Delete it if this is the bucket of cluster '%s'"
              .formatted(e.getMessage(), clusterId),
          e);
    }
    FeatureLevels.checkSupport(marker.featureLevel());
    if (!marker.equals(Marker.create(clusterId, marker.zxid(), marker.featureLevel()))) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "The bucket belongs to cluster '%s', but cluster_id is '%s'. Give each cluster its own blob_store.prefix"
              .formatted(marker.clusterId(), clusterId));
    }
    return marker;
  }
}
