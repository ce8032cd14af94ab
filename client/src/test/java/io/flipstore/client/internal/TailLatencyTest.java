package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.wire.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One copy per zone in a {@link QueueingModel}: zones 1 ms apart, with busy or sparse clients. */
@ParameterizedClass
@MethodSource("listClientCountsAndSeeds")
@ModelTest
class TailLatencyTest {
  private static final int SERVER_COUNT = 9;
  private static final int LOAD_PER_SERVER = 1250;
  private static final int LOAD = SERVER_COUNT * LOAD_PER_SERVER;
  private static final int CAPACITY = 2 * LOAD;

  enum Fault {
    SLOW_DISK,
    SLOW_REPLIES,
    PACKET_LOSS,
    STALLS,
    NO_REPLIES
  }

  @Parameter(0)
  int clientsPerZone;

  @Parameter(1)
  long seed;

  @Parameter(2)
  ClientTransport transport;

  private QueueingModel model;

  static Stream<Arguments> listClientCountsAndSeeds() {
    return QueueingModel.combineWithSeeds(1, 50);
  }

  @BeforeEach
  void createModel() {
    model =
        new QueueingModel(
            transport, 1, SERVER_COUNT / 3, 4.0 * LOAD_PER_SERVER, clientsPerZone, seed);
    model.roundTripNanos = MILLISECOND / 5;
    model.zoneDistanceNanos = MILLISECOND;
    model.runLoad(LOAD, 1, 2);
  }

  @Test
  void staysInItsZoneWithoutAFault() {
    Result result = model.runLoad(LOAD, 1, 2);
    assertThat(result.crossZoneShare()).isLessThan(0.01);
    assertThat(result.extraShare()).isLessThan(0.05);
  }

  @ParameterizedTest
  @EnumSource
  void keepsLatencyWithinLimitsFromTheStartOfAFaultAndReturnsAfterIt(Fault fault) {
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    setFault(fault, true);
    Result result = model.runLoad(LOAD / 3.0, 1, 10);
    assertThat(result.errorShare()).isZero();
    assertThat(result.p90Millis()).isLessThan(2);
    assertThat(result.p99Millis()).isLessThan(5);

    // The model never reconnects to a server that was unresponsive.
    if (fault != Fault.NO_REPLIES) {
      setFault(fault, false);
      model.runLoad(LOAD / 3.0, 1, 2);
      assertThat(model.runLoad(LOAD / 3.0, 1, 1).crossZoneShare()).isLessThan(0.01);
    }
  }

  @ParameterizedTest
  @EnumSource
  void hidesAFaultAsWellWhenEveryReadTakesTwoMilliseconds(Fault fault) {
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    model.servers.forEach(server -> server.readLatencyNanos = 2 * MILLISECOND);
    model.runLoad(LOAD / 3.0, 1, 3);
    setFault(fault, true);
    Result result = model.runLoad(LOAD / 3.0, 1, 10);
    assertThat(result.errorShare()).isZero();
    // The limits of fast disks, plus one read or, after a hedge, two.
    assertThat(result.p90Millis()).isLessThan(2 + 2);
    assertThat(result.p99Millis()).isLessThan(5 + 4);
  }

  /** Each client sends 27 lookups a second, as 2,001 clients do at 54,000 a second. */
  @ParameterizedTest
  @EnumSource
  void hidesAFaultFromSparseClientsOnANoisyNetwork(Fault fault) {
    model =
        new QueueingModel(
            transport, 1, 3, 4.0 * LOAD_PER_SERVER, LOAD / 3 / 27, 100 * seed + clientsPerZone);
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    model.servers.forEach(server -> server.meanJitterNanos = 2 * MILLISECOND);
    model.runLoad(LOAD / 3.0, 1, 10);
    Result healthy = model.runLoad(LOAD / 3.0, 1, 10);
    setFault(fault, true);
    Result result = model.runLoad(LOAD / 3.0, 1, 10);
    assertThat(result.errorShare()).isZero();
    assertThat(result.p99Millis()).isLessThan(1.5 * healthy.p99Millis());
    assertThat(result.p999Millis()).isLessThan(2 * healthy.p999Millis());
  }

