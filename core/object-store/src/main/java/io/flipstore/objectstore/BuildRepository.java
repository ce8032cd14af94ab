package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileHandle;
import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.format.Sha256;
import io.flipstore.format.UnsupportedFormatException;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Manifests, publish records and build markers, stored by {@link BucketLayout}. Thread-safe. */
public final class BuildRepository {
  private static final Pattern BUILD_OBJECT = Pattern.compile("([0-9a-f]{16})/.+");
  private static final Pattern PUBLISH_RECORD = Pattern.compile("([1-9][0-9]{0,17})\\.json");

  /** How many of a table's newest versions the coordinators remember. */
  public static final int MAX_HISTORY_LENGTH = 250;

  private static final int MAX_ATTEMPTS_PER_KEY = 100;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private final BlobStore store;
  private final RecordStore records;

  public BuildRepository(BlobStore store) {
    this.store = store;
    records = new RecordStore(store, MAPPER);
  }

  /** Uploads all partition files of a build. */
  @FunctionalInterface
  public interface BuildTask {
    Manifest uploadPartitions() throws IOException;
  }

  /**
   * Runs {@code task} under a marker and writes its manifest. The task must upload with {@link
   * #createFile}.
   *
   * @param isIdRandom whether this builder generated {@code buildId}. Only then does a failed task
   *     delete the build. Any other id can pass to a retry while this builder is paused, even
   *     between a check and a delete request, so the coordinators delete those objects.
   */
  public Manifest runBuild(String table, BuildId buildId, boolean isIdRandom, BuildTask task)
      throws IOException {
    String markerKey = BucketLayout.getMarkerKey(table, buildId);
    checkUnused(table, buildId, key -> true);
    try (BuildMarker marker = new BuildMarker(store, markerKey, BuildMarker.REFRESH_INTERVAL)) {
      // A finished build has no marker, so one may have finished between the check and the claim.
      checkUnused(table, buildId, key -> !key.equals(markerKey));
      Manifest manifest = isIdRandom ? runTask(table, buildId, task) : task.uploadPartitions();
      marker.checkOwned();
      writeManifest(manifest);
      return manifest;
    }
  }

  /**
   * Uploads a partition file or a patch unless the object exists, and returns whether the object
   * now has the digest {@code sha256}.
   */
  public boolean createFile(String key, FileHandle file, Sha256 sha256) throws IOException {
    if (file.getSizeBytes() > S3BlobStore.MAX_SINGLE_PUT_BYTES) {
      // After a restart, MinIO lists an incomplete multipart upload only for its exact key.
      store.withLongRetries().put(key + BucketLayout.UPLOAD_SUFFIX, new byte[0]);
    }
    if (store.putFileIfAbsent(key, file, sha256)) {
      return true;
    }
    try (InputStream content = new BlobReader(store.withLongRetries(), key).openStream()) {
      return Sha256.hashStream(content).equals(sha256);
    }
  }

  /**
   * Derives a build id from {@code idempotencyKey}: that of the finished or published build with
   * this key, or else one that no earlier attempt has used.
   */
  public BuildId deriveBuildId(String table, String idempotencyKey) throws IOException {
    Map<BuildId, Boolean> isFinishedById =
        listBuilds(table).stream()
            .collect(Collectors.toMap(StoredBuild::buildId, StoredBuild::hasManifest));
    List<BuildId> candidates =
        IntStream.range(0, MAX_ATTEMPTS_PER_KEY)
            .mapToObj(attempt -> (table + "/" + attempt + "/" + idempotencyKey).getBytes(UTF_8))
            .map(name -> new BuildId(Sha256.hashBytes(name).word0()))
            .toList();
    for (BuildId buildId : candidates) {
      if (isFinishedById.getOrDefault(buildId, false)) {
        return buildId;
      }
    }
    for (BuildId buildId : candidates) {
      if (isBound(buildId) ? wasPublished(table, buildId) : !isFinishedById.containsKey(buildId)) {
        return buildId;
      }
    }
    throw new IOException(
        "Table "
            + table
            + " has "
            + MAX_ATTEMPTS_PER_KEY
            + " earlier builds with this idempotency key; use a new key");
  }

