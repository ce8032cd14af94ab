package io.flipstore.simulation;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.state.TableRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Suppresses and unsuppresses keys with requests that arrive late or twice, waits as {@code
 * suppress --wait} does, and checks {@link Invariant#SUPPRESSED_KEY_ABSENT}.
 */
final class SuppressionOperator {
  private enum Stage {
    SENT,
    ACKNOWLEDGED,
    /** The wait has succeeded. */
    CONFIRMED
  }

  private static final class Suppression {
    final String table;
    final int key;
    Stage stage = Stage.SENT;
    SimulatedCommand command;
    SuppressionListId list;

    Suppression(String table, int key) {
      this.table = table;
      this.key = key;
    }
  }

  private static final long MAX_COMMAND_MILLIS = 25_000;

  private final List<Suppression> suppressions = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final List<String> tables;
  private final long endMillis;
  private int nextKey;

  SuppressionOperator(SimulatedCluster cluster, List<String> tables, long endMillis) {
    this.cluster = cluster;
    this.tables = tables;
    this.endMillis = endMillis;
  }

  /** Uploads and commits a changed list, as the coordinator does, and returns the newest list. */
  static SuppressionListId changeList(
      SimulatedCluster cluster, Reconciler reconciler, String table, int key, boolean isRemoval) {
    String baseDigest = reconciler.getSuppressionList(table).digest();
    Set<Integer> keys = new HashSet<>(cluster.blobStore.suppressionLists.get(baseDigest));
    if (isRemoval ? keys.remove(key) : keys.add(key)) {
      String digest = "%064x".formatted(cluster.blobStore.suppressionLists.size());
      cluster.blobStore.suppressionLists.put(digest, keys);
      reconciler.replaceSuppressionList(table, baseDigest, digest, keys.size());
    }
    return reconciler.getSuppressionList(table);
  }

  void startOperations() {
    long maxGapMillis = cluster.random.nextLong(2_000, 40_000);
    cluster.scheduler.scheduleRepeatedly(
        () -> cluster.random.nextLong(maxGapMillis),
        () -> {
          if (cluster.random.nextInt(4) == 0) {
            unsuppressKey();
          } else {
            suppressKey(cluster.chooseRandomly(tables), nextKey++);
          }
        });
    cluster.scheduler.scheduleRepeatedly(() -> 250, () -> suppressions.forEach(this::pollLeader));
    cluster.scheduler.scheduleRepeatedly(() -> 250, this::checkKeys);
  }

  /** Fails unless the wait of each acknowledged command succeeds. */
  void waitUntilConfirmed() {
    if (!cluster.scheduler.runUntil(
        () -> suppressions.stream().noneMatch(change -> change.stage == Stage.ACKNOWLEDGED),
        2 * cluster.settings.deadline().toMillis(),
        1_000)) {
      throw Invariant.LIVENESS.createViolation(
          "a suppression is unconfirmed: "
              + tables.stream()
                  .map(table -> cluster.getReconciler().getTableStatus(table).suppression())
                  .toList());
    }
  }

  private void suppressKey(String table, int key) {
    if (cluster.getNowMillis() < endMillis - MAX_COMMAND_MILLIS) {
      Suppression change = new Suppression(table, key);
      change.command =
          new SimulatedCommand(
              cluster, table, reconciler -> change.list = tryChange(reconciler, change, false));
      suppressions.add(change);
      change.command.sendAttempt();
    }
  }

  /** Suppresses the key again once the command has returned, so that a late copy would leak it. */
  private void unsuppressKey() {
    List<Suppression> finished =
        suppressions.stream().filter(change -> change.command.hasReturned()).toList();
    if (finished.isEmpty() || cluster.getNowMillis() >= endMillis - MAX_COMMAND_MILLIS) {
      return;
    }
    Suppression change = cluster.chooseRandomly(finished);
    suppressions.remove(change);
    SimulatedCommand command =
        new SimulatedCommand(
            cluster, change.table, reconciler -> tryChange(reconciler, change, true));
    command.sendAttempt();
    suppressAgainAfter(command, change);
  }

  private void suppressAgainAfter(SimulatedCommand command, Suppression change) {
    if (command.hasReturned()) {
      suppressKey(change.table, change.key);
    } else {
      cluster.scheduler.scheduleOnce(500, () -> suppressAgainAfter(command, change));
    }
  }

  private SuppressionListId tryChange(
      Reconciler reconciler, Suppression change, boolean isRemoval) {
    if (cluster.blobStore.isDown) {
      throw new AdminException(AdminException.Code.REJECTED, "The bucket is down");
    }
    try {
      return changeList(cluster, reconciler, change.table, change.key, isRemoval);
    } catch (AdminException e) {
      // A new leader defers the first use of the feature level.
      throw new AdminException(AdminException.Code.REJECTED, e.getMessage());
    }
  }

  /** The leader answers both steps only once the bucket has a snapshot of its state. */
  private void pollLeader(Suppression change) {
    if (change.stage == Stage.CONFIRMED || change.list == null || !cluster.leader.isRunning()) {
      return;
    }
    TableRecord table = findTable(change.table);
    Snapshot<TableRecord> snapshot = cluster.blobStore.tableSnapshots.get(change.table);
    if (table == null
        || snapshot == null
        || !snapshot.value().withoutRequestIds().equals(table.withoutRequestIds())) {
      return;
    }
    if (change.stage == Stage.SENT) {
      if (hasKey(table.suppressionList(), change.key)) {
        change.stage = Stage.ACKNOWLEDGED;
        change.list = table.suppressionList();
      }
    } else if (cluster
            .getReconciler()
            .getSuppressionStatus(change.table, change.list.sequence())
            .waitReason()
        == null) {
      change.stage = Stage.CONFIRMED;
    }
  }

  private void checkKeys() {
    for (Suppression change : suppressions) {
      if (change.stage != Stage.SENT
          && !hasKey(findTable(change.table).suppressionList(), change.key)) {
        throw Invariant.SUPPRESSED_KEY_ABSENT.createViolation(
            "table %s has lost the acknowledged key %d".formatted(change.table, change.key));
      }
      if (change.stage == Stage.CONFIRMED) {
        cluster.servers.forEach(server -> checkServer(server, change));
      }
    }
  }

  private void checkServer(SimulatedServer server, Suppression change) {
    // A forced restore states that the servers which it cannot know of have stopped.
    if (Routing.getEpoch(server.routing.revision()) <= cluster.epochBeforeBucketOnlyRestore) {
      return;
    }
    TableRouting table = server.routing.tables().get(change.table);
    for (VersionRouting version : table == null ? List.<VersionRouting>of() : table.versions()) {
      if (server.findServedVersion(change.table, version.version()) != null
          && !hasKey(version.fields().getValue(VersionRouting.SUPPRESSION_LIST), change.key)) {
        throw Invariant.SUPPRESSED_KEY_ABSENT.createViolation(
            "%s answers with key %d in version %d of table %s"
                .formatted(server.id, change.key, version.version(), change.table));
      }
    }
  }

  private boolean hasKey(SuppressionListId list, int key) {
    return cluster.blobStore.suppressionLists.get(list.digest()).contains(key);
  }

  private TableRecord findTable(String name) {
    return cluster.committedState.tables().stream()
        .filter(table -> table.name().equals(name))
        .findAny()
        .orElse(null);
  }
}