  @ParameterizedTest
  @CsvSource({
    "2,1,1000,0.9",
    "3,1,1000,0.9",
    "2,10,1000,0.9",
    "2,100,1000,0.9",
    "3,100,1000,0.9",
    "2,1,10,0.8"
  })
  void answersAtCapacityUnderOverloadAndRecovers(
      int loadFactor, int keyCount, int timeoutMillis, double minGoodputShare) {
    model.servers.forEach(server -> server.lookupsPerSecond = (double) CAPACITY / SERVER_COUNT);
    model.timeoutNanos = timeoutMillis * MILLISECOND;
    long startNanos = model.nowNanos;
    Result result = model.runLoad((double) loadFactor * CAPACITY / keyCount, keyCount, 4);
    double elapsedSeconds = (double) (model.nowNanos - startNanos) / 1e9;
    assertThat(4 * loadFactor * (1 - result.errorShare()) / elapsedSeconds)
        .isGreaterThan(minGoodputShare);
    assertThat(result.extraShare()).isLessThan(0.1);
    assertThat(model.runLoad(LOAD / 2.0 / keyCount, keyCount, 1).errorShare()).isZero();
  }

  @Test
  void hasNormalLatencyOneSecondAfterAnOverload() {
    model.servers.forEach(server -> server.lookupsPerSecond = LOAD_PER_SERVER / 3.0);
    // More capacity under a constant load stands for the end of the overload, without a pause.
    model.schedule(
        4000 * MILLISECOND,
        () -> model.servers.forEach(server -> server.lookupsPerSecond = 2.0 * LOAD_PER_SERVER));
    model.sendRequests(LOAD, 1, 5);
    Result result = model.runLoad(LOAD, 1, 1);
    assertThat(result.errorShare()).isZero();
    assertThat(result.p99Millis()).isLessThan(5);
  }

  @Test
  void releasesTheWindowSlotsOfDeniedLookups() {
    model.servers.forEach(server -> {
      server.isFull = true;
      server.refusalCode = ErrorCode.PERMISSION_DENIED;
    });
    assertThat(model.runLoad(LOAD, 1, 0.9).errorShare()).isOne();
    model.servers.forEach(server -> server.isFull = false);
    assertThat(model.runLoad(LOAD, 1, 0.05).p999Millis()).isLessThan(5);
  }

  @Test
  void keepsLargeBatchesInTheirZone() {
    model.servers.forEach(server -> server.lookupsPerSecond = 50_000);
    for (int batchIndex = 0; batchIndex < 10; batchIndex++) {
      assertThat(model.runLoad(1, 10_000, 1).crossZoneShare()).isLessThan(0.01);
    }
  }

  @Test
  void sendsFewHedgesWhenLatenciesAreExponential() {
    model.servers.forEach(server -> server.meanJitterNanos = MILLISECOND);
    model.runLoad(LOAD, 1, 10);
    assertThat(model.runLoad(LOAD, 1, 10).extraShare()).isBetween(0.001, 0.05);
  }

  @Test
  void stopsWaitingForServerWhoseRoutingDoesNotAdvance() {
    Endpoint lagging = model.clients.get(0).pool.findEndpoint(0);
    assertThat(lagging.recordRoutingLag(7, 0)).isTrue();
    assertThat(lagging.recordRoutingLag(7, 3000 * MILLISECOND)).isFalse();
    assertThat(lagging.recordRoutingLag(8, 3000 * MILLISECOND)).isTrue();
  }

  @Test
  void hedgesNoBatchOnAUniformlySlowNetwork() {
    model.roundTripNanos = 4 * MILLISECOND;
    // Batches that queue behind each other would be hedged rightly.
    model.servers.forEach(server -> server.lookupsPerSecond *= 100);
    model.runLoad(LOAD, 1, 3);
    assertThat(model.runLoad(20, 100, 5).extraShare()).isZero();
  }

  @Test
  void failsQuicklyOnceEveryReplicaHasBeenUnresponsiveForHalfASecond() {
    model.servers.forEach(server -> server.isUnresponsive = true);
    ModelClient client = model.clients.get(0);
    CompletableFuture<?> first = client.startRequest(16);
    model.runUntil(model.nowNanos + 500 * MILLISECOND);
    assertThat(first).isNotDone();
    CompletableFuture<?> future = client.startRequest(1);
    model.runUntil(model.nowNanos + 5 * MILLISECOND);
    assertThat(future).isCompletedExceptionally();
  }

  private void setFault(Fault fault, boolean isActive) {
    ModelServer server = model.servers.get(0);
    server.cycleNanos = 50 * MILLISECOND;
    switch (fault) {
      case SLOW_DISK -> server.lookupsPerSecond = LOAD_PER_SERVER * (isActive ? 0.25 : 4);
      case SLOW_REPLIES -> server.replyDelayNanos = isActive ? 12 * MILLISECOND : 0;
      case PACKET_LOSS -> server.lossShare = isActive ? 0.05 : 0;
      case STALLS -> server.stoppedNanos = isActive ? 12 * MILLISECOND : 0;
      case NO_REPLIES -> server.isUnresponsive = isActive;
    }
  }
}
