package io.flipstore.server.canary;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CanarySamplerTest {
  @Test
  void tablesWhoseBuildIsUnchangedTakeNoShareOfTheSample() {
    Routing routing =
        new Routing(
            "cluster",
            1,
            Map.of(),
            Map.of(),
            Map.of("changed", createTable("changed", 2), "carried", createTable("carried", 1)));

    assertThat(CanarySampler.findPairs(routing))
        .extracting(CanarySampler.VersionPair::table)
        .containsExactly("changed");
  }

  private static TableRouting createTable(String name, long newBuildId) {
    return new TableRouting(
        name, Map.of(), List.of(createVersion(1, 1), createVersion(2, newBuildId)));
  }

  private static VersionRouting createVersion(long number, long buildId) {
    return new VersionRouting(
        number, new BuildId(buildId), 0, VersionPhase.ACTIVATED, List.of(List.of()));
  }
}
