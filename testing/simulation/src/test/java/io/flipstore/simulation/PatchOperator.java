package io.flipstore.simulation;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.protocol.BuildId;
import java.util.Collections;
import java.util.List;

/** Publishes builds with patches, and damages patches and bases. */
final class PatchOperator {
  private final SimulatedCluster cluster;
  private final RandomOperator operator;
  private final List<String> tables;

  PatchOperator(SimulatedCluster cluster, RandomOperator operator, List<String> tables) {
    this.cluster = cluster;
    this.operator = operator;
    this.tables = tables;
  }

  void addOperations() {
    operator.addOperations(Collections.nCopies(8, this::publishPatchedBuild));
  }

  private void publishPatchedBuild() {
    String table = cluster.chooseRandomly(tables);
    SimulatedBlobStore bucket = cluster.blobStore;
    BuildId baseBuildId =
        bucket.publishRecords.get(table).lastEntry().getValue().datasetBuilds().get(table);
    BuildId buildId =
        bucket.createPatchedBuild(cluster.random, bucket.builds.get(baseBuildId)).buildId();
    switch (cluster.random.nextInt(6)) {
      case 0 -> bucket.missingPatches.add(buildId);
      case 1 -> bucket.damagedPatches.add(buildId);
      case 2 -> cluster.chooseRandomly(cluster.servers).disk.damagedBases.add(baseBuildId);
      default -> {}
    }
    operator.repeatPublish(
        new PublishRequest(table, buildId, false, cluster.createIdempotencyKey(), null)
            .toDatasetRequest());
  }
}
