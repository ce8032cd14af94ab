package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static io.flipstore.client.internal.QueueingModel.expectFailureIf;
import static io.flipstore.client.internal.SharedSlowdownTest.assertHarmless;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.transport.ConnectionPool;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The strict limits for shared slowdowns and large clusters, of which the client misses some. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class ManyClientsLimitsTest {
  private final ClientTransport transport;

  ManyClientsLimitsTest(ClientTransport transport) {
    this.transport = transport;
  }

  private static final int LOAD = 15_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final long SEED = 1;

  @Test
  @ExpectedToFail("The queue after the pause delays all answers for over 450 ms")
  void failsNoLookupAfterAPauseOf400Millis() {
    for (int clientsPerZone : new int[] {200, 667, 1}) {
      QueueingModel model = createModelWithSharedLink(clientsPerZone, SEED);
      model.link.blockUntil(model.nowNanos + 400 * MILLISECOND);
      assertHarmless(model.runLoad(LOAD, 1, 20));
    }
  }

  @Test
  void thousandsOfClientsRecoverWithin1500MillisOfAPause() {
    expectFailureIf(
        transport == ClientTransport.TCP,
        "With one of the three seeds, a few later lookups fail",
        () -> {
          for (long seed : new long[] {2, 1, 3}) {
            QueueingModel model = createModelWithSharedLink(667, seed);
            model.link.blockUntil(model.nowNanos + 400 * MILLISECOND);
            model.sendRequests(LOAD, 1, 1.5);
            assertHarmless(model.runLoad(LOAD, 1, 18.5));
          }
        });
  }

  @Test
  void failsAtMostTheLookupsOfAOneSecondDip() {
    expectFailureIf(
        transport == ClientTransport.TCP,
        "The queue outlasts the dip, and exceeds the timeout",
        () -> {
          QueueingModel model = createModelWithSharedLink(667, SEED);
          setLinkCapacity(model, 0.5);
          model.schedule(SECOND, () -> setLinkCapacity(model, 1.25));
          assertThat(model.runLoad(LOAD, 1, 10).errorShare()).isLessThanOrEqualTo(0.1);
        });
  }

  @Test
  void failsFastInAPauseThatDirectlyFollowsLateAnswers() {
    int load = 1000;
    QueueingModel model = createModelAfterLateAnswers(load);

    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 20 * SECOND);
    model.sendRequests(load, 1, 0.8);
    List<Double> endedLookups = model.sendRequests(load, 1, 1);
    model.runUntil(model.nowNanos + 5 * MILLISECOND);

    assertThat(endedLookups.size()).isEqualTo(load);
  }

  @Test
  void busyClientLeavesAZoneThatStopsDirectlyAfterLateAnswers() {
    assertFailoverAfterLateAnswers(/* loadPerClient= */ 100);
  }

  @Test
  @ExpectedToFail("Only time restores the retry budget of a client with few lookups")
  void sparseClientLeavesAZoneThatStopsDirectlyAfterLateAnswers() {
    assertFailoverAfterLateAnswers(/* loadPerClient= */ 7.5);
  }

  @Test
  void failsNoLookupTenSecondsAfterAllClientsOfALargeClusterStart() {
    expectFailureIf(
        transport == ClientTransport.TCP,
        "The handshakes with the own zone outlast the default bootstrap_timeout",
        () -> {
          QueueingModel model = startLargeCluster();
          model.runUntil(10 * SECOND);
          assertThat(model.runLoad(LOAD, 1, 2).errorShare()).isZero();
        });
  }

  @Test
  void failsNoLookupWhenAZoneOfALargeClusterFailsEarly() {
    expectFailureIf(
        transport == ClientTransport.TCP,
        "The standby connections are not open yet, and their handshakes cause timeouts",
        () -> {
          QueueingModel model = startLargeCluster();
          model.runUntil(40 * SECOND);
          model
              .findServers(server -> server.zone.equals("a"))
              .forEach(server -> server.isUnresponsive = true);
          assertThat(model.runLoad(LOAD, 1, 2).errorShare()).isZero();
        });
  }

  @Test
  void keepsItsConnectionBoundWhileItsFallbackGroupsAreDown() {
    assertConnectionBound(server -> server.isUnresponsive = true);
  }

  @Test
  void keepsItsConnectionBoundWhileItsFallbackGroupsArePaused() {
    expectFailureIf(
        transport == ClientTransport.TCP,
        "A client keeps its connections to paused servers, to learn when they resume",
        () -> {
          assertConnectionBound(server -> server.pausedUntilNanos = 60 * SECOND);
        });
  }

  private void assertConnectionBound(Consumer<ModelServer> fault) {
    QueueingModel model = new QueueingModel(transport, 2, 50, LOAD, 4, SEED);
    model.findServers(server -> !server.zone.equals("c") || server.group == 0).forEach(fault);
    model.runLoad(5000, 1, 12);
    assertThat(model.clients)
        .allMatch(client ->
            client.maxConnectionCount <= 100 + 2 * 50 + ConnectionPool.MAX_LAST_RESORT_CONNECTIONS);
  }

  private void assertFailoverAfterLateAnswers(double loadPerClient) {
    QueueingModel model = createModelAfterLateAnswers(1000);
    model
        .findServers(server -> server.zone.equals("a"))
        .forEach(server -> server.pausedUntilNanos = model.nowNanos + 20 * SECOND);
    assertThat(model.runLoad(loadPerClient * model.clients.size(), 1, 5).errorShare()).isZero();
  }

  /** Returns a model whose clients' retry budgets were emptied by answers that took 3 s. */
  private QueueingModel createModelAfterLateAnswers(int load) {
    QueueingModel model = new QueueingModel(transport, 1, 1, 10 * load, 1, SEED);
    model.runLoad(load, 1, 1);
    long resumeNanos = model.nowNanos + 3 * SECOND;
    model.servers.forEach(server -> server.pausedUntilNanos = resumeNanos);
    model.runLoad(load, 1, 0.1);
    model.runUntil(resumeNanos + 100 * MILLISECOND);
    return model;
  }

  /** As in {@link SharedSlowdownTest}, with 25% spare capacity. */
  private QueueingModel createModelWithSharedLink(int clientsPerZone, long seed) {
    QueueingModel model = new QueueingModel(transport, 1, 3, 4.0 * LOAD, clientsPerZone, seed);
    model.roundTripNanos = MILLISECOND / 5;
    model.zoneDistanceNanos = MILLISECOND;
    model.runLoad(LOAD, 1, 3);
    setLinkCapacity(model, 1.25);
    return model;
  }

  /** As in {@link LargeClusterTest}. */
  private QueueingModel startLargeCluster() {
    QueueingModel model = new QueueingModel(transport, 1, 336, LOAD, /* clientsPerZone= */ 0, SEED);
    model.handshakePacketCount = 30 * ModelLink.PACKETS_PER_LOOKUP;
    setLinkCapacity(model, 1.5);
    model.startClients(20);
    return model;
  }

  private void setLinkCapacity(QueueingModel model, double factor) {
    model.link.packetsPerSecond = factor * LOAD * ModelLink.PACKETS_PER_LOOKUP;
  }
}
