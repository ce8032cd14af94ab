package io.flipstore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.reconciler.BuildDescription;
import io.flipstore.server.canary.SimulatedSampler;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.lookup.cache.ProbeResult;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The leader's shares and the servers' real samples together, in a group of 50 servers. The ranks
 * are random, and each limit is far from the expected value.
 */
class CanaryShareScenarioTest extends ScenarioFixture {
  private static final int GROUP_SIZE = 50;
  private static final int ROUND_MILLIS = 50;

  /** A version has the keys whose remainder of this is below its hit count. */
  private static final int KEY_PERIOD = 10_000;

  private final Map<SimulatedServer, SimulatedSampler> samplers = new LinkedHashMap<>();
  private LongSupplier keyGenerator = () -> cluster.random.nextLong(Long.MAX_VALUE);
  private LongUnaryOperator hitCountByVersion;
  private int errorCount;
  private SimulatedSampler onlyUsedSampler;
  private BuildDescription firstBuild;

  @BeforeEach
  void publishFirstBuild() {
    cluster.addServers(List.of("a"), 2 * GROUP_SIZE - 4);
    cluster.scheduler.runFor(3_000);
    firstBuild = cluster.blobStore.createBuild(cluster.random, 2 * GROUP_SIZE, 1_000);
    swapTo(firstBuild);
    getServersOfZone("a")
        .forEach(server -> samplers.put(server, new SimulatedSampler(this::probeKey)));
  }

  @ParameterizedTest
  @CsvSource({"SAME, 7000", "SAME, 1000", "RESEEDED, 7000", "REPARTITIONED, 7000"})
  void goodBuildNeedsNoPeersAndAFewThousandKeys(String layout, int hitCount) {
    VersionStatus status = swapUnderTraffic(layout, 20_000, hitCount, hitCount);

    assertThat(status.outcome()).isEqualTo(SwapOutcome.LIVE);
    assertThat(countConnections()).isZero();
    assertThat(samplers.values().stream().mapToLong(sampler -> sampler.probedKeyCount).sum())
        .isBetween(4_096L, 30_000L);
  }

  @Test
  void reseededBuildWithALowHitRateUsesAPartOfTheConnections() {
    VersionStatus status = swapUnderTraffic("RESEEDED", 20_000, 3_000, 3_000);

    assertThat(status.outcome()).isEqualTo(SwapOutcome.LIVE);
    assertThat(countConnections()).isBetween(1L, GROUP_SIZE * GROUP_SIZE / 2L);
  }

  @Test
  @ExpectedToFail("Enough hits for a verdict need the keys of nearly all peers")
  void reseededBuildWithAHitRateOfOnePercentUsesAPartOfTheConnections() {
    swapUnderTraffic("RESEEDED", 20_000, 100, 100);

    assertThat(countConnections()).isLessThan(GROUP_SIZE * GROUP_SIZE / 2L);
  }

