package io.flipstore.builder;

import static java.util.Objects.requireNonNull;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildMarker;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.FileFormatMarker;
import io.flipstore.partitioner.TemporaryDirectory;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Copies a finished build into the bucket of another cluster, under the same id.
 *
 * <p>Every file is verified against the manifest before it is uploaded, files are only ever
 * created, and the manifest comes last. So a copy can be stopped at any time and run again, also
 * beside another copy of the same build, and it keeps the files that the target has.
 */
public final class BuildCopier {
  /** One connection between regions carries a small part of a machine's bandwidth. */
  public static final int DEFAULT_THREAD_COUNT = 16;

  /**
   * What one copy did.
   *
   * @param manifest the manifest in the target, which lists only the patches that the target has
   * @param transferredBytes the bytes of partition files and patches that were read from the source
   * @param patchedCount the partitions that were produced from the target's base and a patch
   * @param reusedCount the partitions that the target already had
   */
  public record Result(
      Manifest manifest, long transferredBytes, int patchedCount, int reusedCount) {}

  private final BlobStore source;
  private final BlobStore target;
  private final Path temporaryDirectory;
  private final int threadCount;
  private final BuildProgress progress;

  public BuildCopier(
      BlobStore source,
      BlobStore target,
      Path temporaryDirectory,
      int threadCount,
      BuildProgress progress) {
    this.source = source;
    this.target = target;
    this.temporaryDirectory = temporaryDirectory;
    this.threadCount = threadCount;
    this.progress = progress;
  }

  /** Copies the build of the source's {@code manifest}, or completes an earlier copy of it. */
  public Result copyBuild(Manifest manifest) throws IOException {
    BuildRepository repository = new BuildRepository(target);
    Optional<Manifest> existing = repository.readManifest(manifest.table(), manifest.buildId());
    checkTarget(manifest, existing);
    String markerKey = BucketLayout.getMarkerKey(manifest.table(), manifest.buildId());
    try (BuildMarker marker = BuildMarker.claimForCopy(target, markerKey);
        TemporaryDirectory directory = new TemporaryDirectory(temporaryDirectory)) {
      Result result = copyFiles(existing.orElse(manifest), directory);
      // A purge in either cluster deletes a build's manifest before its files.
      checkManifestExists(source, manifest, "source");
      try {
        marker.checkOwned();
      } catch (IOException e) {
        // A concurrent copy deletes the shared marker after it has written the manifest.
        Manifest finished =
            repository
                .readManifest(manifest.table(), manifest.buildId())
                .filter(other -> hasSameFiles(other, manifest))
                .orElseThrow(() -> e);
        return new Result(
            finished, result.transferredBytes(), result.patchedCount(), result.reusedCount());
      }
      if (existing.isPresent()) {
        checkManifestExists(target, manifest, "target");
      } else {
        checkFilesExist(manifest);
        repository.writeManifest(result.manifest());
      }
      return result;
    }
  }

  private void checkTarget(Manifest manifest, Optional<Manifest> existing) throws IOException {
    BuildRepository repository = new BuildRepository(target);
    BuildId buildId = manifest.buildId();
    if (!repository.matchesBinding(manifest)
        || existing.filter(other -> !hasSameFiles(other, manifest)).isPresent()) {
      throw new IOException("The target cluster has used the id " + buildId + " for another build");
    }
    if (repository.isBound(buildId) && repository.isRetired(manifest.table(), buildId)) {
      throw new IOException(
          "The target cluster has deleted build "
              + buildId
              + ", and never accepts its id again; build the table again");
    }
    if (manifest.formatVersion() > Manifest.FORMAT_VERSION && !FileFormatMarker.hasMarker(target)) {
      throw new IOException(
          "Build %s has file format %d, which the target cluster does not accept yet; upgrade it, and run 'flipstore finalize-upgrade' there"
              .formatted(buildId, manifest.formatVersion()));
    }
  }

  private Result copyFiles(Manifest manifest, TemporaryDirectory directory) throws IOException {
    SuppressionCheck suppression = new SuppressionCheck(source, target, manifest);
    PartitionCopier copier =
        new PartitionCopier(
            source.withLongRetries(),
            target.withLongRetries(),
            manifest,
            listKeys(manifest),
            hasBase(manifest),
            suppression,
            directory);
    var outcomes = new ConcurrentHashMap<Integer, PartitionCopier.Outcome>();
    processPartitions(
        manifest,
        BuildProgress.Phase.COPYING,
        partition -> outcomes.put(partition, copier.copyPartition(partition)));
    if (suppression.isOutdated()) {
      SuppressionCheck newer = new SuppressionCheck(source, target, manifest);
      processPartitions(manifest, BuildProgress.Phase.VERIFYING, newer::checkTargetFile);
    }
    List<PartitionInfo> partitions = new ArrayList<>();
    for (PartitionInfo partition : manifest.partitions()) {
      boolean hasPatch = requireNonNull(outcomes.get(partitions.size())).hasPatch();
      partitions.add(hasPatch ? partition : partition.withPatchBytes(0));
    }
    Manifest copied = manifest.withPartitions(partitions);
    return new Result(
        partitions.stream().anyMatch(PartitionInfo::hasPatch)
            ? copied
            : copied.withBaseBuildId(null),
        copier.getTransferredBytes(),
        (int) outcomes.values().stream().filter(PartitionCopier.Outcome::isPatched).count(),
        (int) outcomes.values().stream().filter(PartitionCopier.Outcome::isReused).count());
  }

  private void processPartitions(
      Manifest manifest, BuildProgress.Phase phase, Workers.IndexWorker worker) throws IOException {
    Workers.processIndexes(
        manifest.getPartitionCount(),
        threadCount,
        () -> worker,
        fraction -> progress.reportProgress(phase, fraction));
  }

  private boolean hasBase(Manifest manifest) throws IOException {
    BuildId baseId = manifest.baseBuildId();
    return baseId != null
        && target.head(BucketLayout.getManifestKey(manifest.table(), baseId)).isPresent();
  }

  private Set<String> listKeys(Manifest manifest) throws IOException {
    return target
        .withLongRetries()
        .list(BucketLayout.getBuildPrefix(manifest.table(), manifest.buildId()))
        .stream()
        .map(BlobInfo::key)
        .collect(Collectors.toSet());
  }

  /** The target's cleanup may have been deleting an abandoned copy when this one resumed it. */
  private void checkFilesExist(Manifest manifest) throws IOException {
    Set<String> keys = listKeys(manifest);
    for (int partition = 0; partition < manifest.getPartitionCount(); partition++) {
      String key = BucketLayout.getPartitionKey(manifest.table(), manifest.buildId(), partition);
      if (!keys.contains(key)) {
        throw new IOException(key + " was deleted in the target during the copy; run it again");
      }
    }
  }

  private static void checkManifestExists(BlobStore store, Manifest manifest, String cluster)
      throws IOException {
    String key = BucketLayout.getManifestKey(manifest.table(), manifest.buildId());
    if (store.withLongRetries().head(key).isEmpty()) {
      throw new IOException(
          "Build " + manifest.buildId() + " was deleted in the " + cluster + " during the copy");
    }
  }

  private static boolean hasSameFiles(Manifest first, Manifest second) {
    return first.createdAt().equals(second.createdAt())
        && getFilesWithoutPatches(first).equals(getFilesWithoutPatches(second));
  }

  private static List<PartitionInfo> getFilesWithoutPatches(Manifest manifest) {
    return manifest.partitions().stream().map(partition -> partition.withPatchBytes(0)).toList();
  }
}
