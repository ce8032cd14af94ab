package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import io.flipstore.client.internal.transport.ConnectionPool;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The client's load on saturated servers, and its failover, in a {@link QueueingModel}. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class OverloadTest {
  private final ClientTransport transport;

  OverloadTest(ClientTransport transport) {
    this.transport = transport;
  }

  /** Lookups per second that one group of each zone can answer together. */
  private static final int GROUP_CAPACITY = 15_000;

  enum Topology {
    /** A client sends each server a few lookups a second, as in a large fleet. */
    SPARSE(50, 20),
    DENSE(4, 2);

    private final int serversPerGroup;
    private final int clientsPerZone;

    Topology(int serversPerGroup, int clientsPerZone) {
      this.serversPerGroup = serversPerGroup;
      this.clientsPerZone = clientsPerZone;
    }

    QueueingModel createModel(
        ClientTransport transport, double groupCapacity, int roundTripMillis) {
      QueueingModel model =
          new QueueingModel(
              transport, 2, serversPerGroup, groupCapacity / 3 / serversPerGroup, clientsPerZone);
      model.roundTripNanos = roundTripMillis * MILLISECOND;
      model.runLoad(3000, 1, 2);
      return model;
    }
  }

  @ParameterizedTest
  @CsvSource({"SPARSE,1", "SPARSE,30", "DENSE,1", "DENSE,30"})
  void sendsToTransferringGroupWhileTheOtherIsSaturated(Topology topology, int roundTripMillis) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, roundTripMillis);
    model.startTransfer();
    Result saturated = model.runLoad(1.7 * GROUP_CAPACITY, 1, 5);
    assertThat(saturated.errorShare()).isZero();
    assertThat(saturated.extraShare()).isLessThan(0.05);
    assertThat(saturated.p99Millis()).isLessThan(300);
    assertThat(saturated.groupZeroShare()).isGreaterThan(0.4);

    model.servers.forEach(server -> server.lookupsPerSecond *= 100);
    model.roundTripNanos = MILLISECOND;
    model.runLoad(2000, 1, 11);
    assertThat(model.runLoad(2000, 1, 2).groupZeroShare()).isLessThan(0.05);
  }

  @ParameterizedTest
  @EnumSource
  void avoidsTransferringGroupFromTheStartOfItsTurnOnASlowNetwork(Topology topology) {
    QueueingModel model = topology.createModel(transport, 1000.0 * GROUP_CAPACITY, 5);
    model.startTransfer();
    assertThat(model.runLoad(GROUP_CAPACITY, 1, 2).groupZeroShare()).isLessThan(0.05);
  }

  @ParameterizedTest
  @EnumSource
  void sendsFewExtraRequestsWhenAllServersAreSaturated(Topology topology) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, 1);
    assertThat(model.runLoad(2.2 * GROUP_CAPACITY, 1, 8).extraShare()).isLessThan(0.11);
    assertThat(model.clients).allMatch(client -> client.maxConnectionCount <= 232);
  }

  @ParameterizedTest
  @EnumSource
  void sendsFewRetriesWhenAllServersReportOverload(Topology topology) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, 1);

    Result result = model.runLoad(2.6 * GROUP_CAPACITY, 1, 5);
    assertThat(result.extraShare()).isLessThan(0.1);
    // The excess over the capacity is 23% of the load.
    assertThat(result.errorShare()).isLessThan(0.26);
  }

  @ParameterizedTest
  @CsvSource({
    "SPARSE,a,1", "SPARSE,a,10000", "SPARSE,ab,1", "SPARSE,ab,10000",
    "DENSE,a,1", "DENSE,a,10000", "DENSE,ab,1", "DENSE,ab,10000"
  })
  void failsNoLookupWhileOneZoneHasCapacity(Topology topology, String fullZones, int keyCount) {
    QueueingModel model = topology.createModel(transport, 1000.0 * GROUP_CAPACITY, 1);
    model
        .findServers(server -> fullZones.contains(server.zone))
        .forEach(server -> server.isFull = true);
    assertThat(model.runLoad(20_000.0 / keyCount, keyCount, 4).errorShare()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "SPARSE,1,100,10", "SPARSE,300,100,3", "SPARSE,300,100,10", "SPARSE,1,250,10",
    "DENSE,1,100,10", "DENSE,300,100,3", "DENSE,300,100,10", "DENSE,1,250,10",
    "SPARSE,300,250,10", "SPARSE,2000,500,3", "DENSE,300,250,10", "DENSE,2000,500,3"
  })
  void failsNoLookupWhileOneZoneIsMostlyStopped(
      Topology topology, int keyCount, int stoppedMillis, int capacityFactor) {
    QueueingModel model = topology.createModel(transport, capacityFactor * GROUP_CAPACITY, 1);
    model.startTransfer();
    stopZonePeriodically(model, stoppedMillis);
    assertThat(model.runLoad(20_000.0 / keyCount, keyCount, 5).errorShare()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"SPARSE,1,0.15", "SPARSE,300,0.5", "DENSE,1,0.5", "DENSE,300,0.15"})
  void sendsToOtherZonesWhileItsZoneIsSaturated(
      Topology topology, int keyCount, double capacityShare) {
    QueueingModel model = topology.createModel(transport, 100.0 * GROUP_CAPACITY, 1);
    List<ModelServer> zoneServers = model.findServers(server -> server.zone.equals("a"));
    zoneServers.forEach(
        server -> server.lookupsPerSecond = capacityShare * 5000 / zoneServers.size());
    assertThat(model.runLoad(3 * 5000.0 / keyCount, keyCount, 6).errorShare()).isZero();

    zoneServers.forEach(server -> server.lookupsPerSecond *= 1000);
    model.runLoad(6000, 1, 25);
    // Above zero, because the model never reconnects to a server that was unresponsive for too
    // long.
    assertThat(model.runLoad(2000, 1, 2).crossZoneShare()).isLessThan(0.01);
  }

  @ParameterizedTest
  @CsvSource({"1,250", "1,400", "100,250", "100,400"})
  void failsNoLookupWhileTheOnlyReachableZoneIsMostlyStopped(int keyCount, int stoppedMillis) {
    QueueingModel model = Topology.DENSE.createModel(transport, 1000.0 * GROUP_CAPACITY, 1);
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    stopZonePeriodically(model, stoppedMillis);
    markUnresponsive(model, server -> !server.zone.equals("a"));
    assertThat(model.runLoad(4000.0 / keyCount, keyCount, 8).errorShare()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void recoversFromPauseOfAllServersNearSaturation(Topology topology) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, 1);
    pauseServers(model, /* seconds= */ 0.4);

    Result recovery = model.runLoad(1.8 * GROUP_CAPACITY, 1, 8);
    assertThat(recovery.errorShare()).isLessThan(0.02);
    assertThat(recovery.extraShare()).isLessThan(0.09);
    assertThat(model.runLoad(1.8 * GROUP_CAPACITY, 1, 3).errorShare()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void staysInItsZoneWhileLatencyIsFarBelowTheTimeout(Topology topology) {
    QueueingModel model = topology.createModel(transport, 1000.0 * GROUP_CAPACITY, 50);
    model.runLoad(GROUP_CAPACITY, 1, 3);
    assertThat(model.runLoad(GROUP_CAPACITY, 1, 2).crossZoneShare()).isLessThan(0.001);
  }

  @ParameterizedTest
  @EnumSource
  void recoversFromBacklogAtHighUtilization(Topology topology) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, 1);
    pauseServers(model, /* seconds= */ 0.6);
    model.runLoad(1.6 * GROUP_CAPACITY, 1, 6);
    assertThat(model.runLoad(1.6 * GROUP_CAPACITY, 1, 2).errorShare()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "SPARSE,a,1,1", "SPARSE,a,100,1", "SPARSE,a,100,10000", "SPARSE,ab,30,1", "SPARSE,ab,30,10000",
    "DENSE,a,1,1", "DENSE,a,100,1", "DENSE,a,100,10000", "DENSE,ab,30,1", "DENSE,ab,30,10000"
  })
  void failsNoLookupWhenZonesAreCutOff(
      Topology topology, String zones, int roundTripMillis, int keyCount) {
    QueueingModel model = topology.createModel(transport, 1000.0 * GROUP_CAPACITY, roundTripMillis);
    model.startTransfer();
    markUnresponsive(model, server -> zones.contains(server.zone));
    assertThat(model.runLoad(20_000.0 / keyCount, keyCount, 4).errorShare()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"SPARSE,1", "SPARSE,10000", "DENSE,1", "DENSE,10000"})
  void failsNoLookupWhenServersArePausedHungOrFull(Topology topology, int keyCount) {
    QueueingModel model = topology.createModel(transport, 1000.0 * GROUP_CAPACITY, 1);
    model.servers.get(0).isUnresponsive = true;
    model.servers.get(1).hungShare = 0.5;
    model.servers.get(2).isFull = true;
    assertThat(model.runLoad(20_000.0 / keyCount, keyCount, 4).errorShare()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void leavesZoneAfterCongestionHasEmptiedTheBudgets(Topology topology) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, 400);
    model.runLoad(GROUP_CAPACITY / 2.0, 1, 3);
    model.roundTripNanos = MILLISECOND;
    markUnresponsive(model, server -> server.zone.equals("a"));
    assertThat(model.runLoad(GROUP_CAPACITY / 2.0, 1, 4).errorShare()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,0.8", "100,0.4", "100,0.6", "100,0.8", "1000,0.6"})
  void failsNoLookupOfABurstThatEndsWithinTheTimeout(int keyCount, double workSeconds) {
    QueueingModel model = Topology.DENSE.createModel(transport, GROUP_CAPACITY, 1);
    assertThat(
            model
                .runLoad(2 * GROUP_CAPACITY * workSeconds / 0.05 / keyCount, keyCount, 0.05)
                .errorShare())
        .isZero();
  }

  @ParameterizedTest
  @EnumSource
  void recoversFromBacklogOfServersThatStillAnswerPings(Topology topology) {
    QueueingModel model = topology.createModel(transport, GROUP_CAPACITY, 1);
    model.servers.forEach(server -> server.diskBusyUntilNanos = model.nowNanos + 600 * MILLISECOND);
    model.runLoad(1.6 * GROUP_CAPACITY, 1, 6);
    assertThat(model.runLoad(1.6 * GROUP_CAPACITY, 1, 2).errorShare()).isZero();
  }

  @Test
  void connectsToOneGroupOfAnotherZoneWhenItsZoneIsCutOff() {
    QueueingModel model = Topology.SPARSE.createModel(transport, 1000.0 * GROUP_CAPACITY, 1);
    markUnresponsive(model, server -> server.zone.equals("a"));
    model.runLoad(20_000, 1, 4);
    assertThat(model.clients).allMatch(client -> client.maxConnectionCount <= 100 + 50);
    // The clients of zone a spread over all four groups.
    assertThat(model.runLoad(20_000, 1, 1).groupZeroShare()).isBetween(0.4, 0.6);
  }

  @Test
  void limitsConnectionsWhenEveryServerIsUnresponsive() {
    QueueingModel model = new QueueingModel(transport, 2, 50, GROUP_CAPACITY, 1);
    markUnresponsive(model, server -> true);
    model.runLoad(3, 10_000, 1);
    assertThat(model.clients)
        .allMatch(client ->
            client.maxConnectionCount <= 100 + 2 * 50 + ConnectionPool.MAX_LAST_RESORT_CONNECTIONS);
  }

  /** One server answers, so the client is not isolated and tries every group. */
  @Test
  void limitsConnectionsWhenAlmostEveryServerIsUnresponsive() {
    assumeTrue(transport == ClientTransport.TCP, "Datagrams never reach the limit");
    QueueingModel model = new QueueingModel(transport, 2, 50, GROUP_CAPACITY, 1);
    markUnresponsive(model, server -> server != model.servers.get(0));
    model.runLoad(20_000, 1, 3);
    assertThat(model.clients.stream().mapToInt(client -> client.maxConnectionCount).max())
        .hasValue(100 + 2 * 50 + ConnectionPool.MAX_LAST_RESORT_CONNECTIONS);
  }

  @Test
  void sendsNoFailoverToUnresponsiveServersDuringAShortPause() {
    QueueingModel model = Topology.DENSE.createModel(transport, 10.0 * GROUP_CAPACITY, 1);
    pauseServers(model, /* seconds= */ 0.2);
    assertThat(model.runLoad(GROUP_CAPACITY, 1, 0.2).extraShare()).isLessThan(0.5);
  }

  @Test
  void limitsFailoversWhileEveryServerStaysUnresponsive() {
    QueueingModel model = Topology.DENSE.createModel(transport, GROUP_CAPACITY, 1);
    markUnresponsive(model, server -> true);
    assertThat(model.runLoad(GROUP_CAPACITY, 1, 0.5).extraShare()).isLessThan(0.7);
  }

  @Test
  void usesEveryGroupBeforeItFailsALookup() {
    QueueingModel model = Topology.SPARSE.createModel(transport, 1000.0 * GROUP_CAPACITY, 1);
    markUnresponsive(model, server -> !server.zone.equals("c") || server.group == 0);
    model.runLoad(10_000, 1, 12);
    assertThat(model.runLoad(10_000, 1, 1).errorShare()).isZero();
  }

  private void stopZonePeriodically(QueueingModel model, int stoppedMillis) {
    for (ModelServer slowServer : model.findServers(server -> server.zone.equals("a"))) {
      slowServer.stoppedNanos = stoppedMillis * MILLISECOND;
      slowServer.cycleNanos = slowServer.stoppedNanos + 5 * MILLISECOND;
    }
  }

  private void pauseServers(QueueingModel model, double seconds) {
    model.servers.forEach(
        server -> server.pausedUntilNanos = model.nowNanos + (long) (seconds * 1e9));
  }

  private void markUnresponsive(QueueingModel model, Predicate<ModelServer> filter) {
    model.findServers(filter).forEach(server -> server.isUnresponsive = true);
  }
}
