package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.admin.StageRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.coordinator.leader.CurrentRequest;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.BuildDeletion;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Handles publishes, rollbacks and stage requests for one term. It reads the bucket on other
 * threads than the leader's, and answers WAITING while that is slow. Thread-safe.
 */
public final class PublishService {
  private static final Duration CHECK_LIFETIME = Duration.ofSeconds(30);
  private static final Duration ROLLBACK_RECORD_TIMEOUT = Duration.ofMillis(500);

  /** {@code startsSwap} is false for a stage request and a dry run. */
  private record CheckKey(
      NavigableMap<String, BuildId> builds, String idempotencyKey, boolean startsSwap) {}

  private record CheckedBuilds(long claimSequence, Map<String, BuildDescription> descriptions) {}

  private final BackgroundCalls<CheckKey, CheckedBuilds> checks =
      new BackgroundCalls<>(CHECK_LIFETIME);
  private final LeaderLoop loop;
  private final BlobStore store;
  private final BuildChecker checker;
  private final DeletionClaims claims;

  public PublishService(LeaderLoop loop, BlobStore store, BuildDeleter deleter) {
    this.loop = loop;
    this.store = store;
    claims = deleter.getClaims();
    // An outage delays a publish, whose build may have taken hours.
    checker = new BuildChecker(store.withLongRetries());
  }

  public Optional<PublishResult> findPublish(String table, String idempotencyKey) {
    return findDecision(Set.of(table), idempotencyKey).map(this::deferUntilWitnessed);
  }

  public PublishResult publishBuilds(DatasetPublishRequest request) {
    PublishResult result;
    try {
      result = decidePublish(request);
    } catch (AdminException e) {
      if (e.getCode() == AdminException.Code.BLOB_STORE_ERROR) {
        loop.runCommand(reconciler -> reconciler.recordUnfinishedPublish(request));
      }
      throw e;
    }
    if (result.state() == PublishResult.State.WAITING) {
      loop.runCommand(reconciler -> reconciler.recordUnfinishedPublish(request));
    }
    return result;
  }

  /**
   * Records a push whose build failed. Its error stays with the builder, since it can quote rows.
   */
  public PublishResult rejectFailedBuild(DatasetPublishRequest request) {
    String reason = "the build of a push failed; the output of that command has the error";
    loop.runCommand(reconciler -> reconciler.recordRejection(request, reason));
    return request.createResult(PublishResult.State.REJECTED, reason);
  }

  private PublishResult decidePublish(DatasetPublishRequest request) {
    CheckKey key = new CheckKey(request.builds(), request.idempotencyKey(), true);
    return findDecision(request.builds().keySet(), request.idempotencyKey())
        .or(() ->
            decideAfterCheck(
                key,
                builds ->
                    reconciler ->
                        loop.isBucketChecked()
                            ? reconciler.publishBuilds(request, builds)
                            : request.createResult(
                                PublishResult.State.WAITING,
                                "the leader has not yet compared its state with the bucket's records"),
                reason ->
                    loop.runCommand(reconciler -> reconciler.recordRejection(request, reason))))
        .orElseGet(() -> createWaitingResult(key));
  }

  /** Returns the publishes whose builds are being checked, which the reconciler has yet to see. */
  public List<PublishResult> getUncheckedPublishes() {
    return checks.getRunningKeys().stream()
        .filter(CheckKey::startsSwap)
        .map(this::createWaitingResult)
        .toList();
  }

  public PublishResult stageBuild(StageRequest request) {
    CheckKey key =
        new CheckKey(new TreeMap<>(Map.of(request.table(), request.buildId())), "", false);
    return decideAfterCheck(
            key,
            builds ->
                CurrentRequest.applyOnce(
                    request.table(),
                    reconciler ->
                        decideStaging(
                            reconciler, request, requireNonNull(builds.get(request.table()))),
                    result -> result.state() == PublishResult.State.STAGED,
                    _ ->
                        PublishResult.create(
                            request.table(), request.buildId(), PublishResult.State.STAGED, null)),
            _ -> {})
        .orElseGet(() -> createWaitingResult(key));
  }

  private static PublishResult decideStaging(
      Reconciler reconciler, StageRequest request, BuildDescription build) {
    return reconciler.getState().tables().stream()
        .filter(table -> request.keepsOtherBuild() && table.name().equals(request.table()))
        .findAny()
        .map(TableRecord::stagedBuild)
        .map(staged -> staged.build().buildId())
        .filter(stagedId -> !stagedId.equals(build.buildId()))
        .map(stagedId ->
            PublishResult.create(
                request.table(),
                build.buildId(),
                PublishResult.State.REJECTED,
                "the table already has staged build " + stagedId))
        .orElseGet(() -> reconciler.stageBuild(request.table(), build));
  }

  /** Returns empty while the build is being checked. */
  public Optional<PublishResult> planPublish(DatasetPublishRequest request) {
    return findDecision(request.builds().keySet(), request.idempotencyKey())
        .or(() ->
            decideAfterCheck(
                new CheckKey(request.builds(), request.idempotencyKey(), false),
                builds -> reconciler -> reconciler.dryRunPublish(request, builds),
                _ -> {}));
  }

