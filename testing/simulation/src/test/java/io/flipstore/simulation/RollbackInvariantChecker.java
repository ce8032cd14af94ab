package io.flipstore.simulation;

import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks why versions are rolled back, and to what, from the sequence of committed states. */
final class RollbackInvariantChecker {
  /** A new leader makes no decision until it has listened for two server timeouts. */
  private static final long LISTENING_MILLIS = 12_000;

  private final SimulatedCluster cluster;
  private final String trafficTable;
  private final Set<BuildId> badBuilds;
  private final Map<String, NavigableMap<Long, Long>> publishMillisByTable = new HashMap<>();
  private final Map<CanaryResult, Long> failureMillis = new HashMap<>();
  private Map<String, TableRecord> previousTables = Map.of();
  private long restoreCount;

  /**
   * The versions that were pending or rolled back before a restore, which may lose that outcome.
   */
  private final Set<String> interruptedVersions = new HashSet<>();

  /** The versions that were cancelled before a restore. */
  private final Set<String> cancelledVersions = new HashSet<>();

  /** The builds that have been live, or that an operator has named as a rollback's target. */
  private final Set<BuildId> acceptedBuilds = new HashSet<>();

  /** The builds that some server has compared with their predecessor, without a loss of hits. */
  private final Set<BuildId> checkedBuilds = new HashSet<>();

  /** The suppressions that a downloading version has followed, with its earlier deadline. */
  private final Set<String> insertedVersions = new HashSet<>();

  private record CanaryResult(SimulatedServer server, long version) {}

  RollbackInvariantChecker(SimulatedCluster cluster, String trafficTable, Set<BuildId> badBuilds) {
    this.trafficTable = trafficTable;
    this.cluster = cluster;
    this.badBuilds = badBuilds;
    cluster.commitListeners.add(_ -> checkCommit());
    cluster.rollbackListeners.add(this::checkOperatorRollback);
  }

  private void checkOperatorRollback(RollbackRequest request, PublishResult result) {
    List<TableRecord> tables = cluster.getReconciler().getState().tables();
    tables.forEach(this::recordLiveBuilds);
    for (TableRecord table : tables) {
      VersionRecord rollback = findVersion(table, result.version());
      if (rollback == null
          || !rollback.publication().idempotencyKey().equals(request.idempotencyKey())) {
        continue;
      }
      BuildId buildId = getBuildId(rollback);
      if (request.targetVersion() != null) {
        acceptedBuilds.add(buildId);
      } else if (!acceptedBuilds.contains(buildId) && !checkedBuilds.contains(buildId)) {
        throw Invariant.DEFAULT_TARGET_WAS_LIVE.createViolation(
            getName(rollback) + " serves build " + buildId + ", which was never live or checked");
      }
    }
  }

  private void recordLiveBuilds(TableRecord table) {
    table.versions().stream()
        .filter(version -> version.outcome() == SwapOutcome.LIVE)
        .forEach(version -> acceptedBuilds.add(getBuildId(version)));
  }

  private void checkCommit() {
    if (restoreCount != cluster.restoreCount) {
      previousTables.values().stream()
          .flatMap(table -> table.versions().stream())
          .filter(RollbackInvariantChecker::isCancelled)
          .forEach(version -> cancelledVersions.add(getName(version)));
      previousTables.values().stream()
          .flatMap(table -> table.versions().stream())
          .filter(version ->
              version.outcome() == SwapOutcome.PENDING
                  || version.outcome() == SwapOutcome.ROLLED_BACK)
          .forEach(version -> interruptedVersions.add(getName(version)));
    }
    for (TableRecord table : cluster.committedState.tables()) {
      TableRecord previous = previousTables.get(table.name());
      if (!table.equals(previous)) {
        recordLiveBuilds(table);
        table.versions().stream()
            .filter(version -> version.publishedAtMillis() != null)
            .forEach(version ->
                publishMillisByTable
                    .computeIfAbsent(table.name(), _ -> new TreeMap<>())
                    .putIfAbsent(getNumber(version), cluster.getNowMillis()));
        for (VersionRecord version : table.versions()) {
          if (previous != null
              && restoreCount == cluster.restoreCount
              && getNumber(version) > table.droppedVersion()) {
            checkVersion(table, version, findVersion(previous, getNumber(version)));
          }
        }
      }
    }
    restoreCount = cluster.restoreCount;
    previousTables =
        cluster.committedState.tables().stream()
            .collect(Collectors.toMap(TableRecord::name, table -> table));
  }

