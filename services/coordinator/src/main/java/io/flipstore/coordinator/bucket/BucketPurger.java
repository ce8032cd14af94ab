package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildMarker;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.PushMarkers;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.TableRecord;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out the bucket's part of {@code flipstore purge} during one term. Thread-safe. */
public final class BucketPurger {
  private final BackgroundCalls<String, PurgeResult> purges = new BackgroundCalls<>(Duration.ZERO);
  private final LeaderLoop loop;
  private final BuildRepository repository;
  private final PushMarkers pushMarkers;
  private final BucketWitness witness;
  private final BuildDeleter deleter;

  public BucketPurger(
      LeaderLoop loop, BlobStore store, BucketWitness witness, BuildDeleter deleter) {
    this.loop = loop;
    this.witness = witness;
    this.deleter = deleter;
    repository = new BuildRepository(store);
    pushMarkers = new PushMarkers(store);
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
    witness.checkForLoss(loop.getCommittedState());
    deleter.deleteExpiredBuilds(table);
    Instant now = witness.writeMarker(loop.getCommittedZxid());
    List<StoredBuild> builds = repository.listBuilds(table);
    Set<BuildId> buildsToKeep =
        loop.callReconciler(reconciler -> reconciler.getBuildsToKeep(table));
    Map<BuildId, Instant> creationTimes = new HashMap<>();
    for (StoredBuild build : builds) {
      creationTimes.put(build.buildId(), repository.readCreationTime(table, build));
    }
    // A build whose manifest is on a lost endpoint looks unfinished.
    witness.checkForLoss(loop.getCommittedState());
    // An unpublished build that is newer than every served one is about to be published.
    PurgeCutoff cutoff =
        PurgeCutoff.computeCutoff(
            findTable(table),
            loop.callReconciler(reconciler -> reconciler.getPurgeCutoffBuilds(table)),
            creationTimes);
    List<BuildId> unorderedBuilds =
        builds.stream()
            .filter(StoredBuild::hasManifest)
            .map(StoredBuild::buildId)
            .filter(id -> cutoff.isOrderUnknown(requireNonNull(creationTimes.get(id))))
            .toList();
    creationTimes.values().removeIf(time -> time.isAfter(cutoff.earliestTime()));
    Predicate<StoredBuild> isObsolete =
        build ->
            !build.hasManifest()
                || creationTimes.containsKey(build.buildId())
                || deleter.isPurged(table, build);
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
    Set<BuildId> pendingBuilds = new TreeSet<>(unfinishedBuilds);
    List<BuildId> stoppedPushes = new ArrayList<>();
    for (PushMarkers.StoredMarker push : prunePushMarkers(table)) {
      BuildId buildId = push.marker().buildId();
      if (isRunning(push, builds, now)) {
        pendingBuilds.add(buildId);
      } else {
        stoppedPushes.add(buildId);
      }
    }
    deleteOrphanedPatches(table, keptBuilds);
    deleter.deleteNoncurrentVersions(table);
    witness.checkForLoss(loop.getCommittedState());
    if (!unorderedBuilds.isEmpty()) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "Unpublished builds %s of table %s are kept: a restore found no creation time of the served build, so they may be older or newer. Publish a build or drop the table, and repeat the purge"
              .formatted(unorderedBuilds, table));
    }
    return new PurgeResult(
        deletedBuilds,
        pendingBuilds.isEmpty(),
        List.copyOf(pendingBuilds),
        keptBuilds,
        stoppedPushes);
  }

  private @Nullable TableRecord findTable(String table) {
    return loop.getCommittedState().tables().stream()
        .filter(known -> known.name().equals(table))
        .findAny()
        .orElse(null);
  }

  /**
   * Returns the markers of the pushes that began after every published build, and deletes the
   * others. Deletes all if the table serves nothing that a push could replace.
   */
  private List<PushMarkers.StoredMarker> prunePushMarkers(String table) throws IOException {
    List<PushMarkers.StoredMarker> markers = pushMarkers.listMarkers(table);
    TableRecord record = findTable(table);
    List<PushMarkers.StoredMarker> remainingMarkers = new ArrayList<>();
    for (PushMarkers.StoredMarker push : markers) {
      if (record == null
          || record.versions().stream().allMatch(version -> version.stage() == VersionState.REMOVED)
          || record.versions().stream()
              .anyMatch(version ->
                  version.publication().build().builtAtMillis() >= push.marker().startMillis())) {
        pushMarkers.deleteMarker(push.marker());
      } else {
        remainingMarkers.add(push);
      }
    }
    return remainingMarkers;
  }

  private static boolean isRunning(
      PushMarkers.StoredMarker push, List<StoredBuild> builds, Instant now) {
    return Stream.concat(
            Stream.of(push.lastModified()),
            builds.stream()
                .filter(build -> build.buildId().equals(push.marker().buildId()))
                .map(StoredBuild::lastModified))
        .anyMatch(time -> now.isBefore(time.plus(BuildMarker.PURGE_EXPIRY)));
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
