package io.flipstore.simulation;

import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.BuildDescription;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Adds dataset operations to a {@link RandomOperator}. Two tables are always rebuilt together, as
 * the tables of a chained lookup are. The third is published alone, joins later, and may be
 * dropped.
 */
final class DatasetOperator {
  static final String DATASET = "identity";
  static final List<String> TABLES = List.of("first", "second", "third");

  private final SimulatedCluster cluster;
  private final RandomOperator operator;

  /** The builds of the next refresh, which may be staged before it. */
  private NavigableMap<String, BuildId> nextBuilds;

  DatasetOperator(SimulatedCluster cluster, RandomOperator operator) {
    this.cluster = cluster;
    this.operator = operator;
    cluster.blobStore.maxRecordsPerRound = 1;
    nextBuilds = createMatchingBuilds();
  }

  void addOperations(boolean mayDropTable) {
    operator.addOperations(
        List.of(
            this::createDataset,
            this::createDataset,
            this::createDataset,
            this::refreshTables,
            this::refreshTables,
            this::refreshTables,
            this::refreshTables,
            this::stageBuild,
            this::stageBuild,
            this::rollBack,
            () -> cluster.getReconciler().unstageBuild(cluster.chooseRandomly(TABLES), null),
            () ->
                cluster
                    .getReconciler()
                    .purgeTable(cluster.chooseRandomly(TABLES), /* isForced= */ true)));
    if (mayDropTable) {
      operator.addOperations(List.of(() -> cluster.getReconciler().dropTable(TABLES.getLast())));
    }
    if (cluster.random.nextBoolean()) {
      createDataset();
    }
  }

  private void createDataset() {
    cluster
        .getReconciler()
        .createDataset(
            new DatasetDefinition(DATASET, TABLES.subList(0, cluster.random.nextInt(2, 4))));
  }

  private void refreshTables() {
    NavigableMap<String, BuildId> builds = nextBuilds;
    nextBuilds = createMatchingBuilds();
    operator.repeatPublish(
        new DatasetPublishRequest(DATASET, builds, false, cluster.createIdempotencyKey(), null));
  }

  private void stageBuild() {
    String table = cluster.chooseRandomly(List.copyOf(nextBuilds.keySet()));
    cluster.getReconciler().stageBuild(table, cluster.blobStore.builds.get(nextBuilds.get(table)));
  }

  private void rollBack() {
    cluster.requestRollback(new RollbackRequest(DATASET, null, cluster.createIdempotencyKey()));
  }

  /**
   * Either build may be corrupt in the bucket, and the second may be empty, which its check
   * refuses.
   */
  private NavigableMap<String, BuildId> createMatchingBuilds() {
    BuildId first = operator.createPossiblyCorruptBuild();
    BuildId second =
        cluster.random.nextInt(8) != 0
            ? operator.createPossiblyCorruptBuild()
            : cluster
                .blobStore
                .addBuild(
                    new BuildDescription(
                        new BuildId(cluster.random.nextLong()),
                        0,
                        1,
                        0,
                        0,
                        "key",
                        List.of("value"),
                        List.of(100L)))
                .buildId();
    cluster.blobStore.matchingBuilds.put(first, second);
    return new TreeMap<>(Map.of(TABLES.get(0), first, TABLES.get(1), second));
  }
}
