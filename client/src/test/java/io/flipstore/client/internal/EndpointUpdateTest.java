package io.flipstore.client.internal;

import static io.flipstore.client.internal.QueueingModel.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The work of a client that must not grow with the number of servers. */
class EndpointUpdateTest {
  private final QueueingModel model = new QueueingModel(ClientTransport.UDP, 2, 20, 100_000, 1);
  private final ModelClient client = model.clients.get(0);
  private final ConnectionPool pool = client.pool;

  @Test
  void keepsOnlyTheRoutingSourceActiveAfterTheLastAnswer() {
    model.runLoad(3000, 1, 1);
    model.runUntil(model.nowNanos + 500 * MILLISECOND);

    assertThat(pool.listActiveEndpoints()).singleElement().matches(Endpoint::isEstablished);
  }

  @Test
  void keepsEveryEndpointWithAFaultOrAConnectionActive() {
    model.runLoad(3000, 1, 1);
    model.servers.get(1).isKilled = true;
    model.servers.get(2).isUnresponsive = true;
    model.servers.get(3).isDraining = true;
    model.servers.get(4).blocksDatagrams = true;
    model.servers.get(5).hasLongValues = true;
    model.servers.get(6).ticketKeys = QueueingModel.createTicketKeys(7);

    for (int step = 0; step < 300; step++) {
      model.sendRequests(600, 1, 0.05);
      assertThat(pool.listActiveEndpoints())
          .containsAll(pool.listEndpoints().stream().filter(this::needsMaintenance).toList());
    }

    assertThat(pool.listActiveEndpoints()).hasSizeBetween(6, 60);
  }

  @Test
  void appliesAStateWithoutRebuildingTheEndpoints() {
    List<Endpoint> endpoints = pool.listEndpoints();

    replaceServers(getServer(7).withState(ServerState.UNAVAILABLE));

    assertThat(pool.listEndpoints()).isSameAs(endpoints);
    assertThat(endpoints.stream().filter(endpoint -> endpoint.state == ServerState.UNAVAILABLE))
        .containsExactly(pool.findEndpoint(7));
  }

  @Test
  void givesASharedAddressToTheAvailableServer() {
    ServerInfo original = getServer(7);
    ServerInfo replacement =
        new ServerInfo(
            500, "replacement", "a", 0, original.lookupAddress(), "", ServerState.SERVING);
    replaceServers(original.withState(ServerState.UNAVAILABLE), replacement);
    assertThat(pool.findEndpoint(7)).isNull();

    replaceServers(original, replacement.withState(ServerState.UNAVAILABLE));

    assertThat(pool.findEndpoint(500)).isNull();
    assertThat(Objects.requireNonNull(pool.findEndpoint(7)).routedServerId)
        .isEqualTo(original.id());
  }

  private boolean needsMaintenance(Endpoint endpoint) {
    return endpoint.getConnection() != null
        || endpoint.getReplyWaitNanos(model.nowNanos) > 0
        || endpoint.isDown()
        || !endpoint.isInRotation()
        || !endpoint.usesDatagrams();
  }

  private ServerInfo getServer(int number) {
    return client.state.routing.routingLog.getRouting().servers().get(number);
  }

  private void replaceServers(ServerInfo... replacements) {
    client.applyRouting(
        createSuccessor(client.state.routing.routingLog.getRouting(), replacements));
  }

  static Routing createSuccessor(Routing routing, ServerInfo... replacements) {
    Map<Integer, ServerInfo> servers = new HashMap<>(routing.servers());
    for (ServerInfo server : replacements) {
      servers.put(server.number(), server);
    }
    return new Routing(
        routing.clusterId(),
        routing.revision() + 1,
        servers,
        routing.transferGroups(),
        routing.tables());
  }
}
