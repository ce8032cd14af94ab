package io.flipstore.coordinator.bucket;

import io.flipstore.blobstore.BlobStore;
import io.flipstore.control.admin.AdminException;
import io.flipstore.control.admin.PublishRequest;
import io.flipstore.control.admin.RollbackRequest;
import io.flipstore.control.status.PublishResult;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.service.Errors;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Handles publishes and rollbacks for one term. It reads the bucket on other threads than the
 * leader's, and answers WAITING while that is slow. Thread-safe.
 */
public final class PublishService {
  private static final Duration CHECK_LIFETIME = Duration.ofSeconds(30);
  private static final Duration ROLLBACK_RECORD_TIMEOUT = Duration.ofMillis(500);

  private record CheckKey(String table, BuildId buildId, String idempotencyKey) {}

  private record CheckedBuild(long claimSequence, BuildDescription description) {}

  private final BackgroundCalls<CheckKey, CheckedBuild> checks =
      new BackgroundCalls<>(CHECK_LIFETIME);
  private final LeaderLoop loop;
  private final BuildChecker checker;
  private final DeletionClaims claims;

  public PublishService(LeaderLoop loop, BlobStore store, BucketCleaner cleaner) {
    this.loop = loop;
    claims = cleaner.getClaims();
    checker = new BuildChecker(store);
  }

  public Optional<PublishResult> findPublish(String table, String idempotencyKey) {
    return findDecision(table, idempotencyKey).map(this::deferUntilWitnessed);
  }

  public PublishResult publishBuild(PublishRequest request) {
    CheckKey key = new CheckKey(request.table(), request.buildId(), request.idempotencyKey());
    return findDecision(request.table(), request.idempotencyKey())
        .or(() ->
            decideAfterCheck(
                key,
                (reconciler, build) ->
                    loop.isBucketChecked()
                        ? reconciler.publish(request, build)
                        : createResult(
                            key,
                            PublishResult.State.WAITING,
                            "the leader has not yet compared its state with the bucket's records")))
        .orElseGet(() -> createWaitingResult(key));
  }

  /** Returns empty while the build is being checked. */
  public Optional<PublishResult> planPublish(PublishRequest request) {
    return decideAfterCheck(
        new CheckKey(request.table(), request.buildId(), request.idempotencyKey()),
        (reconciler, build) -> reconciler.dryRunPublish(request, build));
  }

  /** Needs the bucket only if the servers no longer hold the target's files. */
  public PublishResult rollBackTable(RollbackRequest request) {
    long startNanos = System.nanoTime();
    PublishResult result = decideRollback(request);
    // With a healthy blob store, the bucket witnesses the rollback before it is acknowledged.
    boolean isRecordDue = result.state() == PublishResult.State.PUBLISHED;
    while (isRecordDue && System.nanoTime() - startNanos < ROLLBACK_RECORD_TIMEOUT.toNanos()) {
      isRecordDue =
          loop.callReconciler(Reconciler::getUnwrittenPublishRecords).stream()
              .anyMatch(record -> record.table().equals(request.table()));
    }
    return deferUntilWitnessed(result);
  }

  private Optional<PublishResult> findDecision(String table, String idempotencyKey) {
    return loop.callReconciler(
        reconciler -> Optional.ofNullable(reconciler.findPublish(table, idempotencyKey)));
  }

  /**
   * Reports a committed version as RESERVED while only the coordinators' disks are sure to hold it.
   */
  private PublishResult deferUntilWitnessed(PublishResult result) {
    Long version = result.version();
    if (result.state() != PublishResult.State.PUBLISHED
        || version == null
        || hasPublishRecord(result.table(), version)
        || loop.isWitnessedByServers(result.table(), version)) {
      return result;
    }
    return new PublishResult(
        result.table(),
        result.buildId(),
        PublishResult.State.RESERVED,
        version,
        "the swap has started, but neither the bucket nor half of the servers have recorded the version yet",
        result.requiredBytes(),
        result.requiredBytesPerServer(),
        result.estimatedMillis());
  }

  private boolean hasPublishRecord(String table, long version) {
    return loop.callReconciler(Reconciler::getUnwrittenPublishRecords).stream()
        .noneMatch(record -> record.version() == version && record.table().equals(table));
  }

  private PublishResult decideRollback(RollbackRequest request) {
    Optional<BuildId> buildToLoad =
        loop.callReconciler(
            reconciler -> Optional.ofNullable(reconciler.findRollbackBuildToLoad(request)));
    if (buildToLoad.isEmpty()) {
      return loop.callReconciler(reconciler -> reconciler.rollback(request, null));
    }
    CheckKey key = new CheckKey(request.table(), buildToLoad.get(), request.idempotencyKey());
    return decideAfterCheck(key, (reconciler, build) -> reconciler.rollback(request, build))
        .orElseGet(() -> createWaitingResult(key));
  }

  private Optional<PublishResult> decideAfterCheck(
      CheckKey key, BiFunction<Reconciler, BuildDescription, PublishResult> decision) {
    Optional<CheckedBuild> build;
    try {
      build =
          checks.pollResult(
              key,
              () ->
                  new CheckedBuild(
                      claims.getSequence(), checker.checkBuild(key.table(), key.buildId())));
    } catch (AdminException e) {
      if (e.getCode() != AdminException.Code.REJECTED) {
        throw e;
      }
      return Optional.of(createResult(key, PublishResult.State.REJECTED, Errors.describe(e)));
    }
    if (build.isEmpty()) {
      return Optional.empty();
    }
    Optional<PublishResult> result =
        loop.callReconciler(reconciler ->
            build
                .filter(checked -> !claims.wasClaimedSince(key.buildId(), checked.claimSequence()))
                .map(checked -> decision.apply(reconciler, checked.description())));
    if (result.isEmpty() || result.get().state() != PublishResult.State.WAITING) {
      checks.discardResult(key);
    }
    return result;
  }

  private static PublishResult createWaitingResult(CheckKey key) {
    return createResult(key, PublishResult.State.WAITING, "the build's files are being checked");
  }

  private static PublishResult createResult(
      CheckKey key, PublishResult.State state, String reason) {
    return new PublishResult(key.table(), key.buildId(), state, null, reason, 0, 0, 0);
  }
}
