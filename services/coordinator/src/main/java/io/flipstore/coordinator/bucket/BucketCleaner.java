package io.flipstore.coordinator.bucket;

import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.coordinator.leader.TablePolicies;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.StoredBuild;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies retention to the bucket during one term: deletes the builds that are purged or expired,
 * those that were never published, and the remains of builders that died. Ages use the blob store's
 * clock, not this machine's.
 */
public final class BucketCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(BucketCleaner.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /**
   * The delay of a term's first scan, and of the retry of a failed one. A scan lists every file of
   * every build, so it waits until the servers have reported to the new leader.
   */
  private static final Duration SCAN_DELAY = Duration.ofSeconds(30);

  /** How long a build may wait for its publish, however many newer builds its table has. */
  private static final Duration MIN_AGE_FOR_COUNT_LIMIT = Duration.ofDays(1);

  /** Bounds the listings in the heap. */
  private static final int MAX_CONCURRENT_SCANS = 8;

  /** Differs from the name of every table, which names the step of its deletions. */
  private static final String SCAN_STEP = "";

  private final RepeatedErrorLog errorLog = new RepeatedErrorLog(LOG);
  private final Set<String> busyTables = ConcurrentHashMap.newKeySet();

  /** The error of each step whose last run failed. */
  private final Map<String, String> errorsByStep = new ConcurrentSkipListMap<>();

  private volatile boolean isScanning;
  private final LeaderLoop loop;
  private final BlobStore store;
  private final BuildDeleter deleter;
  private final BuildRepository repository;
  private final BucketWitness witness;

  public BucketCleaner(
      LeaderLoop loop, BlobStore store, BucketWitness witness, BuildDeleter deleter) {
    this.loop = loop;
    this.store = store;
    this.deleter = deleter;
    this.witness = witness;
    repository = new BuildRepository(store);
  }

  /** Cleans up until the term ends, listing the bucket every {@code scanInterval}. */
  public void runUntilTermEnds(Duration scanInterval, Duration unpublishedRetention) {
    Duration shortDelay = Collections.min(List.of(scanInterval, SCAN_DELAY));
    long nextScanNanos = System.nanoTime() + shortDelay.toNanos();
    // A state that is older than the bucket's records does not know which builds are in use.
    while (!loop.isEnded() && !tryStep(this::checkState)) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    Thread.ofVirtual().name("build-expiry").start(this::startDeletionsUntilTermEnds);
    boolean isMarkerWritten = false;
    while (!loop.isEnded()) {
      isMarkerWritten = isMarkerWritten || tryStep(this::writeMarker);
      if (System.nanoTime() - nextScanNanos >= 0) {
        isScanning = true;
        boolean isScanned =
            tryReportedStep(SCAN_STEP, () -> deleteUnpublishedBuilds(unpublishedRetention));
        isScanning = false;
        nextScanNanos = System.nanoTime() + (isScanned ? scanInterval : shortDelay).toNanos();
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns why the deletion of builds fails or waits, for {@code status}. */
  public Optional<String> findProblem() {
    return errorsByStep.values().stream()
        .findFirst()
        .or(() ->
            store
                .findRetriedError()
                .filter(_ -> isScanning || !busyTables.isEmpty())
                .map(error -> "requests to the bucket are being retried after " + error));
  }

  private void startDeletionsUntilTermEnds() {
    while (!loop.isEnded()) {
      tryStep(() -> {
        Map<String, BucketStep> stepsByTable = deleter.createDeletionSteps();
        errorsByStep
            .keySet()
            .removeIf(name -> !name.equals(SCAN_STEP) && !stepsByTable.containsKey(name));
        stepsByTable.forEach(this::startDeletion);
      });
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Does nothing while the previous step of {@code table} is running. */
  private void startDeletion(String table, BucketStep step) {
    if (busyTables.add(table)) {
      Thread.ofVirtual()
          .name("build-deletion")
          .start(() -> {
            try {
              tryReportedStep(table, step);
            } finally {
              busyTables.remove(table);
            }
          });
    }
  }

  void checkState() throws IOException {
    BucketWitness.RecordedState recorded = witness.readRecordedState();
    witness.markEndpoints(loop.getCommittedState());
    loop.runCommand(Reconciler::recordEndpointMarkers);
    loop.checkRecordedRevision(recorded.revision());
    loop.checkRecordedVersions(recorded.tables());
  }

  private Instant writeMarker() throws IOException {
    witness.checkForLoss(loop.getCommittedState());
    return witness.writeMarker(loop.getCommittedZxid());
  }

  private boolean tryReportedStep(String name, BucketStep step) {
    return tryStep(() -> {
      try {
        step.run();
        errorsByStep.remove(name);
      } catch (IOException | RuntimeException e) {
        errorsByStep.put(name, Errors.describe(e));
        throw e;
      }
    });
  }

  /** Runs {@code step}, and returns false after logging its failure. */
  private boolean tryStep(BucketStep step) {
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

  void deleteUnpublishedBuilds(Duration retention) throws IOException {
    Instant now = writeMarker();
    BucketStep.runAllSteps(
        MAX_CONCURRENT_SCANS,
        repository.listTables().stream()
            .<BucketStep>map(table -> () -> deleteUnpublishedBuilds(table, retention, now))
            .toList());
  }

  private void deleteUnpublishedBuilds(String table, Duration retention, Instant now)
      throws IOException {
    List<StoredBuild> builds = repository.listBuilds(table);
    int retainedCount =
        TablePolicies.getPolicy(loop.getCommittedState(), table).retainedBuildCount();
    List<StoredBuild> newestBuilds =
        builds.size() <= retainedCount
            ? builds
            : repository.sortFinishedBuilds(table, builds).stream().limit(retainedCount).toList();
    Predicate<StoredBuild> isOld =
        build ->
            build.lastModified().plus(retention).isBefore(now)
                || (!newestBuilds.contains(build)
                    && build.lastModified().plus(MIN_AGE_FOR_COUNT_LIMIT).isBefore(now));
    // A build whose manifest is on a lost endpoint looks unfinished.
    witness.checkForLoss(loop.getCommittedState());
    deleter.deleteBuilds(
        table,
        builds,
        build ->
            !build.isInProgress(now)
                && (!build.hasManifest() || isOld.test(build) || deleter.isPurged(table, build)));
    SuppressionCleaner.deleteUnusedFiles(loop, store, table, now);
  }
}
