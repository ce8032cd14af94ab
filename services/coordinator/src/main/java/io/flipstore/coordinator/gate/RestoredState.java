package io.flipstore.coordinator.gate;

import io.flipstore.control.admin.AdminException;
import io.flipstore.control.admin.RestoreRequest;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.StateRestorer;
import io.flipstore.reconciler.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import java.io.IOException;
import java.util.List;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * A cluster state rebuilt from the witnesses.
 *
 * @param highestEpoch the highest leader or ZooKeeper epoch that any witness has seen
 */
record RestoredState(ClusterState state, long highestEpoch) {
  static RestoredState rebuild(
      RestoreRequest request, BucketWitness bucket, ServerWitnesses.Survey survey)
      throws IOException {
    Routing routing = survey.routing();
    boolean hasRouting = routing.revision() > 0;
    if (!request.isForced() && !(hasRouting && survey.hasMajority())) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "A restore needs the routing of most servers, but "
              + (hasRouting ? survey.describeAnswers() : "no bootstrap server has any")
              + ". Start the servers, or pass --force to restore without them");
    }
    List<TableWitness> tables = bucket.readTables(routing);
    long bucketEpoch = ZxidUtils.getEpochFromZxid(bucket.readHighestZxid());
    ClusterState state =
        StateRestorer.restoreState(
            hasRouting ? bucket.removeDroppedTables(routing) : null,
            tables,
            System.currentTimeMillis());
    // Otherwise the start gate would wait for the servers that a forced restore did without.
    List<ServerRecord> servers =
        state.servers().stream()
            .map(server ->
                survey.answeredAddresses().contains(server.httpAddress())
                    ? server
                    : markUnavailable(server))
            .toList();
    return new RestoredState(
        new ClusterState(servers, state.tables(), state.placements()),
        Math.max(Routing.getEpoch(routing.revision()), bucketEpoch));
  }

  private static ServerRecord markUnavailable(ServerRecord server) {
    return server.withStatus(ServerRecord.Availability.UNAVAILABLE, server.membership());
  }

  List<String> getTableNames() {
    return state.tables().stream()
        .filter(table -> !table.isDropped())
        .map(TableRecord::name)
        .toList();
  }
}
