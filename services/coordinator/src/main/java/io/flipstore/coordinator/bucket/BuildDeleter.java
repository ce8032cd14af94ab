package io.flipstore.coordinator.bucket;

import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.format.UnsupportedFormatException;
import io.flipstore.objectstore.BlobAccessDeniedException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobVersion;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.state.BuildDeletion;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes builds from the bucket during one term, unless the cluster needs them. Thread-safe.
 *
 * <p>A build is claimed on the leader's thread, where the reconciler says that nothing needs it and
 * where later publishes see the claim. The claim is committed before the first DELETE request, and
 * stays in the state until the build is gone. For a leader that lacks that state, the build's id is
 * also retired in the bucket.
 */
public final class BuildDeleter {
  private static final Logger LOG = LoggerFactory.getLogger(BuildDeleter.class);

  /** A full store refuses every write, and only deletions can end that. */
  static final int MAX_RETIREMENT_ATTEMPTS = 3;

  private final DeletionClaims claims = new DeletionClaims();

  /** The deletions of one table run in turn, and no table waits for another. */
  private final Map<String, Object> locksByTable = new ConcurrentHashMap<>();

  private final Map<BuildDeletion, Integer> retirementFailureCounts = new ConcurrentHashMap<>();

  private final LeaderLoop loop;
  private final BlobStore store;
  private final BuildRepository repository;

  public BuildDeleter(LeaderLoop loop, BlobStore store) {
    this.loop = loop;
    this.store = store;
    repository = new BuildRepository(store);
  }

  DeletionClaims getClaims() {
    return claims;
  }

  /**
   * Returns the deletions of each table's expired builds, and of those that were interrupted in
   * this term or an earlier one.
   */
  Map<String, BucketStep> createDeletionSteps() {
    Map<BuildDeletion, BucketStep> steps = new LinkedHashMap<>();
    loop.callReconciler(Reconciler::getExpiredBuilds)
        .forEach((table, buildIds) ->
            buildIds.forEach(buildId ->
                steps.put(
                    new BuildDeletion(table, buildId), () -> deleteExpiredBuild(table, buildId))));
    for (BuildDeletion deletion : getStartedDeletions()) {
      steps.putIfAbsent(deletion, () -> resumeDeletion(deletion));
    }
    return steps.entrySet().stream()
        .collect(
            Collectors.groupingBy(
                step -> step.getKey().table(),
                Collectors.mapping(
                    Map.Entry::getValue,
                    Collectors.collectingAndThen(
                        Collectors.toList(),
                        tableSteps -> () -> BucketStep.runAllSteps(tableSteps)))));
  }

  void deleteExpiredBuilds(String table) throws IOException {
    createDeletionSteps().getOrDefault(table, () -> {}).run();
  }

  /** Does nothing if another thread has finished the deletion, since the id may be in use again. */
  private void resumeDeletion(BuildDeletion deletion) throws IOException {
    synchronized (getLock(deletion.table())) {
      if (getStartedDeletions().contains(deletion)) {
        deleteBuild(deletion.table(), deletion.buildId());
      }
    }
  }

  private Object getLock(String table) {
    return locksByTable.computeIfAbsent(table, _ -> new Object());
  }

  private List<BuildDeletion> getStartedDeletions() {
    return loop.getCommittedState().control().buildDeletions();
  }

  private void deleteExpiredBuild(String table, BuildId buildId) throws IOException {
    // Release 0.1.0 published builds without binding their ids.
    Optional<Manifest> manifest = readIntactManifest(table, buildId);
    // Binding writes even to a bound id, which a full store refuses.
    if (manifest.isPresent() && !repository.isBound(buildId)) {
      repository.bindBuildId(manifest.get());
    }
    deleteBuild(table, buildId);
  }

  void deleteNoncurrentVersions(String table) throws IOException {
    try {
      // No other thread may turn objects into noncurrent versions meanwhile.
      synchronized (getLock(table)) {
        List<BlobVersion> versions =
            store.listNoncurrentVersions(BucketLayout.getBuildsPrefix(table));
        // Deleting a delete marker before the versions below it would restore the object.
        store.deleteVersions(
            versions.stream().filter(version -> !version.isDeleteMarker()).toList());
        store.deleteVersions(versions.stream().filter(BlobVersion::isDeleteMarker).toList());
      }
    } catch (BlobAccessDeniedException e) {
      // Only the listing can tell a bucket with suspended versioning from one that never had any.
      throw new IOException(
          "Noncurrent versions may remain under "
              + BucketLayout.getBuildsPrefix(table)
              + "; coordinators need s3:ListBucketVersions and s3:DeleteObjectVersion: "
              + Errors.describe(e),
          e);
    }
  }

