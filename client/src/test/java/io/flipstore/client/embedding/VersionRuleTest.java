package io.flipstore.client.embedding;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionRuleTest {
  private static final TableRouting ROUTING =
      new TableRouting(
          "table",
          Map.of("a", 2L, "b", 4L),
          List.of(
              createVersion(1, VersionPhase.RETAINED),
              createVersion(2, VersionPhase.ACTIVATED),
              createVersion(4, VersionPhase.ACTIVATED),
              createVersion(5, VersionPhase.DOWNLOADING)));

  private final VersionRule rule = new VersionRule();

  @ParameterizedTest
  @CsvSource({
    "a,0,0,2", "b,0,0,4", "c,0,0,2", ",0,0,2", "a,1,1,2", "a,0,3,4", "a,4,0,4", "b,0,2,4",
    "a,5,5,5", "a,0,5,0", "a,6,0,0"
  })
  void selectsLowestAllowedVersion(String zone, long floor, long minVersion, long expectedVersion) {
    rule.tryDeliver(floor);
    assertThat(rule.selectVersion(ROUTING, zone, minVersion))
        .isEqualTo(ROUTING.findVersion(expectedVersion));
    assertThat(rule.getFloor()).isEqualTo(floor);
  }

  @ParameterizedTest
  @CsvSource({"2,0,4", "2,5,4", "4,5,5", "4,0,0", "4,2,0", "4,6,0"})
  void selectsDownloadedSuccessorOnlyWhenNamed(
      long refusedVersion, long successorVersion, long expectedVersion) {
    assertThat(rule.selectSuccessor(ROUTING, refusedVersion, successorVersion))
        .isEqualTo(ROUTING.findVersion(expectedVersion));
  }

  @ParameterizedTest
  @CsvSource({"a,4", "c,4", ",4"})
  void selectsNewVersionInAnyZoneOnceAllZonesHaveFlipped(String zone, long expectedVersion) {
    TableRouting draining = new TableRouting("table", Map.of("a", 4L, "b", 4L), ROUTING.versions());
    assertThat(rule.selectVersion(draining, zone, 0))
        .isEqualTo(draining.findVersion(expectedVersion));
  }

  @Test
  void refusesDeliveryBelowFloor() {
    assertThat(Stream.of(2, 2, 4, 2, 4).map(rule::tryDeliver))
        .containsExactly(true, true, true, false, true);
  }

  private static VersionRouting createVersion(long version, VersionPhase phase) {
    return new VersionRouting(version, new BuildId(version), 0, phase, List.of());
  }
}
