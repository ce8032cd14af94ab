package io.flipstore.coordinator.bucket;

import io.flipstore.blobstore.BlobNotFoundException;
import io.flipstore.blobstore.BlobStore;
import io.flipstore.blobstore.BucketLayout;
import io.flipstore.blobstore.BuildRepository;
import io.flipstore.blobstore.PublishRecord;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.TableWitness;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.service.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the bucket records of the coordinators' state: a publish record for each version, and a
 * cluster marker. Each names a committed ZooKeeper transaction, so a coordinator disk that lacks
 * that transaction is known to be old. Thread-safe.
 */
public final class BucketWitness {
  static final String MARKER_KEY = "cluster.json";
  private static final int FORMAT_VERSION = 1;
  private static final String ZXID_ATTRIBUTE = "zxid";

  private record Marker(int formatVersion, String clusterId, long zxid) {}

  private record DropRecord(int formatVersion, long highestVersion, @Nullable Long zxid) {}

  private final BlobStore store;
  private final BuildRepository repository;
  private final String clusterId;

  public BucketWitness(BlobStore store, String clusterId) {
    this.store = store;
    this.clusterId = clusterId;
    repository = new BuildRepository(store);
  }

  /**
   * Returns the highest transaction id in the marker and in each table's last publish and drop
   * records.
   */
  public long readHighestZxid() throws IOException {
    long zxid = readMarkerZxid();
    for (String table : repository.listTables()) {
      zxid = Math.max(zxid, readDropRecord(table).map(DropRecord::zxid).orElse(0L));
      Optional<PublishRecord> record = readLastRecord(table);
      if (record.isPresent()) {
        String attribute = record.get().attributes().getOrDefault(ZXID_ATTRIBUTE, "0");
        zxid = Math.max(zxid, Long.parseLong(attribute));
      }
    }
    return zxid;
  }

  /** Returns {@code routing} without the tables whose drop it predates. */
  public Routing removeDroppedTables(Routing routing) throws IOException {
    Map<String, TableRouting> tables = new TreeMap<>();
    for (TableRouting table : routing.tables().values()) {
      long droppedVersion = readDroppedVersion(table.name());
      if (table.versions().stream().anyMatch(version -> version.version() > droppedVersion)) {
        tables.put(table.name(), table);
      }
    }
    return new Routing(
        routing.clusterId(),
        routing.revision(),
        routing.servers(),
        routing.transferGroups(),
        tables);
  }

  /** Reads, for a restore, each table's last version and the builds that {@code routing} names. */
  public List<TableWitness> readTables(Routing routing) throws IOException {
    Set<String> tables = new TreeSet<>(repository.listTables());
    tables.addAll(routing.tables().keySet());
    List<TableWitness> witnesses = new ArrayList<>();
    for (String table : tables) {
      TreeMap<Long, BuildId> buildIds = new TreeMap<>();
      readLastRecord(table).ifPresent(record -> buildIds.put(record.version(), record.buildId()));
      TableRouting served = routing.tables().get(table);
      if (served != null) {
        served.versions().forEach(version -> buildIds.put(version.version(), version.buildId()));
      }
      Map<Long, BuildDescription> builds = new TreeMap<>();
      for (Map.Entry<Long, BuildId> entry : buildIds.entrySet()) {
        repository
            .readManifest(table, entry.getValue())
            .map(BuildChecker::describeBuild)
            .ifPresent(build -> builds.put(entry.getKey(), build));
      }
      if (!buildIds.isEmpty()) {
        boolean isDropped = readDroppedVersion(table) >= buildIds.lastKey();
        witnesses.add(new TableWitness(table, buildIds.lastKey(), isDropped ? Map.of() : builds));
      }
    }
    return witnesses;
  }

  /** Returns the number of each table's last publish record. */
  Map<String, Long> readHighestVersions() throws IOException {
    readMarkerZxid(); // Refuses the bucket of another cluster.
    Map<String, Long> versionsByTable = new TreeMap<>();
    for (String table : repository.listTables()) {
      readLastRecord(table).ifPresent(record -> versionsByTable.put(table, record.version()));
    }
    return versionsByTable;
  }

  /** Creates the record unless the version has one, and returns the build that the record names. */
  BuildId writePublishRecord(Publication publication, long zxid) throws IOException {
    PublishRecord record =
        new PublishRecord(
            publication.table(),
            publication.version(),
            publication.build().buildId(),
            Instant.now(),
            Map.of(ZXID_ATTRIBUTE, Long.toString(zxid)));
    return repository.createPublishRecord(record).buildId();
  }

  /**
   * Writes the marker, and returns the current time by the blob store's clock.
   *
   * @throws IOException also if the bucket belongs to another cluster
   */
  Instant writeMarker(long zxid) throws IOException {
    long highestZxid = Math.max(zxid, readMarkerZxid());
    store.put(MARKER_KEY, Json.toBytes(new Marker(FORMAT_VERSION, clusterId, highestZxid)));
    return store
        .head(MARKER_KEY)
        .orElseThrow(() -> new BlobNotFoundException(MARKER_KEY))
        .lastModified();
  }

  /** Records that {@code table} was dropped, so that a restore does not serve it again. */
  void writeDropRecord(String table, long highestVersion, long zxid) throws IOException {
    store.put(
        getDropKey(table), Json.toBytes(new DropRecord(FORMAT_VERSION, highestVersion, zxid)));
  }

  private long readDroppedVersion(String table) throws IOException {
    return readDropRecord(table).map(DropRecord::highestVersion).orElse(0L);
  }

  private Optional<DropRecord> readDropRecord(String table) throws IOException {
    Optional<byte[]> json = store.get(getDropKey(table));
    if (json.isEmpty()) {
      return Optional.empty();
    }
    DropRecord record = Json.parse(json.get(), DropRecord.class);
    checkFormat(getDropKey(table), record.formatVersion());
    return Optional.of(record);
  }

  private static String getDropKey(String table) {
    return BucketLayout.getVersionsPrefix(table) + "dropped.json";
  }

  private Optional<PublishRecord> readLastRecord(String table) throws IOException {
    List<Long> versions = repository.listVersions(table);
    return versions.isEmpty()
        ? Optional.empty()
        : repository.readPublishRecord(table, versions.getLast());
  }

  private static void checkFormat(String key, int formatVersion) throws IOException {
    if (formatVersion != FORMAT_VERSION) {
      throw new IOException(
          "Object %s has format version %d, expected %d"
              .formatted(key, formatVersion, FORMAT_VERSION));
    }
  }

  private long readMarkerZxid() throws IOException {
    Optional<byte[]> json = store.get(MARKER_KEY);
    if (json.isEmpty()) {
      return 0;
    }
    Marker marker = Json.parse(json.get(), Marker.class);
    checkFormat(MARKER_KEY, marker.formatVersion());
    if (!clusterId.equals(marker.clusterId())) {
      throw new IOException(
          "The bucket belongs to cluster '%s', but cluster_id is '%s'. Give each cluster its own blob_store.prefix"
              .formatted(marker.clusterId(), clusterId));
    }
    return marker.zxid();
  }
}
