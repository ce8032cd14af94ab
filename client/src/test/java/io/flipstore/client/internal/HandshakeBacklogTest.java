package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static io.flipstore.client.internal.SharedSlowdownTest.assertHarmless;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.protocol.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

@ModelTest
class HandshakeBacklogTest {
  private static final int SERVERS_PER_ZONE = 3;
  private static final int SERVER_COUNT = 3 * SERVERS_PER_ZONE;
  private static final int LOAD = 3000;
  private static final long SECOND = 1000 * MILLISECOND;

  private QueueingModel model =
      new QueueingModel(
          ClientTransport.TCP, 1, SERVERS_PER_ZONE, 10 * LOAD, /* clientsPerZone= */ 0);

  @Test
  void repeatsNoHandshakeInABacklogOfTwentySeconds() {
    int clientsPerZone = 667;
    model.handshakePacketCount = 30 * ModelLink.PACKETS_PER_LOOKUP;
    model.link.packetsPerSecond =
        3 * clientsPerZone * SERVER_COUNT * model.handshakePacketCount / 20.0;
    model.startClients(clientsPerZone);

    model.runUntil(model.nowNanos + 22 * SECOND);

    assertThat(model.clients)
        .extracting(client -> client.handshakeCount)
        .containsOnly(SERVER_COUNT);
    assertHarmless(model.runLoad(LOAD, 1, 5));
  }

  @Test
  void keepsItsConnectionsThroughAPauseOfAllServers() {
    model.startClients(20);
    model.runUntil(model.nowNanos + SECOND);
    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 20 * SECOND);
    model.runLoad(LOAD / 10.0, 1, 22);

    assertHarmless(model.runLoad(LOAD, 1, 5));
    assertThat(model.clients)
        .extracting(client -> client.handshakeCount)
        .containsOnly(SERVER_COUNT);
  }

  @Test
  void failsFastInASecondPauseAfterLateAnswers() {
    // With more servers than replicas, the IsolationDetector would fail the lookups instead.
    model =
        new QueueingModel(
            ClientTransport.TCP, 1, /* serversPerGroup= */ 1, 10 * LOAD, /* clientsPerZone= */ 0);
    model.startClients(1);
    model.runLoad(LOAD, 1, 1);
    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 3 * SECOND);
    model.runLoad(LOAD, 1, 0.1);
    // The late answers empty the retry budget, and time restores it.
    model.runUntil(model.nowNanos + 15 * SECOND);

    model.servers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 20 * SECOND);
    model.sendRequests(LOAD, 1, 0.8);
    List<Double> endedLookups = model.sendRequests(LOAD, 1, 1);
    model.runUntil(model.nowNanos + 5 * MILLISECOND);

    assertThat(endedLookups.size()).isEqualTo(LOAD);
  }

  @Test
  void replacesAHandshakeThatTheServerNeverAnswers() {
    ModelServer server = model.servers.get(0);
    server.pausedUntilNanos = 3600 * SECOND;
    model.startClients(1);
    server.pausedUntilNanos = 0;

    model.runUntil(model.nowNanos + 6 * SECOND);
    assertThat(model.runLoad(LOAD, 1, 1).errorShare()).isZero();
    assertThat(server.requestCount).isZero();

    model.runUntil(model.nowNanos + Limits.HANDSHAKE_TIMEOUT_SECONDS * SECOND);
    assertHarmless(model.runLoad(LOAD, 1, 1));
    assertThat(server.requestCount).isPositive();
  }
}
