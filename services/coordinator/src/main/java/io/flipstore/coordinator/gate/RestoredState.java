package io.flipstore.coordinator.gate;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.RestoreRequest;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.restore.StateRestorer;
import io.flipstore.reconciler.restore.TableWitness;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster state rebuilt from the witnesses.
 *
 * @param highestEpoch the highest leader or ZooKeeper epoch that any witness has seen
 */
record RestoredState(
    ClusterState state,
    long highestEpoch,
    ServerWitnesses.Responses responses,
    List<String> unreadableObjects,
    List<String> warnings) {
  static RestoredState rebuildState(
      RestoreRequest request,
      BucketWitness bucket,
      ServerWitnesses witnesses,
      DiskSummary disk,
      ConsensusEngine engine)
      throws IOException {
    List<String> unreadableObjects = new ArrayList<>();
    Snapshot<FleetRecord> fleet = bucket.readServers(unreadableObjects::add);
    ServerWitnesses.Responses responses = witnesses.queryServers(addRecordedServers(disk, fleet));
    Routing routing = responses.routing();
    boolean hasRouting = routing.revision() > 0;
    if (!request.isForced() && !(hasRouting && responses.hasMajority())) {
      throw new AdminException(
          AdminException.Code.REJECTED,
          "A restore needs the routing of most servers, but "
              + (hasRouting
                  ? responses.describeAnswers()
                  : "no server in bootstrap or in the bucket's list has any")
              + ". Start the servers, or make sure that they are stopped and pass --force to restore without them");
    }
    List<String> warnings = new ArrayList<>();
    if (!hasRouting || !responses.hasMajority()) {
      warnings.add(
          "Most servers did not report. Repeat any rollback that was made while the bucket was down");
    }
    List<TableWitness> tables = bucket.readTables(routing, unreadableObjects::add);
    long bucketZxid = bucket.readHighestZxid();
    bucket.checkBeforeRestore(bucketZxid, routing, tables);
    long bucketEpoch = engine.getEpoch(bucketZxid);
    ClusterState state =
        StateRestorer.restoreState(
            routing, tables, fleet, System.currentTimeMillis(), warnings::add);
    bucket.checkSuppressionLists(state);
    ControlRecord control = state.control().raiseFeatureLevel(bucket.readFeatureLevel());
    FeatureLevels.checkSupport(control.featureLevel().level());
    // Otherwise the start gate would wait for the servers that a forced restore did without.
    List<ServerRecord> servers =
        state.servers().stream()
            .map(server ->
                responses.answeredIds().contains(server.id()) ? server : markUnavailable(server))
            .toList();
    return new RestoredState(
        new ClusterState(servers, state.tables(), state.placements(), state.events(), control),
        Math.max(Routing.getEpoch(routing.revision()), bucketEpoch),
        responses,
        unreadableObjects,
        warnings);
  }

  /** The bucket knows servers that neither an old disk, an old routing nor bootstrap lists. */
  private static DiskSummary addRecordedServers(
      DiskSummary disk, @Nullable Snapshot<FleetRecord> fleet) {
    return fleet == null || fleet.revision() <= disk.revision()
        ? disk
        : new DiskSummary(
            disk.currentEpoch(),
            disk.acceptedEpoch(),
            disk.zxid(),
            fleet.revision(),
            fleet.value().servers().stream()
                .filter(server ->
                    server.membership() != ServerRecord.Membership.DECOMMISSIONED
                        && server.availability() == ServerRecord.Availability.AVAILABLE)
                .map(ServerRecord::httpAddress)
                .toList());
  }

  private static ServerRecord markUnavailable(ServerRecord server) {
    return server.withStatus(ServerRecord.Availability.UNAVAILABLE, server.membership());
  }

  List<String> getTableNames() {
    return state.tables().stream()
        .filter(table ->
            table.stagedBuild() != null
                || table.versions().stream()
                    .anyMatch(version ->
                        version.stage() != VersionState.REMOVED
                            && version.publication().version() > table.droppedVersion()))
        .map(TableRecord::name)
        .toList();
  }
}
