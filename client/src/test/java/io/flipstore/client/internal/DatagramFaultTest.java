package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static io.flipstore.client.internal.SharedSlowdownTest.assertHarmless;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.UnavailableException;
import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import io.flipstore.protocol.datagram.TicketKeys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that only datagrams have. The model checks that each answer is its own key's value. */
@ModelTest
class DatagramFaultTest {
  private static final int LOAD = 3000;
  private static final int BUSY_LOAD = 15_000;

  enum Fault {
    LOST_REQUESTS,
    LOST_REPLIES,
    DUPLICATED,
    REORDERED,
    CORRUPTED,
    TRUNCATED,
    ALL
  }

  static Stream<Arguments> listFaultsAndWorkloads() {
    return Stream.of(Fault.values())
        .flatMap(fault ->
            Stream.of(
                Arguments.of(fault, 1, 1),
                Arguments.of(fault, 100, 1),
                Arguments.of(fault, 1, 200)));
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndWorkloads")
  void failsNoLookupAndOpensNoConnection(Fault fault, int clientsPerZone, int keyCount) {
    QueueingModel model = createModel(3, clientsPerZone);
    for (DatagramFaults faults : List.of(model.requestFaults, model.replyFaults)) {
      Fault loss = faults == model.requestFaults ? Fault.LOST_REQUESTS : Fault.LOST_REPLIES;
      faults.lostShare = selectShare(fault, loss);
      faults.duplicatedShare = selectShare(fault, Fault.DUPLICATED);
      faults.delayedShare = selectShare(fault, Fault.REORDERED);
      faults.corruptedShare = selectShare(fault, Fault.CORRUPTED);
      faults.truncatedShare = selectShare(fault, Fault.TRUNCATED);
    }

    assertThat(model.runLoad((double) LOAD / keyCount, keyCount, 10).errorShare()).isZero();
    assertThat(model.clients).allMatch(client -> client.ticketCount <= 2);
    assertThat(
            model.clients.stream()
                .mapToInt(client -> client.handshakeCount)
                .average()
                .orElseThrow())
        .isLessThan(1.1);
  }

  @Test
  void retransmitsToTheOnlyReachableReplica() {
    QueueingModel model = createModel(1, 1);
    model.servers.subList(1, 3).forEach(server -> server.isKilled = true);
    model.requestFaults.lostShare = 0.05;
    model.replyFaults.lostShare = 0.05;

    Result result = model.runLoad(300, 1, 20);

    assertThat(result.errorShare()).isZero();
    assertThat(model.clients)
        .allMatch(client -> client.state.transport.retransmissionCount.sum() > 0);
  }

  @Test
  void keepsLookupsInTheirZoneDespiteLoss() {
    QueueingModel model = createModel(3, 1);
    model.requestFaults.lostShare = 0.005;

    // Only the hedges of the lost lookups cross zones.
    assertThat(model.runLoad(LOAD, 1, 10).crossZoneShare()).isLessThan(0.01);
  }

  @Test
  void renewsItsTicketThroughKeyRotations() {
    QueueingModel model = createModel(3, 5);
    for (int keyId = 2; keyId < 6; keyId++) {
      TicketKeys keys = QueueingModel.createTicketKeys(keyId, keyId - 1, keyId + 1);
      model.servers.forEach(server -> server.ticketKeys = keys);
      Result result = model.runLoad(10, 1, 3600);

      assertHarmless(result);
      assertThat(result.p999Millis()).isLessThan(2);
    }
  }

  @Test
  void renewsItsTicketAtOnceWhenARestoreReplacesAllKeys() {
    QueueingModel model = createModel(3, 5);
    model.servers.forEach(server -> server.ticketKeys = QueueingModel.createTicketKeys(7));

    assertThat(model.runLoad(LOAD, 1, 3).errorShare()).isZero();
    assertThat(model.clients).allMatch(client -> client.ticketCount == 2);
    assertThat(model.clients).allMatch(client -> client.handshakeCount == 1);
  }

  /** The renewal can reach a server that has not received the new keys yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersASequentialCallerThroughARestore(boolean isRenewedTicketStale) {
    QueueingModel model = createModel(1, 1);
    model.timeoutNanos = 30_000 * MILLISECOND;
    TicketKeys restored = QueueingModel.createTicketKeys(7);
    TicketKeys stale = new TicketKeys(model.firstTicketKeys.current(), restored.accepted());
    model.servers.forEach(server -> server.ticketKeys = isRenewedTicketStale ? stale : restored);

    for (int count = 0; count < 5; count++) {
      CompletableFuture<?> lookup = model.clients.get(0).startRequest(1);
      model.runUntil(model.nowNanos + 150 * MILLISECOND);
      assertThat(lookup).isCompleted();
    }
  }

  @Test
  void usesAConnectionToAServerThatLacksTheKey() {
    QueueingModel model = createModel(3, 1);
    ModelServer server = model.servers.get(0);
    server.ticketKeys = new TicketKeys(model.firstTicketKeys.current(), List.of());

    assertThat(model.runLoad(LOAD, 1, 2).errorShare()).isZero();
    assertHarmless(model.runLoad(LOAD, 1, 30));
    assertThat(model.clients.get(0).pool.fallbackServerCount).isOne();
    assertThat(model.clients.get(0).ticketCount).isEqualTo(2);

    server.ticketKeys = model.firstTicketKeys;
    assertHarmless(model.runLoad(LOAD, 1, 4));
    assertThat(model.clients.get(0).pool.fallbackServerCount).isZero();
  }

  @Test
  void serverThatRefusesTheTokenIsNoFallbackServer() {
    QueueingModel model = createModel(3, 1);
    model.servers.forEach(server -> server.refusesTokenOfTicket = true);

    model.runLoad(LOAD, 1, 2);

    assertThat(model.clients.get(0).pool.datagramServerCount).isLessThan(model.servers.size());
    assertThat(model.clients.get(0).pool.fallbackServerCount).isZero();
  }

  @Test
  void returnsQuicklyToManyServersThatLackedTheKey() {
    QueueingModel model = createModel(30, 1);
    TicketKeys unaccepted = new TicketKeys(model.firstTicketKeys.current(), List.of());
    model.servers.forEach(server -> server.ticketKeys = unaccepted);
    model.runLoad(LOAD, 1, 3);
    assertThat(model.clients).allMatch(client -> client.pool.fallbackServerCount >= 30);

    model.servers.forEach(server -> server.ticketKeys = model.firstTicketKeys);

    assertThat(model.runLoad(LOAD, 1, 5).errorShare()).isZero();
    assertThat(model.clients).allMatch(client -> client.pool.fallbackServerCount == 0);
  }

  @Test
  void opensNoMeshWhenItsFirstRoutingArrivesLate() {
    QueueingModel model = new QueueingModel(ClientTransport.UDP, 1, 3, 100_000, 0);
    model.clients.add(new ModelClient(model, "a"));
    model.runUntil(model.nowNanos + 60_000 * MILLISECOND);
    model.startClients(0);
    model.runUntil(model.nowNanos + 100 * MILLISECOND);

    assertHarmless(model.runLoad(LOAD, 1, 2));
    assertThat(model.clients.get(0).handshakeCount).isOne();
  }

  @Test
  void thousandsOfClientsRecoverFromAPauseOfALinkThatTheyNearlyFill() {
    QueueingModel model = pauseNearlyFullLink(400);
    model.sendRequests(BUSY_LOAD, 1, 5);

    assertHarmless(model.runLoad(BUSY_LOAD, 1, 3));
  }

  @Test
  @ExpectedToFail("Each client's hedges and its probe of a port double the queue")
  void thousandsOfClientsFailNoLookupInAShortPauseOfALinkThatTheyNearlyFill() {
    assertHarmless(pauseNearlyFullLink(250).runLoad(BUSY_LOAD, 1, 5));
  }

  @Test
  void decidesForConnectionsBeforeItsFirstLookupAndReturnsToDatagrams() {
    QueueingModel model = new QueueingModel(ClientTransport.UDP, 1, 3, 100_000, 0);
    model.servers.forEach(server -> server.blocksDatagrams = true);
    model.startClients(5);
    model.runUntil(model.nowNanos + 300 * MILLISECOND);
    assertThat(model.clients).noneMatch(client -> client.pool.isSelectingTransport());

    Result result = model.runLoad(LOAD, 1, 5);
    assertHarmless(result);
    assertThat(result.p999Millis()).isLessThan(2);
    assertThat(model.clients).allMatch(client -> client.pool.fallbackServerCount == 9);

    model.servers.forEach(server -> server.blocksDatagrams = false);
    assertHarmless(model.runLoad(LOAD, 1, 30));
    assertThat(model.clients).allMatch(client -> client.pool.datagramServerCount == 9);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void movesToConnectionsWhenAFirewallStartsToBlockAllDatagrams(int serversPerZone) {
    QueueingModel model = createModel(serversPerZone, 2);
    model.servers.forEach(server -> server.blocksDatagrams = true);
    model.runLoad(LOAD, 1, 2.5);

    assertThat(model.runLoad(LOAD, 1, 5).errorShare()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void returnsOverConnectionsToServersThatBlockDatagrams(int blockedCount) {
    QueueingModel model = createModel(20, 2);
    model.servers.subList(0, blockedCount).forEach(server -> server.blocksDatagrams = true);

    assertThat(model.runLoad(LOAD, 1, 25).errorShare()).isZero();
    assertThat(model.runLoad(LOAD, 1, 2).crossZoneShare()).isZero();
  }

  @Test
  void neverFallsBackBecauseServersArePausedOrSlow() {
    QueueingModel model = createModel(3, 5);
    for (int pauseMillis : new int[] {300, 1000, 3000, 20_000}) {
      model.servers.forEach(
          server -> server.pausedUntilNanos = model.nowNanos + pauseMillis * MILLISECOND);
      assertNoFallback(model, pauseMillis / 1000 + 2);
    }
    model.servers.forEach(server -> server.replyDelayNanos = 800 * MILLISECOND);
    assertNoFallback(model, 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void failsAtOnceWhenEveryReplicaIsKilled(int serversPerZone) {
    QueueingModel model = createModel(serversPerZone, 1);
    model.servers.forEach(server -> server.isKilled = true);

    CompletableFuture<?> first = model.clients.get(0).startRequest(1);
    model.runUntil(model.nowNanos + 50 * MILLISECOND);

    assertThatThrownBy(() -> first.getNow(null))
        .hasCauseInstanceOf(UnavailableException.class)
        .hasMessageContaining("Connection refused");
  }

  @Test
  void returnsToAServerAfterItHasDrained() {
    QueueingModel model = createModel(3, 1);
    model.servers.get(0).isDraining = true;
    model.runLoad(LOAD, 1, 1);
    model.runLoad(LOAD, 1, 1);
    assertThat(model.servers.get(0).requestCount).isZero();

    model.servers.get(0).isDraining = false;
    model.runLoad(LOAD, 1, 1.5);
    assertThat(model.runLoad(LOAD, 1, 1).crossZoneShare()).isZero();
  }

  @Test
  void requestsATableOfLongValuesOnConnectionsDirectly() {
    QueueingModel model = createModel(3, 1);
    model.servers.forEach(server -> server.hasLongValues = true);

    assertThat(model.runLoad(LOAD, 1, 1).errorShare()).isZero();
    assertHarmless(model.runLoad(LOAD, 1, 2));
  }

  @Test
  void keepsFewConnectionsToAThousandServersThroughTheLossOfAZone() {
    QueueingModel model = createModel(340, 5);
    model
        .findServers(server -> server.zone.equals("a"))
        .forEach(server -> server.isUnresponsive = true);

    assertThat(model.runLoad(LOAD, 1, 30).errorShare()).isZero();
    // With the second routing source and the collector of reports, a real client has two more.
    assertThat(model.clients).allMatch(client -> client.maxConnectionCount <= 4);
  }

  private static void assertNoFallback(QueueingModel model, int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      model.sendRequests(LOAD / 10.0, 1, 0.5);
      assertThat(model.clients).allMatch(client -> client.pool.fallbackServerCount == 0);
    }
  }

  /** The link of {@link SharedSlowdownTest} is sized for TCP. Datagrams fill 80% of this one. */
  private static QueueingModel pauseNearlyFullLink(int pauseMillis) {
    QueueingModel model = new QueueingModel(ClientTransport.UDP, 1, 3, 4.0 * BUSY_LOAD, 667);
    model.roundTripNanos = MILLISECOND / 5;
    model.zoneDistanceNanos = MILLISECOND;
    model.runLoad(BUSY_LOAD, 1, 3);
    model.link.packetsPerSecond = 1.25 * 2 * BUSY_LOAD;
    model.link.blockUntil(model.nowNanos + pauseMillis * MILLISECOND);
    return model;
  }

  private static double selectShare(Fault active, Fault fault) {
    return active == fault ? 0.03 : active == Fault.ALL ? 0.01 : 0;
  }

  @Test
  void errorNamesTheReplicasThatLeaveDatagramsUnanswered() {
    QueueingModel model = createModel(1, 1);
    model.servers.forEach(server -> server.blocksDatagrams = true);

    CompletableFuture<?> result = model.clients.get(0).startRequest(1);
    model.runUntil(model.nowNanos + 1000 * MILLISECOND);

    assertThatThrownBy(result::join)
        .hasCauseInstanceOf(UnavailableException.class)
        .hasMessageContaining(": no reply over UDP for ");
  }

  private static QueueingModel createModel(int serversPerZone, int clientsPerZone) {
    QueueingModel model =
        new QueueingModel(ClientTransport.UDP, 1, serversPerZone, 100_000, clientsPerZone);
    model.runLoad(LOAD, 1, 2);
    return model;
  }
}
