package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.reconciler.BuildDescription;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that find only an outdated routing, or none. */
class ForcedRestoreScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outdatedRoutingDoesNotActivateAReplacedBuild(boolean isRolledBack) {
    swapTo(createSmallBuild());
    BuildDescription replaced = createSmallBuild();
    swapTo(replaced);
    cluster.scheduler.runFor(2_000);
    SimulatedServer outdated = cluster.servers.getFirst();
    Routing outdatedRouting = outdated.routing;
    outdated.killProcess();
    cluster.scheduler.runFor(10_000);
    if (isRolledBack) {
      rollBack(null);
    }
    BuildDescription newest = createSmallBuild();
    swapTo(newest);
    cluster.scheduler.runFor(2_000);
    cluster.servers.forEach(SimulatedServer::killProcess);
    outdated.startProcess();
    // A real server reads its last routing from its disk.
    outdated.routing = outdatedRouting;

    cluster.restoreFromWitnesses();
    cluster.servers.stream().skip(1).forEach(SimulatedServer::startProcess);
    Set<BuildId> activatedBuilds = new HashSet<>();
    for (int elapsedMillis = 0; elapsedMillis < MINUTE_MILLIS; elapsedMillis += 50) {
      cluster.scheduler.runFor(50);
      Stream.ofNullable(cluster.committedRouting.tables().get(TABLE))
          .map(TableRouting::versions)
          .forEach(versions ->
              versions.stream()
                  .filter(version -> version.phase() == VersionPhase.ACTIVATED)
                  .forEach(version -> activatedBuilds.add(version.buildId())));
    }

    assertThat(activatedBuilds).containsOnly(newest.buildId());
    if (isRolledBack) {
      assertThat(rollBack(null).buildId()).isNotEqualTo(replaced.buildId());
    }
  }

  @Test
  void drainSurvivesARestoreWithoutRouting() {
    swapTo(createSmallBuild());
    getReconciler().drainServer("server-0");
    cluster.scheduler.runFor(20_000);
    cluster.servers.forEach(SimulatedServer::killProcess);
    cluster.restoreFromWitnesses();

    cluster.servers.forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(MINUTE_MILLIS);

    assertThat(getReconciler().getServerStatus("server-0").health())
        .isEqualTo(ServerHealth.DRAINED);
    assertThat(getReconciler().getServerStatus("server-1").health())
        .isEqualTo(ServerHealth.SERVING);
  }

  @Test
  void decommissionRefusesAServerThatTheRestoreOmitted() {
    swapTo(createSmallBuild());
    cluster.scheduler.runFor(2_000);
    cluster.servers.forEach(SimulatedServer::killProcess);
    cluster.restoreFromWitnesses();

    getReconciler().decommissionServer("server-0");
    cluster.servers.forEach(SimulatedServer::startProcess);
    cluster.scheduler.runFor(10_000);

    assertThat(cluster.servers.getFirst().rejection).contains("was decommissioned");
    assertThat(getReconciler().getStatus().servers()).hasSize(11);
  }

  @Test
  void diskErasedNeverRefersToThePreviousDiskOfAMember() {
    swapTo(createSmallBuild());
    SimulatedServer previous = cluster.servers.getFirst();
    previous.killProcess();
    cluster.addServer(previous.id, previous.zone);
    cluster.scheduler.runFor(20_000);

    assertThatThrownBy(() -> getReconciler().markDiskErased(previous.id))
        .hasMessageContaining("is not decommissioned");
  }
}
