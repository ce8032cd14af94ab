package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.status.SwapProgress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes lone tables members of a dataset. Their live builds are published again under one number,
 * above all of theirs, so a join is an ordinary swap that moves no bytes.
 */
public final class DatasetJoins {
  private final Cluster cluster;
  private final VersionLedger ledger;
  private final Retirement retirement;
  private final SwapProgress progress;

  public DatasetJoins(
      Cluster cluster, VersionLedger ledger, Retirement retirement, SwapProgress progress) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.retirement = retirement;
    this.progress = progress;
  }

  /** Creates the dataset or adds tables to it. Idempotent. */
  public DatasetStatus createDataset(DatasetDefinition definition) {
    checkDefinition(definition);
    Dataset dataset = cluster.datasets.get(definition.name());
    if (dataset == null
        || dataset.findExplicitName() == null
        || !dataset.getTableNames().equals(definition.tables())) {
      for (String table : definition.tables()) {
        Dataset current = cluster.findDataset(table);
        if (current != null && current.hasPendingVersion()) {
          return new DatasetStatus(
              definition.name(),
              definition.tables(),
              null,
              "waiting for the swap of " + current + " to finish");
        }
      }
      String excess = ColumnLimit.findRejection(cluster, definition.tables(), Map.of());
      if (excess != null) {
        throw createRejection(definition.name(), excess);
      }
      dataset = joinTables(definition);
    }
    DatasetVersion active = dataset.findNewest(VersionState.ACTIVE);
    return new DatasetStatus(
        dataset.name,
        dataset.getTableNames(),
        active == null ? null : active.number,
        findWaitReason(dataset));
  }

  private void checkDefinition(DatasetDefinition definition) {
    String name = definition.name();
    if (cluster.tables.containsKey(name) && !definition.tables().contains(name)) {
      throw createRejection(name, "a table has that name");
    }
    Dataset existing = cluster.datasets.get(name);
    if (existing != null && !definition.tables().containsAll(existing.getTableNames())) {
      throw createRejection(
          name,
          "it exists, and its tables cannot leave it; to add tables, also list "
              + String.join(" ", existing.getTableNames()));
    }
    for (String table : definition.tables()) {
      Dataset current = cluster.findDataset(table);
      if (current != null && current.findExplicitName() != null && !current.name.equals(name)) {
        throw createRejection(
            name,
            cluster.tables.containsKey(table)
                ? "table " + table + " belongs to " + current
                : table + " is a dataset");
      }
    }
  }

  private Dataset joinTables(DatasetDefinition definition) {
    List<Table> tables =
        definition.tables().stream()
            // Only a table with the name of the existing dataset can be refused, so it comes first.
            .sorted(Comparator.comparing(table -> !table.equals(definition.name())))
            .map(cluster::getOrCreateTable)
            .filter(table -> table.getDataset().findExplicitName() == null)
            .toList();
    tables.forEach(table -> cluster.datasets.remove(table.name));
    Dataset dataset =
        cluster.datasets.computeIfAbsent(definition.name(), name -> new Dataset(name, false));
    tables.forEach(dataset::addTable);
    cluster.events.addInfo(
        "Dataset %s has the tables %s", dataset.name, String.join(", ", dataset.getTableNames()));
    // A client's minimum version can be any number that a joining table had, even before a drop.
    List<Version> liveVersions = dataset.getLiveVersions();
    if (!liveVersions.isEmpty()
        && tables.stream().anyMatch(table -> table.getHighestVersion() > 0)) {
      ledger.republishBuilds(liveVersions, VersionKind.JOIN, "", "tables joined " + dataset, null);
    }
    return dataset;
  }

  private @Nullable String findWaitReason(Dataset dataset) {
    if (dataset.getPlacedVersions().isEmpty()) {
      return null;
    }
    DatasetVersion newest = dataset.getPlacedVersions().getLast();
    if (hasUnfinishedJoin(dataset)
        && !newest.isPending()
        && retirement.hasStaleZoneMajority(dataset)) {
      return "waiting for the servers of an unreachable zone to receive the routing";
    }
    if (newest.isPending()) {
      return newest.kind == VersionKind.JOIN
              || hasUnfinishedJoin(dataset)
              || dataset.getTables().stream().anyMatch(Table::isJoining)
          ? progress.describeWait(newest)
          : null;
    }
    return cluster.isSoftStateRebuilt && retirement.hasDrained(dataset)
        ? null
        : "waiting for the servers to receive the routing";
  }

  /**
   * Returns whether a join has been superseded, and no swap has reached every zone since. A
   * rollback does not count, because it waits for no unreachable zone.
   */
  private static boolean hasUnfinishedJoin(Dataset dataset) {
    return dataset.getVersions().reversed().stream()
        .takeWhile(version -> version.isRollback() || !version.hasOutcome(SwapOutcome.LIVE))
        .anyMatch(version -> version.kind == VersionKind.JOIN);
  }

  private static AdminException createRejection(String name, String reason) {
    return new AdminException(
        AdminException.Code.REJECTED, "Cannot create dataset " + name + ": " + reason);
  }
}
