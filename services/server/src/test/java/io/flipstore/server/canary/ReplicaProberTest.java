package io.flipstore.server.canary;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.lookup.cache.ProbeResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaProberTest {
  private static final ServerInfo SELF = createServer(0, "self", "a");
  private static final Routing ROUTING =
      new Routing(
          "cluster",
          1,
          Map.of(0, SELF, 1, createServer(1, "remote", "b"), 2, createServer(2, "local", "a")),
          Map.of(),
          Map.of());
  private static final VersionRouting VERSION =
      new VersionRouting(
          2,
          new BuildId(1),
          0,
          VersionPhase.ACTIVATED,
          List.of(List.of(new Replica(0, true), new Replica(1, true), new Replica(2, true))));

  /** An empty result stands for a connection failure. */
  @ParameterizedTest
  @CsvSource({
    "ABSENT,   PRESENT,  PRESENT,  ABSENT,   self",
    "NOT_HELD, PRESENT,  ABSENT,   PRESENT,  self local",
    "FAILED,   PRESENT,  FAILED,   PRESENT,  self local",
    "FAILED,   ,         ABSENT,   ABSENT,   self local remote",
    "FAILED,   NOT_HELD, ,         NOT_HELD, self local remote",
    "FAILED,   NOT_HELD, FAILED,   FAILED,   self local remote"
  })
  void asksTheNearestReplicasUntilOneAnswersOrTwoFail(
      ProbeResult self,
      ProbeResult local,
      ProbeResult remote,
      ProbeResult expected,
      String expectedServerIds) {
    ProbeResult[] resultsByNumber = {self, remote, local};
    List<String> serverIds = new ArrayList<>();
    ReplicaProber prober =
        new ReplicaProber((server, request) -> {
          serverIds.add(server.id());
          if (resultsByNumber[server.number()] == null) {
            throw new IOException("Connection refused");
          }
          return List.of(resultsByNumber[server.number()]);
        });

    assertThat(prober.probeKeys(ROUTING, SELF, "table", VERSION, List.of(new byte[1])))
        .containsExactly(expected);
    assertThat(String.join(" ", serverIds)).isEqualTo(expectedServerIds);
  }

  private static ServerInfo createServer(int number, String id, String zone) {
    return new ServerInfo(number, id, zone, 0, "", "", ServerState.SERVING);
  }
}
