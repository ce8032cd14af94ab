package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildMarker;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.StagedBuildRecord;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Carries out the bucket's part of {@code flipstore purge} during one term. Thread-safe. */
public final class BucketPurger {
  private final BackgroundCalls<String, PurgeResult> purges = new BackgroundCalls<>(Duration.ZERO);
  private final LeaderLoop loop;
  private final BuildRepository repository;
  private final BucketWitness witness;
  private final BuildDeleter deleter;

  public BucketPurger(
      LeaderLoop loop, BlobStore store, BucketWitness witness, BuildDeleter deleter) {
    this.loop = loop;
    this.witness = witness;
    this.deleter = deleter;
    repository = new BuildRepository(store);
  }

  /** Starts or polls the deletion of the purged and the old unpublished builds of a table. */
  public PurgeResult purgeBucket(String table) {
    // A state that is older than the bucket's records does not know which builds are in use.
    if (!loop.isBucketChecked()) {
      throw new AdminException(
          AdminException.Code.UNAVAILABLE,
          "The leader has not yet compared its state with the bucket's records");
    }
    return purges
        .pollResult(table, () -> deleteOldBuilds(table))
        .orElseGet(() -> new PurgeResult(List.of()));
  }

  /**
   * Makes the next {@link #purgeBucket} start anew, since a running one may keep a barred build.
   */
  public void restartPurge(String table) {
    purges.discardResult(table);
  }

  private PurgeResult deleteOldBuilds(String table) throws IOException {
    deleter.deleteExpiredBuilds(table::equals);
    Instant now = witness.writeMarker(loop.getCommittedZxid());
    List<StoredBuild> builds = repository.listBuilds(table);
    Set<BuildId> buildsToKeep =
        loop.callReconciler(reconciler -> reconciler.getBuildsToKeep(table));
    Map<BuildId, Instant> creationTimes = new HashMap<>();
    for (StoredBuild build : builds) {
      creationTimes.put(build.buildId(), repository.readCreationTime(table, build));
    }
    // An unpublished build that is newer than every served one is about to be published.
    Instant cutoff =
        loop.callReconciler(reconciler -> reconciler.getPurgeCutoffBuilds(table)).stream()
            .flatMap(buildId ->
                Optional.ofNullable(creationTimes.get(buildId))
                    .or(() -> findRecordedCreationTime(table, buildId))
                    .stream())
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
        deleter.deleteBuilds(table, builds, isObsolete.and(isUnfinished.negate()));
    List<BuildId> unfinishedBuilds =
        builds.stream().filter(isObsolete.and(isUnfinished)).map(StoredBuild::buildId).toList();
    List<BuildId> keptBuilds =
        builds.stream()
            .map(StoredBuild::buildId)
            .filter(id -> !deletedBuilds.contains(id) && !unfinishedBuilds.contains(id))
            .toList();
    deleteOrphanedPatches(table, keptBuilds);
    deleter.deleteNoncurrentVersions(table);
    witness.checkForLoss(loop.getCommittedState());
    return new PurgeResult(deletedBuilds, unfinishedBuilds.isEmpty(), unfinishedBuilds, keptBuilds);
  }

  /** Returns the creation time that the state has, for a build that the bucket has lost. */
  private Optional<Instant> findRecordedCreationTime(String table, BuildId buildId) {
    return loop.getCommittedState().tables().stream()
        .filter(known -> known.name().equals(table))
        .flatMap(known ->
            Stream.concat(
                known.versions().stream().map(version -> version.publication().build()),
                Stream.ofNullable(known.stagedBuild()).map(StagedBuildRecord::build)))
        .filter(build -> build.buildId().equals(buildId))
        .filter(build -> build.builtAtMillis() != 0) // A restore found no manifest.
        .map(build -> Instant.ofEpochMilli(build.builtAtMillis()))
        .findAny();
  }

  /** A patch shows the position and length of each row that only its base had. */
  private void deleteOrphanedPatches(String table, List<BuildId> keptBuilds) throws IOException {
    for (BuildId buildId : keptBuilds) {
      if (deleter
          .readIntactManifest(table, buildId)
          .map(Manifest::baseBuildId)
          .filter(keptBuilds::contains)
          .isEmpty()) {
        repository.deletePatches(table, buildId);
      }
    }
  }
}
