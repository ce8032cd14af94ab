package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.reconciler.restore.Snapshot;
import io.flipstore.reconciler.state.FleetRecord;
import io.flipstore.reconciler.state.ServerRecord;
import io.flipstore.reconciler.state.TableRecord;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Facts that only one of a restore's sources has, or that one of them contradicts. */
class RestoredFactsScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackTargetWithoutAManifestIsKept(boolean isBucketOld) {
    swapToSmallBuild();
    Snapshot<TableRecord> oldHistory = cluster.blobStore.tableSnapshots.get(TABLE);
    cluster.electLeader();
    cluster.scheduler.runFor(5_000);
    BuildId target = swapToSmallBuild();
    swapToSmallBuild();
    cluster.blobStore.deletedBuilds.add(target);
    if (isBucketOld) {
      cluster.blobStore.tableSnapshots.put(TABLE, oldHistory);
      cluster.blobStore.publishRecords.get(TABLE).tailMap(1L, false).clear();
    }

    cluster.restoreFromWitnesses();
    assertThat(getReconciler().getBuildsToKeep(TABLE)).contains(target);
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);

    assertThat(cluster.restoreWarnings).anyMatch(text -> text.contains(target.toString()));
    assertThat(rollBack(null).buildId()).isEqualTo(target);
  }

  @Test
  void purgeThatIsInferredFromAReleasedBucketIsNamed() {
    cluster.blobStore.hasOnlyReleasedRecords = true;
    BuildId purged = swapToSmallBuild();
    swapToSmallBuild();
    cluster.blobStore.deletedBuilds.add(purged);

    cluster.restoreFromWitnesses();

    assertThat(cluster.restoreWarnings)
        .anyMatch(text -> text.contains(purged.toString()) && text.contains("purged"));
  }

  @Test
  void everyRollbackOfABucketOutageKeepsItsKey() {
    BuildId first = swapToSmallBuild();
    BuildId second = swapToSmallBuild();
    cluster.blobStore.isDown = true;
    RollbackRequest request = new RollbackRequest(TABLE, null, "key");
    assertOutcome(cluster.requestRollback(request).version(), SwapOutcome.LIVE);
    rollBack(2L);
    rollBack(1L);
    rollBack(2L);
    cluster.scheduler.runFor(2_000);
    assertThat(cluster.committedRouting.tables().get(TABLE).findVersion(3)).isNull();

    for (int restore = 0; restore < 2; restore++) {
      cluster.restoreFromWitnesses();
      cluster.scheduler.runFor(MINUTE_MILLIS);
    }

    PublishResult retry = cluster.requestRollback(request);
    assertThat(retry.version()).isEqualTo(3);
    assertThat(retry.buildId()).isEqualTo(first);
    assertThat(cluster.committedRouting.tables().get(TABLE).versions().getLast().buildId())
        .isEqualTo(second);
  }

  @Test
  void routingFromBeforeAFlippedSwapDoesNotActivateItsPredecessor() {
    swapToSmallBuild();
    SimulatedServer outdated = cluster.servers.getFirst();
    Routing outdatedRouting = outdated.routing;
    outdated.killProcess();
    cluster.scheduler.runFor(10_000);
    waitUntilActive("a", cluster.startSwap(TABLE, createSmallBuild()));
    cluster.blobStore.writeSnapshots(cluster.committedState, cluster.committedRouting.revision());
    cluster.blobStore.isDown = true;
    assertOutcome(2, SwapOutcome.LIVE);
    cluster.servers.forEach(SimulatedServer::killProcess);
    outdated.startProcess();
    outdated.routing = outdatedRouting;
    cluster.blobStore.isDown = false;

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(200);

    assertThat(cluster.committedRouting.tables().get(TABLE).findVersion(1).phase())
        .isEqualTo(VersionPhase.RETAINED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishOfTheServedBuildDoesNotHideAFailedPublish(boolean isRefused) {
    BuildId served = swapToSmallBuild();
    getReconciler().setFrozen(TABLE, true);
    assertThat(requestPublish(TABLE, createSmallBuild()).state())
        .isEqualTo(PublishResult.State.REJECTED);
    getReconciler().setFrozen(TABLE, isRefused);

    assertThat(cluster.publishBuild(new PublishRequest(TABLE, served, false, "key", null)).state())
        .isEqualTo(isRefused ? PublishResult.State.REJECTED : PublishResult.State.PUBLISHED);

    assertThatThrownBy(() -> getReconciler().purgeTable(TABLE, false))
        .hasMessageContaining("is still served");
  }

  @Test
  void resumedSwapTakesTheAliasKeys() {
    swapToSmallBuild();
    BuildDescription build = createLargeBuild(30);
    cluster.startSwap(TABLE, build);
    PublishRequest alias = new PublishRequest(TABLE, build.buildId(), false, "alias", null);
    assertThat(cluster.publishBuild(alias).version()).isEqualTo(2);
    cluster.scheduler.runFor(3_000);

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);

    assertOutcome(cluster.publishBuild(alias).version(), SwapOutcome.LIVE);
  }

  @Test
  void tableThatANewerRoutingLacksStaysDropped() {
    swapToSmallBuild();
    cluster.blobStore.isDown = true;
    getReconciler().dropTable(TABLE);
    cluster.scheduler.runFor(3_000);
    cluster.blobStore.isDown = false;

    cluster.restoreFromWitnesses();
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(cluster.committedRouting.tables()).isEmpty();
    assertThat(getTableStatus().isDropped()).isTrue();
    assertThat(cluster.restoreWarnings).anyMatch(text -> text.contains("counts as dropped"));
  }

  @Test
  void requestWhoseEffectIsLostCanBeAppliedAgain() {
    swapToSmallBuild();
    Snapshot<TableRecord> unfrozenTable = cluster.blobStore.tableSnapshots.get(TABLE);
    getReconciler().setFrozen(TABLE, true);
    getReconciler().markApplied(TABLE, "freeze-request");
    cluster.scheduler.runFor(2_000);
    cluster.blobStore.tableSnapshots.put(TABLE, unfrozenTable);

    cluster.restoreFromWitnesses();

    assertThat(getReconciler().getTableStatus(TABLE).isFrozen()).isFalse();
    assertThat(getReconciler().isApplied(TABLE, "freeze-request")).isFalse();
  }

  @Test
  void appliedRequestIsNotAppliedAgain() {
    swapToSmallBuild();
    getReconciler().setFrozen(TABLE, false);
    getReconciler().markApplied(TABLE, "unfreeze-request");
    getReconciler().setFrozen(TABLE, true);
    cluster.scheduler.runFor(2_000);

    for (int restore = 0; restore < 2; restore++) {
      cluster.restoreFromWitnesses();
      cluster.scheduler.runFor(MINUTE_MILLIS);
    }

    assertThat(getReconciler().isApplied(TABLE, "unfreeze-request")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idOfAServerCommandIsRestoredOnlyWithItsEffect(boolean isRecorded) {
    swapToSmallBuild();
    String serverId = cluster.servers.getFirst().id;
    Snapshot<FleetRecord> undrainedFleet = cluster.blobStore.serverSnapshot;
    getReconciler().drainServer(serverId);
    getReconciler().markApplied(null, "drain-request");
    getReconciler().setFrozen(TABLE, true);
    cluster.scheduler.runFor(2_000);
    if (!isRecorded) {
      cluster.blobStore.serverSnapshot = undrainedFleet;
    }

    cluster.restoreFromWitnesses();

    assertThat(getReconciler().isApplied(null, "drain-request")).isEqualTo(isRecorded);
    assertThat(getReconciler().getState().servers())
        .filteredOn(server -> server.membership() != ServerRecord.Membership.MEMBER)
        .hasSize(isRecorded ? 1 : 0);
  }

  @Test
  void rollbackToARebuiltIdIsRefused() {
    BuildDescription target = createBuild(1, 1, "string", 0);
    swapTo(target);
    swapTo(createBuild(1, 1, "string", 0));
    swapTo(createBuild(1, 1, "string", 0));
    cluster.scheduler.runFor(3 * MINUTE_MILLIS);
    cluster.blobStore.addBuild(
        new BuildDescription(
            target.buildId(), 0, 1, 1_000, 2, "key", List.of("value"), target.partitionBytes()));

    assertThatThrownBy(() -> rollBack(1L)).hasMessageContaining("names another build");
  }

  @Test
  void idOfAKnownBuildIsRefusedForAnotherBuild() {
    BuildDescription live = createBuild(1, 1, "string", 0);
    swapTo(live);
    BuildDescription rebuilt =
        cluster.blobStore.addBuild(
            new BuildDescription(
                live.buildId(), 0, 1, 1_000, 2, "key", List.of("value"), live.partitionBytes()));

    PublishResult result =
        cluster.publishBuild(new PublishRequest(TABLE, rebuilt.buildId(), true, "rerun", null));

    assertThat(result.state()).isEqualTo(PublishResult.State.REJECTED);
    assertThat(result.reason()).contains("names another build");
  }

  @Test
  @ExpectedToFail("A block-level copy of a data directory is indistinguishable from a moved disk")
  void purgeWaitsForTheOriginalOfACopiedDataDirectory() {
    swapToSmallBuild();
    SimulatedServer original = cluster.servers.getFirst();
    original.killProcess();
    SimulatedServer copy = cluster.addServer(original.id, original.zone);
    copy.killProcess();
    copy.copyDiskId(original);
    copy.startProcess();
    cluster.scheduler.runFor(20_000);
    swapToSmallBuild();

    getReconciler().purgeTable(TABLE, false);
    cluster.scheduler.runFor(10_000);

    assertThat(getTableStatus().purgePendingServerIds()).isNotEmpty();
  }

  private BuildId swapToSmallBuild() {
    BuildDescription build = createSmallBuild();
    swapTo(build);
    cluster.scheduler.runFor(2_000);
    return build.buildId();
  }
}
