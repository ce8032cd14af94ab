package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.status.SwapOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuorumScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @ValueSource(strings = {"none", "failover", "restore"})
  void noZoneFlipsWhileReplacedProcessesFormAQuorum(String coordinatorFault) {
    swapTo(createSmallBuild());
    swapTo(createSmallBuild());
    for (String zone : List.of("a", "b")) {
      checker.recordUncertainty(zone, cluster.getNowMillis()); // The new disks are empty.
      for (SimulatedServer server : getServersOfZone(zone)) {
        server.dropsRequests = true;
        cluster.addServer(server.id, zone);
      }
    }
    cluster.scheduler.runFor(10 * MINUTE_MILLIS);
    if (coordinatorFault.equals("failover")) {
      cluster.electLeader();
    } else if (coordinatorFault.equals("restore")) {
      cluster.restoreFromWitnesses();
    }
    cluster.scheduler.runFor(10_000);

    long version = cluster.requestRollback(new RollbackRequest(TABLE, 1L, "rollback")).version();
    cluster.scheduler.runFor(MINUTE_MILLIS);
    assertThat(getTableStatus().activeVersions().values()).containsOnly(2L);

    assertOutcome(version, SwapOutcome.LIVE);
    checker.checkGatewayRestart(TABLE, version);
  }

  @Test
  void newAddressesWithTheSameDataDirectoriesDelayNoFlip() {
    swapTo(createSmallBuild());
    for (SimulatedServer server : cluster.servers) {
      server.killProcess();
      server.address += "-moved";
      cluster.serversByAddress.put(server.address, server);
      server.startProcess();
    }
    cluster.scheduler.runFor(20_000);

    assertThat(swapTo(createSmallBuild())).isLessThan(MINUTE_MILLIS);
  }
}
