package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static io.flipstore.client.internal.SharedSlowdownTest.assertHarmless;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With hundreds of servers per zone, slowness must not cause TLS handshakes. The shared link stands
 * for the CPU time of all hosts, of which a handshake takes as much as 30 lookups.
 */
@ParameterizedClass
@MethodSource("listClientCountsAndSeeds")
@ModelTest
class LargeClusterTest {
  private static final int SERVERS_PER_ZONE = 336;
  private static final int LOAD = 15_000;
  private static final long SECOND = 1000 * MILLISECOND;

  @Parameter(0)
  int clientsPerZone;

  @Parameter(1)
  long seed;

  @Parameter(2)
  ClientTransport transport;

  private QueueingModel model;

  static Stream<Arguments> listClientCountsAndSeeds() {
    return QueueingModel.combineWithSeeds(20);
  }

  @BeforeEach
  void startAllClientsTogether() {
    model = new QueueingModel(transport, 1, SERVERS_PER_ZONE, LOAD, /* clientsPerZone= */ 0, seed);
    model.roundTripNanos = MILLISECOND / 5;
    model.zoneDistanceNanos = MILLISECOND;
    model.handshakePacketCount = 30 * ModelLink.PACKETS_PER_LOOKUP;
    model.link.packetsPerSecond = 1.5 * LOAD * ModelLink.PACKETS_PER_LOOKUP;
    model.startClients(clientsPerZone);
  }

  @Test
  void failsNoHandshakeWhenClientsStartTogether() {
    model.runUntil(40 * SECOND);
    assertThat(model.clients)
        .flatMap(client -> client.pool.listEndpoints())
        .noneMatch(endpoint -> endpoint.isDown());
    assertHarmless(model.runLoad(LOAD, 1, 5));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 240})
  void survivesSchedulingDelaysOnAllServers(int uptimeSeconds) {
    model.runUntil(uptimeSeconds * SECOND);
    model.runLoad(LOAD, 1, 1);
    model.servers.forEach(server -> server.meanJitterNanos = 40 * MILLISECOND);
    assertHarmless(model.runLoad(LOAD, 1, 10));
  }

  @Test
  void failsNoLookupWhenAZoneIsCutOff() {
    model.runUntil(240 * SECOND);
    model.runLoad(LOAD, 1, 1);
    model
        .findServers(server -> server.zone.equals("a"))
        .forEach(server -> server.isUnresponsive = true);
    assertThat(model.runLoad(LOAD, 1, 4).errorShare()).isZero();
  }

  @Test
  void hidesOneSlowServer() {
    model.runUntil(240 * SECOND);
    Result before = model.runLoad(LOAD, 1, 2);
    model.servers.get(0).replyDelayNanos = 100 * MILLISECOND;
    Result result = model.runLoad(LOAD, 1, 10);
    assertHarmless(result);
    assertThat(result.p99Millis()).isLessThan(1.5 * before.p99Millis());
    assertThat(result.p999Millis()).isLessThan(20);
  }
}