  private void checkVersion(TableRecord table, VersionRecord version, VersionRecord before) {
    if (before == null) {
      VersionRecord preceding = findVersion(table, getNumber(version) - 1);
      if (version.flags().contains(VersionRecord.Flag.RENUMBERED) && preceding != null) {
        insertedVersions.add(getName(preceding));
      }
      if (version.publication().kind() == VersionKind.AUTOMATIC_ROLLBACK) {
        checkRollbackTarget(table, version);
      }
    } else if (isCancelled(before)) {
      if (!version.activatedAtMillis().equals(before.activatedAtMillis())
          && hasActivePredecessor(table, version)) {
        throw Invariant.ROLLBACK_TARGET.createViolation(
            "a zone flipped to cancelled " + getName(version));
      }
    } else if (before.outcome() == SwapOutcome.PENDING
        && version.outcome() == SwapOutcome.ROLLED_BACK
        && !version.reason().contains("an operator")) {
      checkRollbackCause(table, version);
    }
  }

  private void checkRollbackTarget(TableRecord table, VersionRecord rollback) {
    for (VersionRecord older : getActivatedVersionsBefore(table, rollback)) {
      if (getBuildId(older).equals(getBuildId(rollback))) {
        boolean wasCancelled =
            isCancelled(older)
                || (older.stage() == VersionState.REMOVED
                    && cancelledVersions.contains(getName(older)));
        if (!wasCancelled || !hasActivePredecessor(table, older)) {
          return;
        }
      } else if (older.outcome() != SwapOutcome.ROLLED_BACK
          && !(older.stage() == VersionState.REMOVED
              && interruptedVersions.contains(getName(older)))) {
        throw Invariant.ROLLBACK_TARGET.createViolation(
            getName(rollback) + " does not restore " + getName(older));
      }
    }
  }

  private void checkRollbackCause(TableRecord table, VersionRecord version) {
    List<VersionRecord> activated = getActivatedVersionsBefore(table, version);
    boolean isJustified;
    if (activated.isEmpty() || version.publishedAtMillis() == null) {
      isJustified = true; // It shares the outcome of another table, or was never saved.
    } else if (!version.activatedAtMillis().isEmpty()) {
      isJustified =
          !table.name().equals(trafficTable)
              || (badBuilds.contains(getBuildId(version))
                  && !badBuilds.contains(getBuildId(activated.getFirst())));
    } else {
      isJustified =
          isRetried(table, version)
              || isOutOfTime(table, activated)
              || sharesBuild(version, activated.getFirst())
              || isCancelledSuppressionOutOfTime(table, activated.getFirst());
    }

    if (!isJustified) {
      throw Invariant.SAVED_VERSION_KEPT.createViolation(
          getName(version) + " was rolled back: " + version.reason());
    }
  }

  /**
   * Returns whether any table has one build in {@code version} and in {@code failed}, which is
   * cancelled.
   */
  private boolean sharesBuild(VersionRecord version, VersionRecord failed) {
    return isCancelled(failed)
        && cluster.committedState.tables().stream()
            .anyMatch(table -> {
              VersionRecord first = findVersion(table, getNumber(failed));
              VersionRecord second = findVersion(table, getNumber(version));
              return first != null
                  && second != null
                  && getBuildId(first).equals(getBuildId(second));
            });
  }

  private static boolean isRetried(TableRecord table, VersionRecord version) {
    VersionRecord newest = table.versions().getLast();
    return newest.stage() == VersionState.RESERVED
        && getBuildId(newest).equals(getBuildId(version));
  }

  /** The deadline runs from the first publish after the version that zones still serve. */
  private boolean isOutOfTime(TableRecord table, List<VersionRecord> activated) {
    long servedNumber =
        activated.stream()
            .filter(older ->
                !isCancelled(older)
                    && !(older.stage() == VersionState.REMOVED
                        && cancelledVersions.contains(getName(older))))
            .filter(older ->
                older.publication().kind() != VersionKind.SUPPRESSION
                    || !insertedVersions.contains(getName(older)))
            .mapToLong(RollbackInvariantChecker::getNumber)
            .findFirst()
            .orElse(0);
    return hasHalfDeadlineElapsed(
        publishMillisByTable.get(table.name()).higherEntry(servedNumber).getValue());
  }