  @ParameterizedTest
  @CsvSource({
    "SAME,          20000, 7000, 1500",
    "RESEEDED,      20000, 7000, 1500",
    "REPARTITIONED, 20000, 7000, 1500",
    "RESEEDED,        100, 7000,    0",
    "SAME,          20000,   30,    0",
    "RESEEDED,      20000,   30,    0"
  })
  void buildThatLacksKeysIsRolledBack(
      String layout, int lookupsPerSecond, int oldHitCount, int newHitCount) {
    assertThat(swapUnderTraffic(layout, lookupsPerSecond, oldHitCount, newHitCount).reason())
        .contains("hit rate fell");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAME", "RESEEDED"})
  void lossOfAFewRepeatedKeysAmongAbsentOnesIsRolledBack(String layout) {
    keyGenerator =
        () ->
            cluster.random.nextInt(4) == 0
                ? cluster.random.nextLong(120) * KEY_PERIOD
                : cluster.random.nextLong(1L << 40) * KEY_PERIOD + 1;

    assertThat(swapUnderTraffic(layout, 2_000, 1, 0).reason()).contains("hit rate fell");
  }

  /** One server's memory holds 25 of the 50 hits that a verdict needs. */
  @ParameterizedTest
  @CsvSource({"0, ROLLED_BACK", "30, LIVE"})
  void fallenHitRateMakesOneServerSearchForRareHits(int newHitCount, SwapOutcome expected) {
    onlyUsedSampler = samplers.values().iterator().next();
    onlyUsedSampler.hasHitRateFallen = true;

    assertThat(swapUnderTraffic("SAME", 10_000, 30, newHitCount).outcome()).isEqualTo(expected);
  }

  @Test
  void sampleGrowsUntilItHasEnoughErrorsForAStrictPolicy() {
    getReconciler()
        .setPolicy(TABLE, new TablePolicy(0.5, 3_000, 200, 0.001, 0.5, false, 5, MINUTE_MILLIS));
    errorCount = 50;

    assertThat(swapUnderTraffic("RESEEDED", 20_000, 7_000, 7_000).reason())
        .contains("error rate rose");
  }

  @ParameterizedTest
  @CsvSource({"25, LIVE", "10, ROLLED_BACK"})
  void fewPairedKeysDecideOnlyACollapse(int hitCount, SwapOutcome expected) {
    SimulatedServer server = getServersOfZone("a").getFirst();
    server.lookupRates.put(2L, 1_000.0);
    server.canaryReports.put(2L, new CanaryReport(1, 1_000, 60, 60, hitCount, 0, 940, 400, false));
    long version = cluster.startSwap(TABLE, createSmallBuild());
    waitUntilActive("a", version);
    cluster.scheduler.runFor(8_000);
    assertThat(getTableStatus().activeVersions().get("b")).isNotEqualTo(version);

    server.canaryReports.put(2L, new CanaryReport(1, 1_000, 300, 200, 120, 0, 700, 300, false));

    assertOutcome(version, expected);
  }

  private VersionStatus swapUnderTraffic(
      String layout, int lookupsPerSecond, int oldHitCount, int newHitCount) {
    hitCountByVersion = version -> version == 1 ? oldHitCount : newHitCount;
    cluster.scheduler.scheduleRepeatedly(() -> ROUND_MILLIS, () -> runRound(lookupsPerSecond));
    cluster.scheduler.runFor(2_000);
    BuildDescription build =
        layout.equals("SAME")
            ? cluster.blobStore.createPatchedBuild(cluster.random, firstBuild)
            : cluster.blobStore.createBuild(
                cluster.random, (layout.equals("RESEEDED") ? 2 : 4) * GROUP_SIZE, 1_000);
    return cluster.waitForOutcome(TABLE, cluster.startSwap(TABLE, build));
  }

  /** Sends zone a's lookups to its first group. */
  private void runRound(int lookupsPerSecond) {
    Routing routing = cluster.committedRouting;
    TableRouting table = routing.tables().get(TABLE);
    long version = table.activeVersions().get("a");
    for (int index = 0; version == 2 && index < lookupsPerSecond * ROUND_MILLIS / 1000; index++) {
      byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(keyGenerator.getAsLong()).array();
      SimulatedSampler.getReplicas(table.findVersion(version), key).stream()
          .filter(replica -> isInFirstGroup(routing.servers().get(replica.serverNumber())))
          .map(replica -> samplers.get(cluster.getServer(routing, replica)))
          .forEach(
              holder -> (onlyUsedSampler == null ? holder : onlyUsedSampler).recordLookup(key));
    }
    samplers.forEach((server, sampler) -> {
      server.lookupRates.clear();
      server.lookupRates.put(version, (double) lookupsPerSecond / samplers.size());
      ClusterView view = server.getView();
      server.canaryReports.put(
          2L,
          sampler.runRound(
              server.routing, view.assignment().getSelf(), view.leases().getCanaryShare(TABLE, 2)));
    });
  }

  private static boolean isInFirstGroup(ServerInfo server) {
    return server.zone().equals("a") && server.group() == 0;
  }

  private ProbeResult probeKey(long version, byte[] key) {
    long remainder = ByteBuffer.wrap(key).getLong() % KEY_PERIOD;
    if (version == 2 && remainder >= KEY_PERIOD - errorCount) {
      return ProbeResult.FAILED;
    }
    return remainder < hitCountByVersion.applyAsLong(version)
        ? ProbeResult.PRESENT
        : ProbeResult.ABSENT;
  }

  private long countConnections() {
    return samplers.values().stream().mapToLong(sampler -> sampler.peerNumbers.size()).sum();
  }
}
