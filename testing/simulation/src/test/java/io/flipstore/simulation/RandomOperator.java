package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import java.util.ArrayList;
import java.util.List;

/** Issues random publishes, rollbacks and fleet changes, as schedulers and operators do. */
final class RandomOperator {
  private final SimulatedCluster cluster;
  private final List<String> tables;
  private final long endMillis;
  private final List<Runnable> operations =
      new ArrayList<>(
          List.of(
              this::publishBuild,
              this::publishBuild,
              this::publishBuild,
              this::publishBuild,
              this::rollBack,
              this::addServer,
              this::drainServer,
              this::cleanBucket,
              this::purgeTable));

  RandomOperator(SimulatedCluster cluster, List<String> tables, long endMillis) {
    this.cluster = cluster;
    this.tables = tables;
    this.endMillis = endMillis;
  }

  void addOperations(List<Runnable> additions) {
    operations.addAll(additions);
  }

  void startOperations() {
    cluster.scheduler.scheduleRepeatedly(
        () -> cluster.random.nextLong(12_000),
        () -> {
          if (cluster.getNowMillis() < endMillis && cluster.leader.isRunning()) {
            runIgnoringRefusal(cluster.chooseRandomly(operations));
            // Status must be computable in every reachable state.
            assertThat(cluster.getReconciler().getStatus().clusterId())
                .isEqualTo(SimulatedCluster.CLUSTER_ID);
          }
        });
  }

  BuildDescription createBuild() {
    return cluster.blobStore.createBuild(
        cluster.random,
        cluster.random.nextInt(1, 9),
        cluster.random.nextBoolean() ? 1_000 : cluster.random.nextLong(5_000_000, 60_000_000));
  }

  BuildId createPossiblyCorruptBuild() {
    BuildId buildId = createBuild().buildId();
    if (cluster.random.nextInt(8) == 0) {
      cluster.blobStore.corruptBuilds.add(buildId);
    }
    return buildId;
  }

  private void publishBuild() {
    BuildId buildId = createPossiblyCorruptBuild();
    String table = cluster.chooseRandomly(tables);
    repeatPublish(
        new PublishRequest(
                table,
                buildId,
                false,
                cluster.createIdempotencyKey(),
                null,
                cluster.findMatchingVersion(table),
                false)
            .toDatasetRequest());
  }

  void repeatPublish(DatasetPublishRequest request) {
    boolean isWaiting =
        !cluster.leader.isRunning()
            || cluster.requestPublish(request).state() == PublishResult.State.WAITING;
    if (isWaiting && cluster.getNowMillis() + 2_000 < endMillis) {
      cluster.scheduler.scheduleOnce(2_000, () -> runIgnoringRefusal(() -> repeatPublish(request)));
    }
  }

  private void rollBack() {
    Long targetVersion = cluster.random.nextBoolean() ? null : cluster.random.nextLong(1, 6);
    RollbackRequest request =
        new RollbackRequest(
            cluster.chooseRandomly(tables), targetVersion, cluster.createIdempotencyKey());
    if (cluster.getReconciler().getRollbackBuildsToLoad(request).isEmpty()
        || !cluster.blobStore.isDown) {
      cluster.requestRollback(request);
    }
  }

  private void addServer() {
    cluster.addServer(cluster.chooseRandomly(cluster.servers).zone);
  }

  private void drainServer() {
    SimulatedServer server = cluster.chooseRandomly(cluster.servers);
    try {
      cluster.getReconciler().drainServer(server.id);
    } catch (AdminException refusal) {
      if (refusal.getCode() == AdminException.Code.UNAVAILABLE) {
        return; // A new leader defers a drain until the servers have reported.
      }
      throw refusal;
    }
    cluster.scheduler.scheduleOnce(
        Math.min(cluster.random.nextLong(30_000), endMillis - cluster.getNowMillis()),
        () ->
            runIgnoringRefusal(() -> {
              if (cluster.leader.isRunning()
                  && server.isUp
                  && cluster.getReconciler().getServerStatus(server.id).health()
                      == ServerHealth.DRAINED) {
                cluster.getReconciler().decommissionServer(server.id);
                // The guarantees require that no process with this id keeps running cut off.
                cluster.servers.stream()
                    .filter(process -> process.id.equals(server.id) && process.isUp)
                    .filter(process ->
                        process.equals(server)
                            || !process.canReachCoordinators()
                            || process.dropsResponses)
                    .forEach(SimulatedServer::killProcess);
              } else {
                cluster.getReconciler().undrainServer(server.id);
              }
            }));
  }

  private void cleanBucket() {
    cluster
        .getReconciler()
        .getExpiredBuilds()
        .forEach((table, builds) -> {
          cluster.blobStore.deletedBuilds.addAll(builds);
          cluster.getReconciler().markBuildsDeleted(table, builds);
        });
  }

  private void purgeTable() {
    cluster.getReconciler().purgeTable(cluster.chooseRandomly(tables), /* isForced= */ true);
  }

  static void runIgnoringRefusal(Runnable operation) {
    try {
      operation.run();
    } catch (AdminException refusal) {
      assertThat(refusal.getCode())
          .isIn(AdminException.Code.REJECTED, AdminException.Code.NOT_FOUND);
    }
  }
}
