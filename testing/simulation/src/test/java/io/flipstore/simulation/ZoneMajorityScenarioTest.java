package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.status.SwapOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client may start from most servers of one zone, so one of them must know a live publish. */
class ZoneMajorityScenarioTest extends ScenarioFixture {
  @ParameterizedTest
  @ValueSource(strings = {"reconnect", "failover", "deadline"})
  void publishIsNotLiveWhileMostServersOfAFlippedZoneLackTheLastFlip(String ending) {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createSmallBuild());
    while (!getTableStatus().activeVersions().containsValue(version)) {
      cluster.scheduler.runFor(10);
    }
    String zone =
        ZONES.stream()
            .filter(name -> getTableStatus().activeVersions().get(name) == version)
            .findFirst()
            .orElseThrow();
    List<SimulatedServer> disconnected = getServersOfZone(zone).subList(0, 3);
    disconnected.forEach(server -> server.dropsRequests = true);
    checker.recordUncertainty(zone, cluster.getNowMillis());
    cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    if (ending.equals("failover")) {
      cluster.electLeader();
      cluster.scheduler.runFor(2 * MINUTE_MILLIS);
    }

    assertThat(getTableStatus().activeVersions().values()).containsOnly(version);
    assertThat(getTableStatus().versions())
        .filteredOn(status -> status.version() == version)
        .singleElement()
        .satisfies(status -> assertThat(status.outcome()).isEqualTo(SwapOutcome.PENDING));

    long startMillis = cluster.getNowMillis();
    disconnected.getFirst().dropsRequests = ending.equals("deadline");
    assertOutcome(version, SwapOutcome.LIVE);
    assertThat(cluster.getNowMillis() - startMillis)
        .isLessThan((ending.equals("deadline") ? 28 : 1) * MINUTE_MILLIS);
  }

  @Test
  void publishThatWaitsOnlyForAZonesMajorityDoesNotBlockTheNext() {
    swapTo(createSmallBuild());
    waitUntilActive("a", cluster.startSwap(TABLE, createSmallBuild()));
    getServersOfZone("a").subList(0, 3).forEach(SimulatedServer::killProcess);
    checker.recordUncertainty("a", cluster.getNowMillis());
    cluster.scheduler.runFor(MINUTE_MILLIS);
    long startMillis = cluster.getNowMillis();
    waitUntilActive("b", cluster.startSwap(TABLE, createSmallBuild()));
    assertThat(cluster.getNowMillis() - startMillis).isLessThan(MINUTE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishIsNotLiveWhileAZoneStillServesTheDroppedTable(boolean failsOver) {
    swapTo(createSmallBuild());
    cluster.isolatedZones.add("a");
    cluster.scheduler.runFor(20_000);
    getReconciler().dropTable(TABLE);
    long version = cluster.startSwap(TABLE, createSmallBuild());
    waitUntilActive("b", version);
    cluster.scheduler.runFor(1_000);
    if (failsOver) {
      cluster.electLeader();
    }
    assertOutcome(version, SwapOutcome.LIVE);
    assertThat(cluster.servers).allMatch(server -> server.findServedVersion(TABLE, 1) == null);
  }

  @Test
  void publishIsNotLiveWhileNoServerKnowsOfItsFlip() {
    swapTo(createSmallBuild());
    long version = cluster.startSwap(TABLE, createSmallBuild());
    while (!getTableStatus().activeVersions().containsValue(version)) {
      cluster.scheduler.runFor(1);
    }
    cluster.isolatedZones.addAll(ZONES);
    cluster.scheduler.runFor(35 * MINUTE_MILLIS);

    assertThat(getReconciler().getVersionStatus(TABLE, version).outcome())
        .isEqualTo(SwapOutcome.PENDING);
    cluster.isolatedZones.clear();
    assertOutcome(version, SwapOutcome.LIVE);
  }
}
