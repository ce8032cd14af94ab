package io.flipstore.simulation;

import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.reconciler.state.VersionRecord;
import java.util.List;
import java.util.Set;

/**
 * Adds bad builds, long canary checks, reused keys and delayed commands to a {@link
 * RandomOperator}.
 */
final class CommandOperator {
  private final SimulatedCluster cluster;
  private final String table;

  CommandOperator(SimulatedCluster cluster, String table) {
    this.cluster = cluster;
    this.table = table;
  }

  /**
   * Makes a third of all builds bad, and returns the operations. No command ends after {@code
   * endMillis}.
   */
  List<Runnable> createOperations(SimulatedTraffic traffic, String droppedTable, long endMillis) {
    cluster.scheduler.scheduleRepeatedly(
        () -> 200,
        () -> {
          cluster.blobStore.builds.keySet().stream()
              .filter(buildId -> buildId.value() % 3 == 0)
              .forEach(traffic.badBuilds::add);
          if (cluster.getNowMillis() >= endMillis) {
            traffic.zones.clear();
          }
        });
    return List.of(
        this::publishNewestBuild,
        this::rollBackWithPublishKey,
        this::changeSoakTime,
        () ->
            new SimulatedCommand(cluster, table, reconciler -> reconciler.unstageBuild(table, null))
                .sendAttempt(),
        () -> {
          if (droppedTable != null && cluster.getNowMillis() < endMillis - 20_000) {
            new SimulatedCommand(
                    cluster, droppedTable, reconciler -> reconciler.dropTable(droppedTable))
                .sendAttempt();
          }
        });
  }

  private void changeSoakTime() {
    cluster
        .getReconciler()
        .setPolicy(
            table,
            new TablePolicy(
                0.5, cluster.random.nextLong(30_000), 200, 1, 0.5, false, 5, 86_400_000));
  }

  /** Repeats the request later, when a rollback or a publish may have followed it. */
  private void publishNewestBuild() {
    List<VersionStatus> versions = cluster.getReconciler().getTableStatus(table).versions();
    VersionStatus newest = versions.isEmpty() ? null : versions.getLast();
    if (newest == null || newest.stage() != VersionState.ACTIVE || newest.dataset() != null) {
      return;
    }
    DatasetPublishRequest request =
        new PublishRequest(table, newest.buildId(), false, cluster.createIdempotencyKey(), null)
            .toDatasetRequest();
    PublishResult first = cluster.requestPublish(request);
    SimulatedLeader leader = cluster.leader;
    if (first.state() == PublishResult.State.PUBLISHED) {
      cluster.scheduler.scheduleOnce(
          cluster.random.nextLong(30_000),
          () -> {
            PublishResult found =
                leader.reconciler.findPublish(Set.of(table), request.idempotencyKey());
            if (found == null || !first.version().equals(found.version())) {
              throw Invariant.KEY_IDENTITY.createViolation(
                  "the key of " + first + " now names " + found);
            }
          });
    }
  }

  private void rollBackWithPublishKey() {
    cluster.committedState.tables().stream()
        .filter(record -> record.name().equals(table))
        .flatMap(record -> record.versions().reversed().stream())
        .map(VersionRecord::publication)
        .filter(publication ->
            publication.kind() == VersionKind.PUBLISH && !publication.idempotencyKey().isEmpty())
        .findFirst()
        .ifPresent(publication -> {
          RollbackRequest request = new RollbackRequest(table, null, publication.idempotencyKey());
          PublishResult result = cluster.requestRollback(request);
          if (cluster.getReconciler().getVersionStatus(result.table(), result.version()).kind()
              != VersionKind.ROLLBACK) {
            throw Invariant.KEY_IDENTITY.createViolation("a rollback was answered with " + result);
          }
        });
  }
}
