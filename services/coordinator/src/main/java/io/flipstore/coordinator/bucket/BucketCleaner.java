package io.flipstore.coordinator.bucket;

import io.flipstore.blobstore.BlobStore;
import io.flipstore.blobstore.BucketLayout;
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

  /** How long a build may wait for its publish, however many newer builds its table has. */
  private static final Duration MIN_AGE_FOR_COUNT_LIMIT = Duration.ofDays(1);

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final DeletionClaims claims = new DeletionClaims();
  private final BackgroundCalls<String, List<BuildId>> purges =
      new BackgroundCalls<>(Duration.ZERO);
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
   * writes the missing records of {@code drops}.
   */
  public void runUntilTermEnds(
      DropRecorder drops, Duration scanInterval, Duration unpublishedRetention) {
    long nextScanNanos = System.nanoTime();
    boolean isStateChecked = false;
    while (!loop.isEnded()) {
      try {
        if (!isStateChecked) {
          loop.checkRecordedVersions(witness.readHighestVersions());
          isStateChecked = true;
        }
        drops.recordDrops();
        if (System.nanoTime() - nextScanNanos >= 0) {
          deleteUnpublishedBuilds(unpublishedRetention);
          nextScanNanos = System.nanoTime() + scanInterval.toNanos();
        }
        deleteExpiredBuilds();
      } catch (IOException | RuntimeException e) {
        if (!loop.isEnded()) {
          errorLog.warn("Bucket cleanup failed, and will be retried: " + Errors.describe(e));
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Starts or polls the deletion of the purged and the old unpublished builds of a table. */
  public PurgeResult purgeBucket(String table) {
    return purges
        .pollResult(table, () -> deleteOldBuilds(table))
        .map(buildIds -> new PurgeResult(buildIds, true))
        .orElseGet(() -> new PurgeResult(List.of(), false));
  }

  DeletionClaims getClaims() {
    return claims;
  }

  void deleteExpiredBuilds() throws IOException {
    for (var table : loop.callReconciler(Reconciler::getExpiredBuilds).entrySet()) {
      for (BuildId buildId : table.getValue()) {
        if (deleteBuild(table.getKey(), buildId)) {
          loop.runCommand(
              reconciler -> reconciler.markBuildsDeleted(table.getKey(), Set.of(buildId)));
        }
      }
    }
  }

  void deleteUnpublishedBuilds(Duration retention) throws IOException {
    Instant now = witness.writeMarker(loop.getCommittedZxid());
    for (String table : repository.listTables()) {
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
      deleteBuilds(table, builds, isOld, now);
    }
  }

  private List<BuildId> deleteOldBuilds(String table) throws IOException {
    deleteExpiredBuilds();
    Instant now = witness.writeMarker(loop.getCommittedZxid());
    List<StoredBuild> builds = repository.listBuilds(table);
    Set<BuildId> buildsToKeep = loop.callReconciler(Reconciler::getBuildsToKeep);
    Map<BuildId, Instant> creationTimes = new HashMap<>();
    for (StoredBuild build : builds) {
      creationTimes.put(build.buildId(), readCreationTime(table, build));
    }
    // An unpublished build that is newer than every served one is about to be published.
    Instant cutoff =
        buildsToKeep.stream()
            .map(creationTimes::get)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(Instant.MAX);
    creationTimes.values().removeIf(time -> time.isAfter(cutoff));
    return deleteBuilds(table, builds, build -> creationTimes.containsKey(build.buildId()), now);
  }

  private Instant readCreationTime(String table, StoredBuild build) throws IOException {
    try {
      return repository
          .readManifest(table, build.buildId())
          .map(Manifest::createdAt)
          .orElse(build.lastModified());
    } catch (CorruptFileException | UnsupportedFormatException e) {
      return build.lastModified();
    }
  }

  /** Deletes the abandoned builds and the finished ones that satisfy {@code isOld}. */
  private List<BuildId> deleteBuilds(
      String table, List<StoredBuild> builds, Predicate<StoredBuild> isOld, Instant now)
      throws IOException {
    List<BuildId> deletedBuilds = new ArrayList<>();
    for (StoredBuild build : builds) {
      boolean isObsolete = !build.hasManifest() || isOld.test(build);
      if (isObsolete && !build.isInProgress(now) && deleteBuild(table, build.buildId())) {
        deletedBuilds.add(build.buildId());
      }
    }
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
