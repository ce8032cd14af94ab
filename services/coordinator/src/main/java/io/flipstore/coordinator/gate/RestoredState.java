package io.flipstore.coordinator.gate;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.StateRestorer;
import io.flipstore.reconciler.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster state rebuilt from the witnesses.
 *
 * @param highestEpoch the highest leader or ZooKeeper epoch that any witness has seen
 */
record RestoredState(ClusterState state, long highestEpoch, List<String> unreadableObjects) {
  static RestoredState rebuildState(
      RestoreRequest request,
      BucketWitness bucket,
      ServerWitnesses.Responses responses,
      ConsensusEngine engine)
      throws IOException {
    Routing routing = responses.routing();
    boolean hasRouting = routing.revision() > 0;
    if (!request.isForced() && !(hasRouting && responses.hasMajority())) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "A restore needs the routing of most servers, but "
              + (hasRouting ? responses.describeAnswers() : "no bootstrap server has any")
              + ". Start the servers, or make sure that they are stopped and pass --force to restore without them");
    }
    List<String> unreadableObjects = new ArrayList<>();
    List<TableWitness> tables = bucket.readTables(routing, unreadableObjects::add);
    long bucketEpoch = engine.getEpoch(bucket.readHighestZxid());
    ClusterState state =
        StateRestorer.restoreState(hasRouting ? routing : null, tables, System.currentTimeMillis());
    // Otherwise the start gate would wait for the servers that a forced restore did without.
    List<ServerRecord> servers =
        state.servers().stream()
            .map(server ->
                responses.answeredIds().contains(server.id()) ? server : markUnavailable(server))
            .toList();
    return new RestoredState(
        new ClusterState(servers, state.tables(), state.placements()),
        Math.max(Routing.getEpoch(routing.revision()), bucketEpoch),
        unreadableObjects);
  }

  private static ServerRecord markUnavailable(ServerRecord server) {
    return server.withStatus(ServerRecord.Availability.UNAVAILABLE, server.membership());
  }

  List<String> getTableNames() {
    return state.tables().stream()
        .filter(table -> !table.isDropped())
        // The bucket also has tables that were built but never staged or published.
        .filter(table -> !table.versions().isEmpty() || table.stagedBuild() != null)
        .map(TableRecord::name)
        .toList();
  }
}