  /** Needs the bucket only if the servers no longer hold the target's files. */
  public PublishResult rollBackTable(RollbackRequest request) {
    long startNanos = System.nanoTime();
    PublishResult result = decideRollback(request);
    // With a healthy blob store, the bucket witnesses the rollback before it is acknowledged.
    boolean isRecordDue = result.state() == PublishResult.State.PUBLISHED;
    while (isRecordDue && System.nanoTime() - startNanos < ROLLBACK_RECORD_TIMEOUT.toNanos()) {
      isRecordDue = !hasPublishRecord(result.table(), requireNonNull(result.version()));
    }
    return deferUntilWitnessed(result);
  }

  private Optional<PublishResult> findDecision(Set<String> tables, String idempotencyKey) {
    return loop.callReconciler(
        reconciler -> Optional.ofNullable(reconciler.findPublish(tables, idempotencyKey)));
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
        .map(UnwrittenRecord::publication)
        .noneMatch(record -> record.version() == version && record.table().equals(table));
  }

  private PublishResult decideRollback(RollbackRequest request) {
    CheckKey key =
        new CheckKey(
            loop.callReconciler(reconciler -> reconciler.getRollbackBuildsToLoad(request)),
            request.idempotencyKey(),
            true);
    if (key.builds().isEmpty()) {
      return loop.callReconciler(reconciler -> reconciler.rollBack(request, Map.of()));
    }
    return decideAfterCheck(
            key, builds -> reconciler -> reconciler.rollBack(request, builds), _ -> {})
        .orElseGet(() -> createWaitingResult(key));
  }

  private CheckedBuilds checkBuilds(CheckKey key) throws IOException {
    long claimSequence = claims.getSequence();
    Map<String, BuildDescription> descriptions;
    try {
      checkNoDeletionStarted(key.builds());
      descriptions = checker.checkBuilds(key.builds());
      checkNoIdRetired(key.builds());
    } catch (IOException | RuntimeException e) {
      // The loss may be why the build is missing.
      BucketLossDetector.checkRecords(store, loop.getCommittedState());
      throw e;
    }
    BucketLossDetector.checkRecords(store.withLongRetries(), loop.getCommittedState());
    return new CheckedBuilds(claimSequence, descriptions);
  }

  /** Rejects a build that looks complete, but that a delayed request may still delete. */
  private void checkNoDeletionStarted(Map<String, BuildId> builds) {
    for (BuildDeletion deletion : loop.getCommittedState().control().buildDeletions()) {
      if (deletion.buildId().equals(builds.get(deletion.table()))) {
        throw createDeletionError(deletion.table(), deletion.buildId());
      }
    }
  }

  /** A restore loses the state's record of a deletion. */
  private void checkNoIdRetired(Map<String, BuildId> builds) throws IOException {
    BuildRepository repository = new BuildRepository(store.withLongRetries());
    for (Map.Entry<String, BuildId> build : builds.entrySet()) {
      if (repository.isRetired(build.getKey(), build.getValue())) {
        throw createDeletionError(build.getKey(), build.getValue());
      }
    }
  }

  private static AdminException createDeletionError(String table, BuildId buildId) {
    return new AdminException(
        AdminException.Code.REJECTED,
        "Build %s of table '%s' is being deleted or was deleted, because it has expired or was purged. A copy of its objects cannot be published either; build the table again with a new build id"
            .formatted(buildId, table));
  }

  private Optional<PublishResult> decideAfterCheck(
      CheckKey key,
      Function<Map<String, BuildDescription>, Function<Reconciler, PublishResult>> createDecision,
      Consumer<String> onFailedCheck) {
    Optional<CheckedBuilds> build;
    try {
      build = checks.pollResult(key, () -> checkBuilds(key));
    } catch (AdminException e) {
      if (e.getCode() != AdminException.Code.REJECTED) {
        throw e;
      }
      onFailedCheck.accept(Errors.describe(e));
      return Optional.of(createResult(key, PublishResult.State.REJECTED, Errors.describe(e)));
    }
    if (build.isEmpty()) {
      return Optional.empty();
    }
    Function<Reconciler, PublishResult> decision = createDecision.apply(build.get().descriptions());
    Optional<PublishResult> result =
        loop.callReconciler(reconciler ->
            build
                .filter(checked ->
                    key.builds().values().stream()
                        .noneMatch(
                            buildId -> claims.wasClaimedSince(buildId, checked.claimSequence())))
                .map(_ -> decision.apply(reconciler)));
    if (result.isEmpty() || result.get().state() != PublishResult.State.WAITING) {
      checks.discardResult(key);
    }
    return result;
  }

  private PublishResult createWaitingResult(CheckKey key) {
    return PublishResult.createUnchecked(
        key.builds().firstKey(),
        key.builds().firstEntry().getValue(),
        store.findRetriedError().orElse(null));
  }

  private static PublishResult createResult(
      CheckKey key, PublishResult.State state, String reason) {
    return PublishResult.create(
        key.builds().firstKey(), key.builds().firstEntry().getValue(), state, reason);
  }
}
