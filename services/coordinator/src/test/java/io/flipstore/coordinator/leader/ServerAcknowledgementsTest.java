package io.flipstore.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerAcknowledgementsTest {
  @Test
  void versionNeedsHalfOfTheServersAtTheRevisionThatIntroducedIt() {
    ServerAcknowledgements acknowledgements = new ServerAcknowledgements();
    acknowledgements.recordRouting(createRouting(10, 1));
    acknowledgements.recordRouting(createRouting(11, 2));
    acknowledgements.recordRouting(createRouting(12, 2));
    acknowledgements.recordRevision("server-0", 12);
    acknowledgements.recordRevision("server-1", 10);
    assertThat(acknowledgements.isWitnessed("t", 2)).isFalse();

    acknowledgements.recordRevision("server-1", 11);
    assertThat(acknowledgements.isWitnessed("t", 2)).isTrue();
    assertThat(acknowledgements.isWitnessed("t", 3)).isFalse();
    assertThat(acknowledgements.isWitnessed("other", 1)).isFalse();
  }

  private static Routing createRouting(long revision, long versionNumber) {
    Map<Integer, ServerInfo> servers = new HashMap<>();
    for (int number = 0; number < 4; number++) {
      servers.put(
          number, new ServerInfo(number, "server-" + number, "a", 0, "", "", ServerState.SERVING));
    }
    VersionRouting version =
        new VersionRouting(
            versionNumber, new BuildId(1), 0, VersionPhase.DOWNLOADING, List.of(List.of()));
    return new Routing(
        "test",
        revision,
        servers,
        Map.of(),
        Map.of("t", new TableRouting("t", Map.of(), List.of(version))));
  }
}
