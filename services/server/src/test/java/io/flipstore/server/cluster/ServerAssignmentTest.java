package io.flipstore.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerAssignmentTest {
  @Test
  void peerInTheSameZoneComesFirstAmongMoreThanEightReplicas() {
    Map<Integer, ServerInfo> servers = new HashMap<>();
    List<Replica> replicas = new ArrayList<>();
    for (int number = 0; number <= 12; number++) {
      String zone = number % 12 == 0 ? "a" : "b";
      servers.put(
          number,
          new ServerInfo(
              number, "s" + number, zone, number, "host:1", "host:2", ServerState.SERVING));
      replicas.add(new Replica(number, true));
    }
    VersionRouting version =
        new VersionRouting(
            1, new BuildId(1), 0, VersionPhase.ACTIVATED, List.of(List.copyOf(replicas)));
    TableRouting table = new TableRouting("t", Map.of("a", 1L), List.of(version));
    List<ServerInfo> peers =
        ServerAssignment.EMPTY
            .withRouting(new Routing("cluster", 1, servers, Map.of(), Map.of("t", table)), "s0")
            .findPeers(new FileKey(new BuildKey("t", new BuildId(1)), 0));
    assertThat(peers).hasSize(8).startsWith(servers.get(12));
  }
}
