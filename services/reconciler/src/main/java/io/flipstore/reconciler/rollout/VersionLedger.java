package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.status.PublishRejection;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.UnwrittenRecord;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord.Flag;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Commits reserved version numbers, and tracks which publish records the bucket still lacks. */
public final class VersionLedger {
  private final Cluster cluster;

  public VersionLedger(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Publishes the builds of {@code sources} under the dataset's next number. The version is
   * committed at once and its publish records follow, so this works while the blob store is down.
   *
   * @param reason given to pending versions that no zone has activated, which are cancelled
   * @param retried the cancelled version, if any, whose builds get the number after that
   */
  DatasetVersion republishBuilds(
      List<Version> sources,
      VersionKind kind,
      String idempotencyKey,
      String reason,
      @Nullable DatasetVersion retried) {
    Dataset dataset = sources.getFirst().table.getDataset();
    long number = cluster.getNextVersionNumber(dataset);
    long epochMillis = cluster.clock.getEpochMillis();
    DatasetVersion version =
        dataset.reserveVersion(
            sources.stream()
                .map(source ->
                    source
                        .getPublicationWithColumns()
                        .copyToVersion(
                            dataset.findExplicitName(), number, kind, idempotencyKey, epochMillis))
                .toList());
    if (retried != null) {
      // It is reserved before the commit below would delete the placements of its builds.
      reserveRetry(retried, version.isSuppression());
    }
    commitVersion(
        version,
        version.isSuppression() ? SwapOutcome.SUPERSEDED : SwapOutcome.ROLLED_BACK,
        reason);
    return version;
  }

  /** Reserves the dataset's next number for the same request as that of {@code retried}. */
  void reserveRetry(DatasetVersion retried, boolean isRenumbering) {
    Dataset dataset = retried.getDataset();
    long number = cluster.getNextVersionNumber(dataset);
    DatasetVersion retry =
        dataset.reserveVersion(
            retried.getTableVersions().stream()
                .map(source -> source.publication.withVersion(number))
                .toList());
    if (isRenumbering) {
      retry.addFlag(Flag.RENUMBERED);
      for (Version source : retried.getTableVersions()) {
        source.getAliasKeys().forEach(source.table.getVersion(number)::addAliasKey);
      }
    }
  }

  /**
   * Starts a reserved version's swap and its deadline.
   *
   * @param outcome given, with {@code reason}, to older versions that no zone has activated
   */
  private void commitVersion(DatasetVersion version, SwapOutcome outcome, String reason) {
    long epochMillis = cluster.clock.getEpochMillis();
    long expiryMillis = cluster.earlierLeases.getLatestExpiryMillis();
    for (DatasetVersion older : version.getDataset().getPlacedVersions()) {
      if (older.getState() == VersionState.ACTIVE) {
        older.expiry.limitTo(expiryMillis);
      } else if (older.number < version.number && older.getState() != VersionState.RETAINED) {
        older.abortSwap(outcome, reason, epochMillis);
      }
    }
    for (Version tableVersion : version.getTableVersions()) {
      boolean isNamed =
          version.kind == VersionKind.PUBLISH && !tableVersion.publication.isCarried();
      PublishRejection rejection = tableVersion.table.findLastRejection();
      boolean isRepaired =
          version.kind == VersionKind.ROLLBACK
              && rejection != null
              && TableRecord.isSetByRestore(rejection);
      if (isRepaired
          || (isNamed
              && !version.isWaitingRetry()
              && !tableVersion.table.toRecord().keepsFailedPublish(tableVersion.buildId))) {
        tableVersion.table.setLastRejection(null);
      }
      if (tableVersion.table.isStaged(tableVersion.buildId)) {
        tableVersion.table.markStagedBuildPublished();
      }
    }

    version.initialDeadlineMillis = expiryMillis;
    version.commitMillis = cluster.nowMillis;
    version.markPublished(epochMillis, cluster.fleet.getActiveZones());
    cluster.updatePlacementRoles();
    version
        .getTableVersions()
        .forEach(published ->
            cluster.events.addInfo("Published build %s as %s", published.buildId, published));
  }

  public List<UnwrittenRecord> getUnwrittenRecords() {
    return cluster.tables.values().stream()
        .flatMap(table -> table.getVersions().stream())
        .filter(version -> !version.hasFlag(Flag.RECORDED))
        .map(VersionLedger::createRecord)
        .toList();
  }

  private static UnwrittenRecord createRecord(Version version) {
    Map<String, BuildId> builds = version.datasetVersion.getBuilds();
    builds.put(version.table.name, version.buildId); // The table may have been dropped.
    return new UnwrittenRecord(version.publication, builds);
  }

  /** Notes one table's publish record. The last record of a reserved version commits it. */
  public void confirmRecord(Version tableVersion) {
    DatasetVersion version = tableVersion.datasetVersion;
    tableVersion.addFlag(Flag.RECORDED);
    if (version.getState() == VersionState.RESERVED) {
      commitIfDue(version);
    }
  }

  /** A retry is reserved with a rollback or a suppression, which its commit must not cancel. */
  private boolean isWaitingForRollback(DatasetVersion reserved) {
    return reserved.getDataset().getPlacedVersions().stream()
        .anyMatch(older ->
            older.isServed()
                && older.isPending()
                && older.isExpedited()
                && !Rollout.waitsOnlyForUnreachableZones(cluster, older));
  }

  private void commitIfDue(DatasetVersion reserved) {
    if (!reserved.isRecorded() || isWaitingForRollback(reserved)) {
      return;
    }
    Dataset dataset = reserved.getDataset();
    if (reserved.isRollback()) {
      dataset.getVersionsInState(VersionState.ACTIVE).forEach(live -> live.addFlag(Flag.ABANDONED));
    }
    commitVersion(reserved, SwapOutcome.SUPERSEDED, "superseded by version " + reserved.number);
  }

  /** Abandons a publish record. A reserved version is rejected; its number is never reused. */
  public void rejectRecord(Version tableVersion, String reason) {
    tableVersion.addFlag(Flag.RECORDED);
    if (tableVersion.datasetVersion.getState() == VersionState.RESERVED) {
      tableVersion.datasetVersion.abortSwap(
          SwapOutcome.REJECTED, reason, cluster.clock.getEpochMillis());
      cluster.updatePlacementRoles();
    }
    cluster.events.addWarning("No publish record was written for %s: %s", tableVersion, reason);
  }

  /** Commits a reserved version that is due, and rejects one whose publish record is overdue. */
  public void advanceReservation(DatasetVersion version) {
    if (version.isRecorded()) {
      commitIfDue(version);
    } else if (cluster.nowMillis >= version.initialDeadlineMillis) {
      rejectRecord(
          version.getTableVersions().getFirst(),
          "the blob store did not accept the publish record within the swap deadline");
    }
  }
}
