package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups during and after the silence of some or all servers, in a {@link QueueingModel}. */
@ParameterizedClass
@MethodSource("listClientCountsAndSeeds")
@ModelTest
class SilentServerTest {
  private static final long SECOND = 1000 * MILLISECOND;

  @Parameter(0)
  int clientsPerZone;

  @Parameter(1)
  long seed;

  @Parameter(2)
  ClientTransport transport;

  static Stream<Arguments> listClientCountsAndSeeds() {
    return QueueingModel.combineWithSeeds(1, 20);
  }

  @Test
  void failsNoLargeValueBehindASilentZone() {
    QueueingModel model = createModel(/* groupsPerZone= */ 2, /* serversPerGroup= */ 3, 10_000);
    model.servers.forEach(server -> server.hasLargeValues = true);
    model.runLoad(5 * clientsPerZone, 1, 10);
    model
        .findServers(server -> server.zone.equals("a"))
        .forEach(server -> server.isUnresponsive = true);

    QueueingModel.Result result = model.runLoad(5 * clientsPerZone, 1, 8);

    assertThat(result.errorShare()).isZero();
    assertThat(result.p99Millis()).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void failsLookupsInFlightOnceEveryReplicaIsSilent(int timeoutSeconds) {
    QueueingModel model = createModel(/* groupsPerZone= */ 1, /* serversPerGroup= */ 3, 10_000);
    model.runLoad(7.5 * clientsPerZone, 1, 10);
    model.timeoutNanos = timeoutSeconds * SECOND;
    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 60 * SECOND);

    List<Double> endedLookups = model.sendRequests(20 * clientsPerZone, 1, 0.1);
    model.runUntil(model.nowNanos + 850 * MILLISECOND);

    assertThat(endedLookups).hasSize(2 * clientsPerZone).containsOnly(Double.POSITIVE_INFINITY);
  }

  /** Such a lookup pings no further replica, so its hedges must find the silence. */
  @Test
  void failsLookupsInFlightBeforeATimeoutOfTwoSeconds() {
    QueueingModel model = createModel(/* groupsPerZone= */ 1, /* serversPerGroup= */ 3, 10_000);
    model.runLoad(7.5 * clientsPerZone, 1, 10);
    model.timeoutNanos = 2 * SECOND;
    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 60 * SECOND);

    List<Double> endedLookups = model.sendRequests(20 * clientsPerZone, 1, 0.1);
    model.runUntil(model.nowNanos + 1400 * MILLISECOND);

    assertThat(endedLookups).hasSize(2 * clientsPerZone).containsOnly(Double.POSITIVE_INFINITY);
  }

  @Test
  void answersLookupsInFlightAfterAPauseOf750Millis() {
    QueueingModel model = createModel(/* groupsPerZone= */ 1, /* serversPerGroup= */ 3, 10_000);
    model.runLoad(7.5 * clientsPerZone, 1, 10);
    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 750 * MILLISECOND);

    assertThat(model.runLoad(100 * clientsPerZone, 1, 0.1).errorShare()).isZero();
  }

  @Test
  void waitsForSlowDisksOfServersThatAnswerPings() {
    QueueingModel model = createModel(/* groupsPerZone= */ 1, /* serversPerGroup= */ 1, 10_000);
    model.timeoutNanos = 20 * SECOND;
    model.servers.forEach(server -> server.diskBusyUntilNanos = model.nowNanos + 3 * SECOND);

    CompletableFuture<?> lookup = model.clients.get(0).startRequest(1);
    model.runUntil(model.nowNanos + 4 * SECOND);

    assertThat(lookup).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1500, 2000, 2300, 2500})
  void waitsForSlowDisksUntilShortlyBeforeTheTimeout(int timeoutMillis) {
    QueueingModel model = createModel(/* groupsPerZone= */ 1, /* serversPerGroup= */ 3, 10_000);
    model.runLoad(7.5 * clientsPerZone, 1, 10);
    model.timeoutNanos = timeoutMillis * MILLISECOND;
    long resumeNanos = model.nowNanos + model.timeoutNanos - 50 * MILLISECOND;
    model.servers.forEach(server -> server.diskBusyUntilNanos = resumeNanos);

    assertThat(model.runLoad(20 * clientsPerZone, 1, 0.1).errorShare()).isZero();
  }

  /** Each burst takes 370 ms of its timeout of one second. */
  @ParameterizedTest
  @ValueSource(strings = {"pause", "slow disks", "hung read", "hung read beside answers"})
  void shedsNoBatchAfterTimeoutsThatOverloadDidNotCause(String cause) {
    QueueingModel model = createModel(/* groupsPerZone= */ 1, /* serversPerGroup= */ 1, 1_000_000);
    model.link.packetsPerSecond = 8000 / 0.37 * ModelLink.PACKETS_PER_LOOKUP;
    assertThat(runBursts(model, 3)).allMatch(batch -> !batch.isCompletedExceptionally());
    ModelClient client = model.clients.get(0);
    if (cause.equals("pause")) {
      model.servers.forEach(
          server -> server.pausedUntilNanos = model.nowNanos + 1100 * MILLISECOND);
      model.runUntil(model.nowNanos + 50 * MILLISECOND);
      runBursts(model, 2);
    } else if (cause.equals("slow disks")) {
      model.servers.forEach(
          server -> server.diskBusyUntilNanos = model.nowNanos + 1100 * MILLISECOND);
      runBursts(model, 2);
    } else if (cause.equals("hung read")) {
      model.servers.forEach(server -> server.hungShare = 1);
      CompletableFuture<?> hung = client.startRequest(1);
      model.runUntil(model.nowNanos + 990 * MILLISECOND);
      model.servers.forEach(server -> server.hungShare = 0);
      assertThat(hung).isNotDone();
    } else {
      model.servers.forEach(server -> server.hungShare = 1);
      CompletableFuture<?> hung = client.startRequest(1);
      for (int step = 0; step < 99; step++) {
        model.runUntil(model.nowNanos + 10 * MILLISECOND);
        model.servers.get(0).hungShare = 0;
        var unused = client.startRequest(1);
      }
      model.servers.forEach(server -> server.hungShare = 0);
      assertThat(hung).isNotDone();
    }

    assertThat(runBursts(model, 4)).allMatch(batch -> !batch.isCompletedExceptionally());
  }

  /** Starts eight batches of 1,000 keys in each second, and returns them once all have ended. */
  private static List<CompletableFuture<?>> runBursts(QueueingModel model, int seconds) {
    List<CompletableFuture<?>> batches = new ArrayList<>();
    for (int second = 0; second < seconds; second++) {
      for (int index = 0; index < 8; index++) {
        batches.add(model.clients.get(0).startRequest(1000));
      }
      model.runUntil(model.nowNanos + SECOND);
    }
    return batches;
  }

  private QueueingModel createModel(int groupsPerZone, int serversPerGroup, int capacity) {
    QueueingModel model =
        new QueueingModel(
            transport, groupsPerZone, serversPerGroup, capacity, clientsPerZone, seed);
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    return model;
  }
}