  /**
   * A zone that has not flipped to a cancelled suppression keeps the previous version, whose
   * deadline runs from the publish of that suppression.
   */
  private boolean isCancelledSuppressionOutOfTime(TableRecord table, VersionRecord version) {
    return version.publication().kind() == VersionKind.SUPPRESSION
        && version.outcome() == SwapOutcome.ROLLED_BACK
        && table.activeVersions().values().stream().anyMatch(number -> number < getNumber(version))
        && hasHalfDeadlineElapsed(publishMillisByTable.get(table.name()).get(getNumber(version)));
  }

  private boolean hasHalfDeadlineElapsed(long publishMillis) {
    return cluster.getNowMillis() - publishMillis > cluster.settings.deadline().toMillis() / 2;
  }

  /**
   * Fails if the leader has had a failing canary result of a version that is still being evaluated.
   */
  void checkCanaryResults() {
    TableRecord table = previousTables.get(trafficTable);
    VersionRecord evaluated = table == null ? null : findEvaluatedVersion(table);
    Map<CanaryResult, Long> earlierMillis = Map.copyOf(failureMillis);
    failureMillis.clear();
    for (SimulatedServer server :
        evaluated == null ? List.<SimulatedServer>of() : cluster.servers) {
      CanaryReport report = server.canaryReports.get(getNumber(evaluated));
      if (report != null && report.hitCount() >= report.baselineHitCount() / 2) {
        checkedBuilds.add(getBuildId(evaluated));
      }
      if (report != null
          && report.hitCount() < report.baselineHitCount() / 2
          && report.baselineVersion()
              == getNumber(getActivatedVersionsBefore(table, evaluated).getFirst())
          && server.findServedVersion(trafficTable, getNumber(evaluated)) != null) {
        CanaryResult result = new CanaryResult(server, getNumber(evaluated));
        failureMillis.put(result, earlierMillis.getOrDefault(result, cluster.getNowMillis()));
        if (cluster.leader.equals(server.acceptingLeader)
            && server.acceptedMillis
                > Math.max(
                    failureMillis.get(result), server.acceptedSinceMillis + LISTENING_MILLIS)) {
          throw Invariant.CANARY_EVALUATED.createViolation(
              getName(evaluated) + " is still pending");
        }
      }
    }
  }

  /**
   * Returns the newest active version, if it is a pending publish that no rollback is replacing.
   */
  private static VersionRecord findEvaluatedVersion(TableRecord table) {
    return table.versions().reversed().stream()
        .filter(version -> getNumber(version) > table.droppedVersion())
        .filter(version ->
            version.stage() == VersionState.ACTIVE
                || (version.stage() == VersionState.STAGING
                    && version.publication().kind() != VersionKind.PUBLISH))
        .findFirst()
        .filter(version ->
            version.publication().kind() == VersionKind.PUBLISH
                && version.outcome() == SwapOutcome.PENDING
                && hasActivePredecessor(table, version))
        .orElse(null);
  }

  private static boolean isCancelled(VersionRecord version) {
    return version.outcome() == SwapOutcome.ROLLED_BACK
        && !version.activatedAtMillis().isEmpty()
        && (version.publication().kind() == VersionKind.PUBLISH
            || version.publication().kind() == VersionKind.RESTORE);
  }

  private static boolean hasActivePredecessor(TableRecord table, VersionRecord version) {
    return getActivatedVersionsBefore(table, version).stream()
        .limit(1)
        .anyMatch(older -> older.stage() == VersionState.ACTIVE);
  }

  /** Returns them newest first. */
  private static List<VersionRecord> getActivatedVersionsBefore(
      TableRecord table, VersionRecord version) {
    return table.versions().reversed().stream()
        .filter(older ->
            getNumber(older) < getNumber(version) && getNumber(older) > table.droppedVersion())
        .filter(older -> !older.activatedAtMillis().isEmpty())
        .toList();
  }

  private static VersionRecord findVersion(TableRecord table, long number) {
    return table.versions().stream()
        .filter(version -> getNumber(version) == number)
        .findAny()
        .orElse(null);
  }

  private static long getNumber(VersionRecord version) {
    return version.publication().version();
  }

  private static BuildId getBuildId(VersionRecord version) {
    return version.publication().build().buildId();
  }

  private static String getName(VersionRecord version) {
    return "version " + getNumber(version) + " of table " + version.publication().table();
  }
}