  /** Returns whether one of the versions that a table's history can hold names {@code buildId}. */
  public boolean wasPublished(String table, BuildId buildId) throws IOException {
    return isBound(buildId) && wasPublishedAfter(table, buildId, 0);
  }

  private boolean wasPublishedAfter(String table, BuildId buildId, long version)
      throws IOException {
    List<Long> versions = listVersions(table).stream().filter(later -> later > version).toList();
    for (int index = versions.size() - 1;
        index >= Math.max(0, versions.size() - MAX_HISTORY_LENGTH);
        index--) {
      if (readPublishRecord(table, versions.get(index))
          .filter(record -> record.buildId().equals(buildId))
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  public boolean isBound(BuildId buildId) throws IOException {
    return !store.list(BucketLayout.getBuildIdKey(buildId)).isEmpty();
  }

  /** Only lists, because a builder may have no right to read outside its table's builds. */
  private void checkUnused(String table, BuildId buildId, Predicate<String> isForeignKey)
      throws IOException {
    if (store.list(BucketLayout.getBuildPrefix(table, buildId)).stream()
        .map(BlobInfo::key)
        .anyMatch(isForeignKey)) {
      throw new IOException(
          "Table "
              + table
              + " already has a build with id "
              + buildId
              + ", which may be unfinished; use a new id, or omit --build-id");
    }
    if (isBound(buildId)) {
      throw new IOException(describeReusedId(buildId));
    }
  }

  private Manifest runTask(String table, BuildId buildId, BuildTask task) throws IOException {
    try {
      return task.uploadPartitions();
    } catch (Exception e) {
      try {
        deleteBuild(table, buildId);
      } catch (IOException cleanupFailure) {
        e.addSuppressed(cleanupFailure);
      }
      throw e;
    }
  }

  /**
   * Binds the build id to this build permanently, unless it is bound already. The binding outlives
   * the build, so no cache, file or route ever sees one id with two contents.
   *
   * @return false if the id is bound to another build, of any table
   */
  public boolean bindBuildId(Manifest manifest) throws IOException {
    String key = BucketLayout.getBuildIdKey(manifest.buildId());
    return ExclusiveObjects.claimObject(store, key, BuildIdRecords.encodeBinding(manifest))
        || store.get(key).filter(stored -> BuildIdRecords.isBoundTo(stored, manifest)).isPresent();
  }

  /**
   * Records that the build is about to be deleted, which makes every leader refuse it, and builders
   * refuse its id. Writes nothing if the id is bound to another build, which has the same effect.
   *
   * @param highestVersion the highest version number that the build's table has issued
   */
  public void retireBuildId(Manifest manifest, long highestVersion) throws IOException {
    String key = BucketLayout.getBuildIdKey(manifest.buildId());
    byte[] content = BuildIdRecords.encodeRetirement(manifest, highestVersion);
    Optional<byte[]> stored = store.get(key);
    if (stored.isEmpty() && store.putIfAbsent(key, content)) {
      return;
    }
    byte[] binding =
        stored.isPresent()
            ? stored.get()
            : store.get(key).orElseThrow(() -> new BlobNotFoundException(key));
    if (BuildIdRecords.isBoundTo(binding, manifest) && !Arrays.equals(binding, content)) {
      store.put(key, content);
    }
  }

  /**
   * Returns whether a leader may have started to delete the build. A retirement that arrived after
   * a later leader had accepted the build does not count, since its writer then deletes nothing.
   */
  public boolean isRetired(String table, BuildId buildId) throws IOException {
    Optional<Long> version =
        store.get(BucketLayout.getBuildIdKey(buildId)).flatMap(BuildIdRecords::findRetiredVersion);
    return version.isPresent() && !wasPublishedAfter(table, buildId, version.get());
  }

  /**
   * Returns false if the build id is bound to another manifest. An id is unbound until its build is
   * submitted for publishing or deleted.
   */
  public boolean matchesBinding(Manifest manifest) throws IOException {
    return !isBound(manifest.buildId())
        || store
            .get(BucketLayout.getBuildIdKey(manifest.buildId()))
            .map(binding -> BuildIdRecords.isBoundTo(binding, manifest))
            .orElse(true);
  }

  public static String describeReusedId(BuildId buildId) {
    return "Build id "
        + buildId
        + " was already used by another build, or object "
        + BucketLayout.getBuildIdKey(buildId)
        + " is corrupt; use a new id, or omit --build-id";
  }

  /** Completes a build, unless it has another manifest. All its files must have been uploaded. */
  public void writeManifest(Manifest manifest) throws IOException {
    String key = BucketLayout.getManifestKey(manifest.table(), manifest.buildId());
    byte[] content = ManifestCodec.encode(manifest);
    UnreadableRecordException.checkSize(key, content, ManifestCodec.MAX_BYTES);
    if (!store.withLongRetries().putIfAbsent(key, content)
        && !Arrays.equals(
            store.withLongRetries().get(key, ManifestCodec.MAX_BYTES).orElse(null), content)) {
      throw new IOException(describeForeignObject(key));
    }
  }

  public static String describeForeignObject(String key) {
    return "Another builder is using the same build id: it has written " + key;
  }

  /** Returns empty if the build does not exist or is incomplete. */
  public Optional<Manifest> readManifest(String table, BuildId buildId) throws IOException {
    String key = BucketLayout.getManifestKey(table, buildId);
    Optional<byte[]> json = store.get(key, ManifestCodec.MAX_BYTES);
    if (json.isEmpty()) {
      return Optional.empty();
    }
    Manifest manifest = ManifestCodec.decode(json.get(), key);
    checkLocation(key, BucketLayout.getManifestKey(manifest.table(), manifest.buildId()));
    return Optional.of(manifest);
  }

  /**
   * Stores {@code record} unless its version has one.
   *
   * @return the stored record, whose build id differs from that of {@code record} if the version
   *     number was already used for another build
   */
  public PublishRecord createPublishRecord(PublishRecord record) throws IOException {
    String key = BucketLayout.getPublishRecordKey(record.table(), record.version());
    if (records.createRecord(key, record.toFields())) {
      return record;
    }
    return readPublishRecord(record.table(), record.version())
        .orElseThrow(() -> new BlobNotFoundException(key));
  }

  /** Records that the bucket has permanently lost the publish record of {@code version}. */
  public void acceptRecordLoss(String table, long version) throws IOException {
    String recordKey = BucketLayout.getPublishRecordKey(table, version);
    if (store.head(recordKey).isPresent()) {
      throw new IOException("The publish record " + recordKey + " is not lost");
    }
    store.put(
        BucketLayout.getAcceptedLossKey(table, version),
        "{\"format_version\": 1}\n".getBytes(UTF_8));
    new EndpointMarkers(store).acceptEndpointLoss(store.getEndpointIndex(recordKey));
  }

  public Optional<PublishRecord> readPublishRecord(String table, long version) throws IOException {
    String key = BucketLayout.getPublishRecordKey(table, version);
    var stored = records.readRecord(key, PublishRecord.Fields.class);
    if (stored.isEmpty()) {
      return Optional.empty();
    }
    PublishRecord record = PublishRecord.fromFields(stored.get().value(), key);
    checkLocation(key, BucketLayout.getPublishRecordKey(record.table(), record.version()));
    return Optional.of(record);
  }

  /**
   * Returns the manifest of the build that the table's highest version names, which is live or
   * about to be. Empty if the table has no version or is dropped, or if that build has been
   * deleted.
   */
  public Optional<Manifest> readPublishedManifest(String table) throws IOException {
    List<Long> versions = listVersions(table);
    if (versions.isEmpty() || isDropped(table, versions.get(versions.size() - 1))) {
      return Optional.empty();
    }
    Optional<PublishRecord> record = readPublishRecord(table, versions.get(versions.size() - 1));
    return record.isEmpty() ? Optional.empty() : readManifest(table, record.get().buildId());
  }

  private boolean isDropped(String table, long version) throws IOException {
    return readDropRecord(table)
        .filter(drop -> drop.value().highestVersion() >= version)
        .isPresent();
  }

  public Optional<RecordStore.StoredRecord<DropRecord>> readDropRecord(String table)
      throws IOException {
    return records.readRecord(BucketLayout.getDropKey(table), DropRecord.class);
  }

  /** Returns the tables that have a build or a publish record. */
  public List<String> listTables() throws IOException {
    return store.listDirectories(BucketLayout.TABLES_PREFIX).stream()
        .filter(Limits::isValidName)
        .toList();
  }

  /** Returns the version numbers that have a publish record, in ascending order. */
  public List<Long> listVersions(String table) throws IOException {
    String prefix = BucketLayout.getVersionsPrefix(table);
    return store.listFiles(prefix).stream()
        .map(object -> PUBLISH_RECORD.matcher(object.key().substring(prefix.length())))
        .filter(Matcher::matches)
        .map(matcher -> Long.parseLong(matcher.group(1)))
        .sorted()
        .toList();
  }

  /** Returns all builds of {@code table}, including running and abandoned ones. */
  public List<StoredBuild> listBuilds(String table) throws IOException {
    String prefix = BucketLayout.getBuildsPrefix(table);
    Map<BuildId, List<BlobInfo>> objectsByBuild = new TreeMap<>();
    for (BlobInfo object : store.list(prefix)) {
      Matcher matcher = BUILD_OBJECT.matcher(object.key().substring(prefix.length()));
      if (matcher.matches()) {
        objectsByBuild
            .computeIfAbsent(BuildId.parse(matcher.group(1)), unused -> new ArrayList<>())
            .add(object);
      }
    }
    return objectsByBuild.entrySet().stream()
        .map(entry -> summarizeBuild(table, entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Returns the finished builds among {@code builds}, newest first by their manifests. Modification
   * times change when objects are copied, so one counts only for an unreadable manifest.
   */
  public List<StoredBuild> sortFinishedBuilds(String table, List<StoredBuild> builds)
      throws IOException {
    List<StoredBuild> finished = builds.stream().filter(StoredBuild::hasManifest).toList();
    Map<StoredBuild, Instant> creationTimes = new HashMap<>();
    for (StoredBuild build : finished) {
      creationTimes.put(build, readCreationTime(table, build));
    }
    return finished.stream()
        .sorted(
            Comparator.comparing(
                    (StoredBuild build) -> creationTimes.getOrDefault(build, Instant.MIN))
                .thenComparing(StoredBuild::lastModified)
                .reversed())
        .toList();
  }

  /**
   * Returns the time in the build's manifest, or that of the last write if it has no intact one.
   */
  public Instant readCreationTime(String table, StoredBuild build) throws IOException {
    try {
      return readManifest(table, build.buildId())
          .map(Manifest::createdAt)
          .orElse(build.lastModified());
    } catch (CorruptFileException | UnsupportedFormatException | UnreadableRecordException e) {
      return build.lastModified();
    }
  }

  /** Deletes a build, manifest first, so that a partly deleted build cannot be published. */
  public void deleteBuild(String table, BuildId buildId) throws IOException {
    String prefix = BucketLayout.getBuildPrefix(table, buildId);
    store.delete(BucketLayout.getManifestKey(table, buildId));
    store.abortUploads(prefix);
    List<String> keys = store.list(prefix).stream().map(BlobInfo::key).toList();
    for (String key : keys) {
      if (key.endsWith(BucketLayout.UPLOAD_SUFFIX)) {
        store.abortUploads(key.substring(0, key.length() - BucketLayout.UPLOAD_SUFFIX.length()));
      }
    }
    store.deleteAll(keys);
  }

  /** Deletes the patches of a build, which stays complete without them. */
  public void deletePatches(String table, BuildId buildId) throws IOException {
    store.deleteAll(
        store.list(BucketLayout.getBuildPrefix(table, buildId)).stream()
            .map(BlobInfo::key)
            .filter(key -> key.endsWith(BucketLayout.PATCH_SUFFIX))
            .toList());
  }

  private static StoredBuild summarizeBuild(String table, BuildId buildId, List<BlobInfo> objects) {
    List<String> keys = objects.stream().map(BlobInfo::key).toList();
    return new StoredBuild(
        buildId,
        keys.contains(BucketLayout.getManifestKey(table, buildId)),
        keys.contains(BucketLayout.getMarkerKey(table, buildId)),
        objects.stream().mapToLong(BlobInfo::sizeBytes).sum(),
        objects.stream().map(BlobInfo::lastModified).max(Instant::compareTo).orElseThrow());
  }

  private static void checkLocation(String actualKey, String expectedKey) throws IOException {
    if (!actualKey.equals(expectedKey)) {
      throw new UnreadableRecordException(
          "Object " + actualKey + " has the content of " + expectedKey);
    }
  }
}
