package io.flipstore.coordinator.bucket;

import io.flipstore.blobstore.BlobStore;
import io.flipstore.blobstore.BlobVersion;
import io.flipstore.blobstore.BucketLayout;
import io.flipstore.blobstore.BuildMarker;
import io.flipstore.blobstore.BuildRepository;
import io.flipstore.blobstore.StoredBuild;
import io.flipstore.control.admin.PurgeResult;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.coordinator.leader.TablePolicies;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.service.Errors;
import io.flipstore.service.RepeatedErrorLog;
import io.flipstore.storage.CorruptFileException;
import io.flipstore.storage.Manifest;
import io.flipstore.storage.UnsupportedFormatException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes builds from the bucket during one term: those that are purged or past retention, those
 * that were never published, and the remains of builders that died. Thread-safe.
 *
 * <p>A build is claimed on the leader's thread, where the reconciler says that nothing needs it and
 * where later publishes see the claim. Ages use the blob store's clock, not this machine's.
 */
public final class BucketCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(BucketCleaner.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private static final Duration SCAN_RETRY_DELAY = Duration.ofSeconds(30);

  /** How long a build may wait for its publish, however many newer builds its table has. */
  private static final Duration MIN_AGE_FOR_COUNT_LIMIT = Duration.ofDays(1);

  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final DeletionClaims claims = new DeletionClaims();
  private final BackgroundCalls<String, PurgeResult> purges = new BackgroundCalls<>(Duration.ZERO);
  private final LeaderLoop loop;
  private final BlobStore store;
  private final BuildRepository repository;
  private final BucketWitness witness;

  public BucketCleaner(LeaderLoop loop, BlobStore store, BucketWitness witness) {
    this.loop = loop;
    this.store = store;
    this.witness = witness;
    repository = new BuildRepository(store);
  }

  /**
   * Cleans up until the term ends, listing the bucket every {@code scanInterval}. Each pass first
   * writes the missing records of {@code recorder}.
   */
  public void runUntilTermEnds(
      TableRecorder recorder, Duration scanInterval, Duration unpublishedRetention) {
    long nextScanNanos = System.nanoTime();
    boolean isStateChecked = false;
    while (!loop.isEnded()) {
      // A state that is older than the bucket's records does not know which builds are in use.
      isStateChecked =
          isStateChecked
              || tryStep(() -> loop.checkRecordedVersions(witness.readHighestVersions()));
      if (isStateChecked) {
        tryStep(recorder::recordTables);
        if (System.nanoTime() - nextScanNanos >= 0) {
          boolean isScanned = tryStep(() -> deleteUnpublishedBuilds(unpublishedRetention));
          Duration delay =
              isScanned ? scanInterval : Collections.min(List.of(scanInterval, SCAN_RETRY_DELAY));
          nextScanNanos = System.nanoTime() + delay.toNanos();
        }
        tryStep(this::deleteExpiredBuilds);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Runs {@code step}, and returns false after logging its failure. */
  private boolean tryStep(Step step) {
    try {
      step.run();
      return true;
    } catch (IOException | RuntimeException e) {
      if (!loop.isEnded()) {
        errorLog.warn("Bucket cleanup failed, and will be retried: " + Errors.describe(e));
      }
      return false;
    }
  }

  /**
   * Runs every step, so that one failing object does not stop the others, and throws the first
   * failure.
   */
  private static void runAllSteps(List<Step> steps) throws IOException {
    IOException firstFailure = null;
    for (Step step : steps) {
      try {
        step.run();
      } catch (IOException e) {
        firstFailure = Objects.requireNonNullElse(firstFailure, e);
      }
    }
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  /** Starts or polls the deletion of the purged and the old unpublished builds of a table. */
  public PurgeResult purgeBucket(String table) {
    return purges
        .pollResult(table, () -> deleteOldBuilds(table))
        .orElseGet(() -> new PurgeResult(List.of()));
  }

  DeletionClaims getClaims() {
    return claims;
  }

  void deleteExpiredBuilds() throws IOException {
    deleteExpiredBuilds(_ -> true);
  }

  private void deleteExpiredBuilds(Predicate<String> isTableSelected) throws IOException {
    List<Step> steps = new ArrayList<>();
    loop.callReconciler(Reconciler::getExpiredBuilds)
        .forEach((table, buildIds) -> {
          if (isTableSelected.test(table)) {
            buildIds.forEach(buildId -> steps.add(() -> deleteExpiredBuild(table, buildId)));
          }
        });
    runAllSteps(steps);
  }

  private void deleteExpiredBuild(String table, BuildId buildId) throws IOException {
    // Release 0.1.0 published builds without binding their ids.
    Optional<Manifest> manifest = readIntactManifest(table, buildId);
    if (manifest.isPresent()) {
      repository.bindBuildId(manifest.get());
    }
    if (deleteBuild(table, buildId)) {
      loop.runCommand(reconciler -> reconciler.markBuildsDeleted(table, Set.of(buildId)));
    }
  }

  void deleteUnpublishedBuilds(Duration retention) throws IOException {
    Instant now = witness.writeMarker(loop.getCommittedZxid());
    runAllSteps(
        repository.listTables().stream()
            .<Step>map(table -> () -> deleteUnpublishedBuilds(table, retention, now))
            .toList());
  }

  private void deleteUnpublishedBuilds(String table, Duration retention, Instant now)
      throws IOException {
    List<StoredBuild> builds = repository.listBuilds(table);
    List<StoredBuild> newestBuilds =
        builds.stream()
            .filter(StoredBuild::hasManifest)
            .sorted(Comparator.comparing(StoredBuild::lastModified).reversed())
            .limit(TablePolicies.getPolicy(loop.getCommittedState(), table).retainedBuildCount())
            .toList();
    Predicate<StoredBuild> isOld =
        build ->
            build.lastModified().plus(retention).isBefore(now)
                || (!newestBuilds.contains(build)
                    && build.lastModified().plus(MIN_AGE_FOR_COUNT_LIMIT).isBefore(now));
    deleteBuilds(
        table,
        builds,
        build -> !build.isInProgress(now) && (!build.hasManifest() || isOld.test(build)));
  }

  private PurgeResult deleteOldBuilds(String table) throws IOException {
    deleteExpiredBuilds(table::equals);
    Instant now = witness.writeMarker(loop.getCommittedZxid());
    List<StoredBuild> builds = repository.listBuilds(table);
    Set<BuildId> buildsToKeep = loop.callReconciler(Reconciler::getBuildsToKeep);
    Map<BuildId, Instant> creationTimes = new HashMap<>();
    for (StoredBuild build : builds) {
      creationTimes.put(
          build.buildId(),
          readIntactManifest(table, build.buildId())
              .map(Manifest::createdAt)
              .orElse(build.lastModified()));
    }
    // An unpublished build that is newer than every served one is about to be published.
    Instant cutoff =
        buildsToKeep.stream()
            .map(creationTimes::get)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(Instant.MAX);
    creationTimes.values().removeIf(time -> time.isAfter(cutoff));
    Predicate<StoredBuild> isObsolete =
        build -> !build.hasManifest() || creationTimes.containsKey(build.buildId());
    Predicate<StoredBuild> isUnfinished =
        build ->
            build.isInProgress(now, BuildMarker.PURGE_EXPIRY)
                && !buildsToKeep.contains(build.buildId());
    List<BuildId> deletedBuilds =
        deleteBuilds(table, builds, isObsolete.and(isUnfinished.negate()));
    List<BuildId> unfinishedBuilds =
        builds.stream().filter(isObsolete.and(isUnfinished)).map(StoredBuild::buildId).toList();
    List<BuildId> keptBuilds =
        builds.stream()
            .map(StoredBuild::buildId)
            .filter(id -> !deletedBuilds.contains(id) && !unfinishedBuilds.contains(id))
            .toList();
    deleteNoncurrentVersions(table);
    return new PurgeResult(deletedBuilds, unfinishedBuilds.isEmpty(), unfinishedBuilds, keptBuilds);
  }

  /** Is synchronized so that no other thread turns objects into noncurrent versions meanwhile. */
  private synchronized void deleteNoncurrentVersions(String table) throws IOException {
    List<BlobVersion> versions = List.of();
    try {
      versions = store.listNoncurrentVersions(BucketLayout.getBuildsPrefix(table));
      // Deleting a delete marker before the versions below it would restore the object.
      for (BlobVersion version :
          versions.stream().sorted(Comparator.comparing(BlobVersion::isDeleteMarker)).toList()) {
        store.deleteVersion(version);
      }
    } catch (IOException e) {
      // A bucket without versioning need neither implement nor permit the listing.
      if (!versions.isEmpty() || store.isVersioned(BucketWitness.MARKER_KEY)) {
        throw new IOException(
            "The bucket has versioning, and noncurrent versions remain under "
                + BucketLayout.getBuildsPrefix(table)
                + "; coordinators need s3:ListBucketVersions and s3:DeleteObjectVersion: "
                + Errors.describe(e),
            e);
      }
    }
  }

  private Optional<Manifest> readIntactManifest(String table, BuildId buildId) throws IOException {
    try {
      return repository.readManifest(table, buildId);
    } catch (CorruptFileException | UnsupportedFormatException e) {
      return Optional.empty();
    }
  }

  /** Deletes the builds that satisfy {@code isObsolete}, unless the cluster needs them. */
  private List<BuildId> deleteBuilds(
      String table, List<StoredBuild> builds, Predicate<StoredBuild> isObsolete)
      throws IOException {
    List<BuildId> deletedBuilds = new ArrayList<>();
    runAllSteps(
        builds.stream()
            .filter(isObsolete)
            .<Step>map(build ->
                () -> {
                  if (deleteBuild(table, build.buildId())) {
                    deletedBuilds.add(build.buildId());
                  }
                })
            .toList());
    return deletedBuilds;
  }

  /** Returns false if the cluster still needs the build. */
  private synchronized boolean deleteBuild(String table, BuildId buildId) throws IOException {
    try {
      return claimBuild(buildId) && deleteClaimedBuild(table, buildId);
    } finally {
      claims.releaseClaim(buildId);
    }
  }

  private boolean deleteClaimedBuild(String table, BuildId buildId) throws IOException {
    // A later leader knows nothing of the claim, and refuses the build only once its manifest is
    // gone. So the files are deleted only if this term is proved to have outlasted the manifest.
    String manifestKey = BucketLayout.getManifestKey(table, buildId);
    Optional<byte[]> manifest = store.get(manifestKey);
    boolean isConfirmed = false;
    try {
      store.delete(manifestKey);
      isConfirmed = claimBuild(buildId);
    } finally {
      if (!isConfirmed && manifest.isPresent()) {
        store.put(manifestKey, manifest.get());
      }
    }
    if (isConfirmed) {
      repository.deleteBuild(table, buildId);
      LOG.info("Deleted build {} of table {} from the bucket", buildId, table);
    }
    return isConfirmed;
  }

  private boolean claimBuild(BuildId buildId) {
    return loop.callReconciler(reconciler -> {
      boolean isUnused = !reconciler.getBuildsToKeep().contains(buildId);
      if (isUnused) {
        claims.addClaim(buildId);
      }
      return isUnused;
    });
  }
}
