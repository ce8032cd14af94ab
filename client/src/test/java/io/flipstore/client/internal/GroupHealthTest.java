package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.QueueingModel.Result;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients of zone a that send each of its 100 servers 2.5 lookups a second. */
@ParameterizedClass
@EnumSource(names = {"TCP", "UDP"})
@ModelTest
class GroupHealthTest {
  private static final int CLIENT_COUNT = 8;
  private static final int LOAD = 250 * CLIENT_COUNT;
  private static final long SECOND = 1000 * MILLISECOND;

  private final QueueingModel model;
  private final List<ModelServer> zoneServers;

  GroupHealthTest(ClientTransport transport) {
    model = new QueueingModel(transport, 1, 100, 100_000, CLIENT_COUNT);
    model.clients.removeIf(client -> !"a".equals(client.state.settings.zone()));
    zoneServers = model.findServers(server -> server.zone.equals("a"));
    model.runUntil(120 * SECOND); // The connections to another zone open slowly.
    model.runLoad(LOAD, 1, 2);
  }

  @Test
  void leavesAPausedZoneAfterAFewLookupsAndReturnsInSteps() {
    zoneServers.forEach(server -> server.pausedUntilNanos = model.nowNanos + 4 * SECOND);

    Result outage = model.runLoad(LOAD, 1, 3.9);
    assertThat(outage.errorShare()).isZero();
    assertThat(countZoneRequests()).isLessThan(15 * CLIENT_COUNT);
    assertThat(outage.p99Millis()).isLessThan(2);

    assertThat(model.runLoad(LOAD, 1, 2).crossZoneShare()).isBetween(0.6, 0.9);
    model.runLoad(LOAD, 1, 2.5);
    assertThat(model.runLoad(LOAD, 1, 1).crossZoneShare()).isZero();
  }

  @Test
  void keepsUsingTheOtherHalfOfAZone() {
    zoneServers.subList(0, 50).forEach(server -> server.isUnresponsive = true);

    assertThat(model.runLoad(LOAD, 1, 4).errorShare()).isZero();
    assertThat(model.runLoad(LOAD, 1, 4).crossZoneShare()).isBetween(0.45, 0.55);
  }

  private long countZoneRequests() {
    return zoneServers.stream().mapToLong(server -> server.requestCount).sum();
  }
}
