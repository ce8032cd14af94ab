package io.flipstore.server.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.LeaseTable;
import io.flipstore.server.cluster.ServerAssignment;
import io.flipstore.server.plan.TransferTurns.Permission;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferTurnsTest {
  private final TransferTurns turns = new TransferTurns();

  private Permission getPermission(Map<String, Integer> transferGroups, long nowNanos) {
    ServerInfo self = new ServerInfo(0, "self", "a", 0, "host:1", "host:2", ServerState.SERVING);
    Routing routing = new Routing("cluster", 1, Map.of(0, self), transferGroups, Map.of());
    return turns.updatePermission(
        new ClusterView(
            ServerAssignment.EMPTY.withRouting(routing, "self"), LeaseTable.EMPTY, true, 0L),
        nowNanos);
  }

  @Test
  void eachTurnStartsAfterDelayAndEndsAtOnce() {
    long delayNanos = TransferTurns.START_DELAY_NANOS;

    assertThat(getPermission(Map.of("a", 0), 0)).isEqualTo(Permission.NONE);
    assertThat(getPermission(Map.of("a", 0), delayNanos)).isEqualTo(Permission.ALL);
    assertThat(getPermission(Map.of("a", 1), delayNanos + 1)).isEqualTo(Permission.NONE);
    assertThat(getPermission(Map.of("a", 0), delayNanos + 2)).isEqualTo(Permission.NONE);
  }

  @Test
  void onlyScrubRunsWhileNoGroupOfTheZoneHasTheTurn() {
    assertThat(getPermission(Map.of("b", 0), 0)).isEqualTo(Permission.SCRUB_ONLY);
  }

  @Test
  void turnsAreIgnoredOnceCoordinatorsAreUnreachable() {
    assertThat(getPermission(Map.of("a", 1), ClusterView.MAX_AGE_NANOS - 1))
        .isEqualTo(Permission.NONE);
    assertThat(getPermission(Map.of("a", 1), ClusterView.MAX_AGE_NANOS)).isEqualTo(Permission.ALL);
  }
}
