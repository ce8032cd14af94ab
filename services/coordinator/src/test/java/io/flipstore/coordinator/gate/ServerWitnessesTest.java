package io.flipstore.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ServerWitnessesTest {
  @Test
  void serverOnADeadServersAddressCountsOnce() {
    Map<Integer, ServerInfo> servers =
        Map.of(
            0, new ServerInfo(0, "a-0", "a", 0, "", "reused:1", ServerState.SERVING),
            1, new ServerInfo(1, "b-0", "b", 0, "", "b:1", ServerState.SERVING),
            2, new ServerInfo(2, "b-1", "b", 0, "", "b:2", ServerState.SERVING),
            3, new ServerInfo(3, "c-0", "c", 0, "", "reused:1", ServerState.UNAVAILABLE));
    Routing routing = new Routing("cluster", 1, servers, Map.of(), Map.of());

    assertThat(new ServerWitnesses.Responses(routing, Set.of("a-0", "b-0"), 3).hasMajority())
        .isFalse();
    assertThat(new ServerWitnesses.Responses(routing, Set.of("a-0", "b-0", "b-1"), 3).hasMajority())
        .isTrue();
  }
}