  Optional<Manifest> readIntactManifest(String table, BuildId buildId) throws IOException {
    try {
      return repository.readManifest(table, buildId);
    } catch (CorruptFileException | UnsupportedFormatException | UnreadableRecordException e) {
      return Optional.empty();
    }
  }

  /** A purged build can return with a backup of the bucket. */
  boolean isPurged(String table, StoredBuild build) {
    return loop.getCommittedState().tables().stream()
        .filter(known -> known.name().equals(table))
        .flatMap(known -> known.versions().stream())
        .anyMatch(version ->
            version.publication().build().buildId().equals(build.buildId())
                && version.flags().contains(VersionRecord.Flag.PURGED));
  }

  /** Deletes the builds that satisfy {@code isObsolete}, unless the cluster needs them. */
  List<BuildId> deleteBuilds(
      String table, List<StoredBuild> builds, Predicate<StoredBuild> isObsolete)
      throws IOException {
    List<BuildId> deletedBuilds = new ArrayList<>();
    BucketStep.runAllSteps(
        builds.stream()
            .filter(isObsolete)
            .<BucketStep>map(build ->
                () -> {
                  if (deleteBuild(table, build.buildId())) {
                    deletedBuilds.add(build.buildId());
                  }
                })
            .toList());
    return deletedBuilds;
  }

  /** Returns false if the cluster still needs the build. */
  private boolean deleteBuild(String table, BuildId buildId) throws IOException {
    synchronized (getLock(table)) {
      try {
        if (!claimBuild(table, buildId)) {
          return false;
        }
        retireBuildId(new BuildDeletion(table, buildId));
        // The second claim proves that the retirement precedes every later term.
        return claimBuild(table, buildId) && deleteClaimedBuild(table, buildId);
      } finally {
        claims.releaseClaim(buildId);
      }
    }
  }

  /** The id stays retired, because a DELETE can also arrive after its retry has succeeded. */
  private void retireBuildId(BuildDeletion deletion) throws IOException {
    Optional<Manifest> manifest = readIntactManifest(deletion.table(), deletion.buildId());
    if (manifest.isEmpty()) {
      return; // No leader accepts the build.
    }
    long highestVersion =
        loop.getCommittedState().tables().stream()
            .filter(table -> table.name().equals(deletion.table()))
            .mapToLong(TableRecord::highestVersion)
            .max()
            .orElse(0);
    try {
      repository.retireBuildId(manifest.get(), highestVersion);
    } catch (UnreadableRecordException e) {
      LOG.debug("No leader accepts build {}: {}", deletion.buildId(), Errors.describe(e));
    } catch (IOException e) {
      if (retirementFailureCounts.merge(deletion, 1, Integer::sum) < MAX_RETIREMENT_ATTEMPTS) {
        throw e;
      }
      LOG.warn(
          "Deleting build {} of table {} without retiring its id: {}",
          deletion.buildId(),
          deletion.table(),
          Errors.describe(e));
    }
    retirementFailureCounts.remove(deletion);
  }

  private boolean deleteClaimedBuild(String table, BuildId buildId) throws IOException {
    // Without a retired id, a restored leader refuses the build
    // only once its manifest is gone. So the files are deleted only if this term is proved to have
    // outlasted the manifest.
    String manifestKey = BucketLayout.getManifestKey(table, buildId);
    Optional<byte[]> manifest = readManifestBytes(manifestKey);
    boolean isConfirmed = false;
    try {
      store.delete(manifestKey);
      isConfirmed = claimBuild(table, buildId);
    } finally {
      if (!isConfirmed && manifest.isPresent()) {
        store.put(manifestKey, manifest.get());
      }
    }
    if (isConfirmed) {
      repository.deleteBuild(table, buildId);
      BucketLossDetector.checkRecords(store, loop.getCommittedState());
      loop.runCommand(reconciler -> reconciler.markBuildsDeleted(table, Set.of(buildId)));
      LOG.info("Deleted build {} of table {} from the bucket", buildId, table);
    }
    return isConfirmed;
  }

  private Optional<byte[]> readManifestBytes(String key) throws IOException {
    try {
      return store.get(key, ManifestCodec.MAX_BYTES);
    } catch (UnreadableRecordException e) {
      return Optional.empty(); // No leader accepts an oversized manifest.
    }
  }

  private boolean claimBuild(String table, BuildId buildId) {
    return loop.callReconciler(reconciler -> {
      boolean isUnused = reconciler.startBuildDeletion(table, buildId);
      if (isUnused) {
        claims.addClaim(buildId);
      }
      return isUnused;
    });
  }
}
