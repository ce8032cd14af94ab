package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import java.util.List;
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
import org.junit.jupiter.params.provider.ValueSource;

/** A slowdown that all replicas share must cause neither extra traffic nor an outage. */
@ParameterizedClass
@MethodSource("listClientCountsAndSeeds")
@ModelTest
class SharedSlowdownTest {
  private static final int LOAD = 15_000;

  enum Slowdown {
    LONG_ROUND_TRIP,
    PAUSES_OF_THE_CLIENT_HOST,
    SCHEDULING_DELAY_ON_SERVERS,
    THROTTLED_SERVERS,
    SLOW_DISKS
  }

  @Parameter(0)
  int clientsPerZone;

  @Parameter(1)
  long seed;

  @Parameter(2)
  ClientTransport transport;

  private QueueingModel model;

  static Stream<Arguments> listClientCountsAndSeeds() {
    return QueueingModel.combineWithSeeds(1, 200, 667);
  }

  @BeforeEach
  void createModel() {
    model = new QueueingModel(transport, 1, 3, 4.0 * LOAD, clientsPerZone, seed);
    model.roundTripNanos = MILLISECOND / 5;
    model.zoneDistanceNanos = MILLISECOND;
    model.runLoad(LOAD, 1, 3);
  }

  @ParameterizedTest
  @CsvSource({"1.5,0", "1.25,0", "1.25,600"})
  void recoversFromADipInTheCapacityOfTheLink(double capacityFactor, int idleSeconds) {
    model.runUntil(model.nowNanos + idleSeconds * 1000L * MILLISECOND);
    setLinkCapacity(capacityFactor);
    Result before = model.runLoad(LOAD, 1, 2);
    assertHarmless(before);

    setLinkCapacity(0.5);
    model.schedule(500 * MILLISECOND, () -> setLinkCapacity(capacityFactor));
    model.runLoad(LOAD, 1, 10);
    Result after = model.runLoad(LOAD, 1, 2);
    assertHarmless(after);
    assertThat(after.p99Millis()).isLessThan(1.5 * before.p99Millis());
  }

  /** The load does not pause between the dip and the lookups that are checked. */
  @Test
  void drainsTheQueueOfTheLinkUnderContinuousLoad() {
    setLinkCapacity(1.25);
    model.link.blockUntil(model.nowNanos + 250 * MILLISECOND);
    Result result = model.runLoad(LOAD, 1, 20);
    assertHarmless(result);
    assertThat(result.p50Millis()).isLessThan(2);
  }

  /**
   * Nothing answers for over 450 ms after a pause this long, so lookups may fail until the round
   * trip is shorter than that again.
   */
  @Test
  void drainsTheQueueOfTheLinkAfterAPauseThatFailsLookups() {
    setLinkCapacity(1.25);
    model.link.blockUntil(model.nowNanos + 400 * MILLISECOND);
    // ManyClientsLimitsTest expects 2,001 clients to miss the limit of 1.5 s.
    double recoverySeconds = clientsPerZone < 667 ? 1.5 : 2.5;
    List<Double> firstLatencies = model.sendRequests(LOAD, 1, recoverySeconds);
    assertHarmless(model.runLoad(LOAD, 1, 20 - recoverySeconds));
    assertThat(firstLatencies)
        .filteredOn(latency -> latency.isInfinite())
        .hasSizeLessThan(LOAD / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 400})
  void failsLookupsOnlyWhenNothingHasAnsweredFor450Millis(int pauseMillis) {
    setLinkCapacity(1.25);
    model.link.blockUntil(model.nowNanos + pauseMillis * MILLISECOND);
    Result result = model.runLoad(LOAD, 1, 20);
    assertThat(model.clients.stream().mapToInt(client -> client.failuresDespiteRepliesCount).sum())
        .isZero();
    assertLittleExtraTraffic(result);
  }

  @ParameterizedTest
  @EnumSource
  void addsNoTrafficAndFailsNoLookup(Slowdown slowdown) {
    switch (slowdown) {
      case LONG_ROUND_TRIP -> model.roundTripNanos = 300 * MILLISECOND;
      case PAUSES_OF_THE_CLIENT_HOST -> pauseClientHostRepeatedly();
      case SCHEDULING_DELAY_ON_SERVERS ->
          model.servers.forEach(server -> server.meanJitterNanos = 30 * MILLISECOND);
      case THROTTLED_SERVERS ->
          model.servers.forEach(server -> {
            server.cycleNanos = 100 * MILLISECOND;
            server.stoppedNanos = 80 * MILLISECOND;
          });
      case SLOW_DISKS -> model.servers.forEach(server -> server.readLatencyNanos = 2 * MILLISECOND);
    }
    assertHarmless(model.runLoad(LOAD, 1, 20));
  }

  private void pauseClientHostRepeatedly() {
    model.link.blockUntil(model.nowNanos + model.random.nextLong(50 * MILLISECOND));
    model.schedule(model.random.nextLong(200 * MILLISECOND), this::pauseClientHostRepeatedly);
  }

  private void setLinkCapacity(double factor) {
    model.link.packetsPerSecond = factor * LOAD * ModelLink.PACKETS_PER_LOOKUP;
  }

  static void assertHarmless(Result result) {
    assertThat(result.errorShare()).as("errorShare of %s", result).isZero();
    assertLittleExtraTraffic(result);
  }

  private static void assertLittleExtraTraffic(Result result) {
    assertThat(result.extraShare() + result.pingShare()).as("%s", result).isLessThan(0.05);
    assertThat(result.crossZoneShare()).as("crossZoneShare of %s", result).isLessThan(0.02);
  }
}
