package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.placement.CapacityPlan;
import io.flipstore.reconciler.placement.CapacityPlanner;
import io.flipstore.reconciler.placement.Placement;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses an earlier version of a dataset, and publishes its builds under a new number.
 *
 * <p>No server names a cancelled version as a successor. Its predecessor stays active until the
 * rollback has flipped, and is published again if the rollback misses its deadline. While a zone is
 * still on that predecessor, the rollback has only the time that was left to the cancelled version.
 */
public final class Rollbacks {
  private final Cluster cluster;
  private final VersionLedger ledger;
  private final CapacityPlanner capacity;

  public Rollbacks(Cluster cluster, VersionLedger ledger, CapacityPlanner capacity) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.capacity = capacity;
  }

  /**
   * Returns the newest version that is {@linkplain DatasetVersion#isVerified verified}, whose data
   * is neither that published last nor data that a rollback has left since.
   */
  private static @Nullable DatasetVersion findDefaultTarget(List<DatasetVersion> history) {
    Set<Map<String, Long>> excludedContents = new HashSet<>();
    for (DatasetVersion version : history.reversed()) {
      if ((version.wasPublished() || version.isWaitingRetry())
          && (excludedContents.isEmpty() || version.hasFlag(Flag.ABANDONED))) {
        excludedContents.add(version.getContentIds());
      } else if (version.isVerified()
          && findUnsuitability(version) == null
          && !excludedContents.contains(version.getContentIds())) {
        return version;
      }
    }
    return null;
  }

  /** Returns the default target, and those that would replace it if the running swaps failed. */
  static List<DatasetVersion> getPossibleDefaultTargets(Dataset dataset) {
    List<DatasetVersion> history = dataset.getVersions();
    return IntStream.rangeClosed(1, history.size())
        .filter(length -> length == history.size() || history.get(length - 1).isServed())
        .boxed()
        .flatMap(length -> Stream.ofNullable(findDefaultTarget(history.subList(0, length))))
        .toList();
  }

  /** Returns, by table, the builds of the target that servers no longer hold. */
  public NavigableMap<String, BuildId> getBuildsToLoad(RollbackRequest request) {
    return findExistingVersion(request) != null
        ? new TreeMap<>()
        : getMissingBuilds(getTarget(request));
  }

  public DatasetVersion rollBack(RollbackRequest request, Map<String, BuildDescription> builds) {
    DatasetVersion existing = findExistingVersion(request);
    if (existing != null) {
      return existing;
    }
    DatasetVersion target = getTarget(request);
    Dataset dataset = target.getDataset();
    NavigableMap<String, BuildDescription> missingBuilds = new TreeMap<>();
    getMissingBuilds(target)
        .forEach((table, buildId) -> {
          BuildDescription build = builds.get(table);
          if (build == null || !build.buildId().equals(buildId)) {
            throw createRejection(
                dataset, "its versions changed during the request; run the command again");
          }
          if (PublishChecks.hasOtherBuildWithId(cluster.getTable(table), build)) {
            throw createRejection(
                dataset, "build id " + buildId + " now names another build in the bucket");
          }
          missingBuilds.put(table, build);
        });
    if (!missingBuilds.isEmpty()) {
      CapacityPlan plan =
          capacity.planBuilds(
              missingBuilds, target.getBuildIds(), capacity.getSupersededBuilds(dataset.name));
      if (plan.shortage() != null) {
        throw createRejection(dataset, plan.shortage());
      }
      capacity.applyPlan(plan);
    }
    DatasetVersion rollback =
        republishBuilds(
            target.getTableVersions(),
            VersionKind.ROLLBACK,
            request.idempotencyKey(),
            "an operator requested a rollback",
            null);
    missingBuilds.forEach(
        (table, build) -> rollback.getTableVersionOrFirst(table).restoreColumns(build));
    return rollback;
  }

  /**
   * @param retried a downloading version that is not at fault. The rollback cancels it, so it is
   *     published again afterwards
   */
  void rollBackAutomatically(
      List<Version> targets, String reason, @Nullable DatasetVersion retried) {
    republishBuilds(targets, VersionKind.AUTOMATIC_ROLLBACK, "", reason, retried);
  }

  private DatasetVersion republishBuilds(
      List<Version> targets,
      VersionKind kind,
      String idempotencyKey,
      String cause,
      @Nullable DatasetVersion retried) {

    Dataset dataset = targets.getFirst().table.getDataset();
    long targetNumber = targets.stream().mapToLong(target -> target.number).max().orElseThrow();
    Set<BuildId> targetBuilds =
        targets.stream().map(target -> target.buildId).collect(Collectors.toSet());
    String reason =
        "%s; the %s of version %d %s published again as version %d"
                .formatted(
                    cause,
                    targets.size() == 1 ? "build" : "builds",
                    targetNumber,
                    targets.size() == 1 ? "was" : "were",
                    cluster.getNextVersionNumber(dataset))
            + (retried == null
                ? ""
                : ", and version %d is retried as version %d"
                    .formatted(retried.number, cluster.getNextVersionNumber(dataset) + 1));
    for (DatasetVersion version : dataset.getVersions()) {
      // A build that failed to download was never evaluated, so a later rollback may still choose
      // it.
      boolean isAbandoned =
          version.wasActivated() || (kind == VersionKind.ROLLBACK && version.isServed());
      if (isAbandoned
          && version.number > targetNumber
          && !targetBuilds.containsAll(version.getBuildIds())) {
        version.addFlag(Flag.ABANDONED);
        version.finishSwap(SwapOutcome.ROLLED_BACK, reason, cluster.clock.getEpochMillis());
      }
    }
    cluster.events.addWarning("Rolled back %s: %s", dataset, reason);
    return ledger.republishBuilds(targets, kind, idempotencyKey, reason, retried);
  }

  private @Nullable DatasetVersion findExistingVersion(RollbackRequest request) {
    Dataset dataset = cluster.getDataset(request.table());
    DatasetVersion existing =
        dataset.getTables().stream()
            .flatMap(table ->
                Stream.ofNullable(
                    table.findByIdempotencyKey(VersionKind.ROLLBACK, request.idempotencyKey())))
            .map(version -> version.datasetVersion)
            .findFirst()
            .orElse(null);
    Long targetNumber = request.targetVersion();
    if (existing != null
        && targetNumber != null
        && !getVersion(dataset, request.table(), targetNumber)
            .getBuildIds()
            .equals(existing.getBuildIds())) {
      throw createRejection(
          dataset, "the idempotency key belongs to " + existing + ", which has another target");
    }
    return existing;
  }

  private NavigableMap<String, BuildId> getMissingBuilds(DatasetVersion target) {
    NavigableMap<String, BuildId> builds = target.getBuilds();
    builds.values().removeIf(cluster.placements::containsKey);
    return builds;
  }

  private DatasetVersion getTarget(RollbackRequest request) {
    Dataset dataset = cluster.getDataset(request.table());
    if (dataset.getTables().stream().allMatch(Table::isDropped)) {
      throw createRejection(dataset, "it was dropped");
    }
    DatasetVersion target =
        request.targetVersion() == null
            ? findDefaultTarget(dataset.getVersions())
            : getVersion(dataset, request.table(), request.targetVersion());
    if (target == null) {
      throw createRejection(
          dataset,
          "it has no earlier build with different data that was live or passed its canary check, and that no rollback or drop has left; name a version with --to");
    }
    // A join repeats live builds. After a restore, it can be the only version with every table.
    boolean isInterruptedJoin =
        target.kind == VersionKind.JOIN
            && dataset.getPlacedVersions().isEmpty()
            && !target.getTableVersions().isEmpty();
    String unsuitability = isInterruptedJoin ? null : findUnsuitability(target);
    if (unsuitability != null) {
      throw createRejection(
          dataset,
          "version %d %s; to serve a build again, publish it"
              .formatted(target.number, unsuitability));
    }
    for (Version version : target.getTableVersions()) {
      Placement placement = cluster.placements.get(version.buildId);
      String subject = "build %s of version %d".formatted(version.buildId, target.number);
      if (version.hasFlag(Flag.PURGED)) {
        throw createRejection(dataset, subject + " was purged");
      } else if (placement == null && version.hasFlag(Flag.BUILD_DELETED)) {
        throw createRejection(dataset, subject + " was deleted by retention");
      } else if (placement != null && !placement.table.equals(version.table.name)) {
        throw createRejection(
            dataset, subject + " has an id that is in use by table " + placement.table);
      }
    }
    return target;
  }

  /** Returns why no rollback may choose {@code version}, or null if one may. */
  private static @Nullable String findUnsuitability(DatasetVersion version) {
    Set<String> tables = version.getContentIds().keySet();
    if (!version.wasActivated()) {
      return "was never live";
    }
    if (tables.isEmpty()) {
      return "was dropped";
    }
    // Only a pending version can be cancelled although it gives a table its first build.
    DatasetVersion newest = version.getDataset().findNewest(VersionState.ACTIVE);
    return version
        .getDataset()
        .getLiveVersionsBelow(
            newest != null && newest.isPending() && !newest.isRollback()
                ? newest.number
                : Long.MAX_VALUE)
        .stream()
        .filter(live -> !tables.contains(live.table.name))
        .map(live -> "has no build of table " + live.table.name)
        .findFirst()
        .orElse(null);
  }

  /**
   * Numbers from before a join repeat, so the history of {@code name} decides, then the dataset's.
   */
  private static DatasetVersion getVersion(Dataset dataset, String name, long number) {
    return dataset.getVersions().stream()
        .filter(version -> version.number == number)
        .max(
            Comparator.comparing((DatasetVersion version) ->
                    version.getTableVersionOrFirst(name).table.name.equals(name))
                .thenComparing(DatasetVersion::hasExplicitDataset)
                .thenComparing(version -> !version.getTableVersions().isEmpty()))
        .orElseThrow(() ->
            new AdminException(
                AdminException.Code.NOT_FOUND, "There is no version " + number + " of " + dataset));
  }

  private static AdminException createRejection(Dataset dataset, String reason) {
    return new AdminException(
        AdminException.Code.REJECTED, "Cannot roll back " + dataset + ": " + reason);
  }
}
