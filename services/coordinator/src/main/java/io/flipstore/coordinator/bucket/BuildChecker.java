package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.format.ContentSummary;
import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.RowChanges;
import io.flipstore.format.UnsupportedFormatException;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.ConditionalWriteIgnoredException;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.state.BuildContent;
import io.flipstore.reconciler.state.ColumnSummary;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that a build is complete and intact in the bucket. Thread-safe. */
final class BuildChecker {
  private final BlobStore store;

  BuildChecker(BlobStore store) {
    this.store = store;
  }

  /**
   * Reads the manifest, and compares it with the size and checksum of every partition file. Then
   * binds the build id to the build.
   *
   * @throws AdminException with code REJECTED if the build is missing, incomplete or corrupt, or
   *     its id has named another build
   */
  BuildDescription checkBuild(String table, BuildId buildId) throws IOException {
    Manifest manifest = readManifest(table, buildId);
    Map<String, BlobInfo> objectsByKey =
        store.list(BucketLayout.getBuildPrefix(table, buildId)).stream()
            .collect(Collectors.toMap(BlobInfo::key, object -> object));
    List<Long> partitionBytes =
        manifest.partitions().stream().map(PartitionInfo::sizeBytes).toList();
    for (int partition = 0; partition < partitionBytes.size(); partition++) {
      String key = BucketLayout.getPartitionKey(table, buildId, partition);
      BlobInfo object = objectsByKey.get(key);
      if (object == null) {
        throw createRejection("Partition file " + key + " is missing from the bucket");
      }
      if (object.sizeBytes() != partitionBytes.get(partition)) {
        throw createRejection(
            "Partition file %s has %d bytes, expected %d"
                .formatted(key, object.sizeBytes(), partitionBytes.get(partition)));
      }
    }
    // Every endpoint has answered the listing, so a later error is worth waiting for.
    Optional<String> corruption =
        new ChecksumChecker(store.withLongRetries(), manifest, objectsByKey).findCorruption();
    if (corruption.isPresent()) {
      throw createRejection(corruption.get());
    }
    bindBuildId(manifest);
    return describeBuild(manifest);
  }

  /** Checks the build of each table concurrently. */
  Map<String, BuildDescription> checkBuilds(Map<String, BuildId> builds) throws IOException {
    return BucketFunction.mapConcurrently(
            builds.entrySet(),
            builds.size(),
            build -> Map.entry(build.getKey(), checkBuild(build.getKey(), build.getValue())))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private void bindBuildId(Manifest manifest) throws IOException {
    try {
      if (!new BuildRepository(store).bindBuildId(manifest)) {
        throw createRejection(BuildRepository.describeReusedId(manifest.buildId()));
      }
    } catch (ConditionalWriteIgnoredException | UnreadableRecordException e) {
      throw createRejection(Errors.describe(e));
    }
  }

  static BuildDescription describeBuild(Manifest manifest) {
    return new BuildDescription(
        manifest.buildId(),
        manifest.hashSeed(),
        manifest.formatVersion(),
        manifest.getRecordCount(),
        manifest.createdAt().toEpochMilli(),
        manifest.keyColumn(),
        manifest.valueColumns(),
        manifest.partitions().stream().map(PartitionInfo::sizeBytes).toList(),
        manifest.getContentDigest().stream().boxed().findAny().orElse(null),
        manifest.statistics().keyFormCounts(),
        manifest.statistics().values().stream()
            .map(column ->
                new ColumnSummary(
                    column.name(),
                    column.type(),
                    column.nullCount(),
                    column.rowCount(),
                    column.formCounts()))
            .toList(),
        manifest.getSavedBytes(),
        describeContent(manifest.content()));
  }

  private static BuildContent describeContent(ContentSummary content) {
    RowChanges changes = content.changes();
    return changes == null
        ? new BuildContent(content.topValueRatio(), null, null)
        : new BuildContent(
            content.topValueRatio(),
            new ChangeCounts(
                changes.againstBuildId(),
                changes.addedCount(),
                changes.removedCount(),
                changes.changedCount()),
            changes.baseTopValueRatio());
  }

  private Manifest readManifest(String table, BuildId buildId) throws IOException {
    try {
      return new BuildRepository(store)
          .readManifest(table, buildId)
          .orElseThrow(() ->
              createRejection(
                  "The bucket has no finished build %s of table '%s'".formatted(buildId, table)));
    } catch (CorruptFileException | UnsupportedFormatException | UnreadableRecordException e) {
      throw createRejection(Errors.describe(e));
    }
  }

  private static AdminException createRejection(String reason) {
    return new AdminException(AdminException.Code.REJECTED, reason);
  }
}
