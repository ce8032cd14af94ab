package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.Lease;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.server.storage.Inventory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  private final Readiness readiness = new Readiness();

  /** Updates with an active version whose only partition is on {@code holderNumber}. */
  private boolean isReady(ServerState state, int holderNumber, long nowSeconds) {
    ServerInfo self = new ServerInfo(0, "self", "a", 0, "host:1", "host:2", state);
    VersionRouting version =
        new VersionRouting(
            1,
            new BuildId(1),
            0,
            VersionPhase.ACTIVATED,
            List.of(List.of(new Replica(holderNumber, true))));
    TableRouting table = new TableRouting("t", Map.of("a", 1L), List.of(version));
    ServerAssignment assignment =
        ServerAssignment.EMPTY.withRouting(
            new Routing("cluster", 1, Map.of(0, self), Map.of(), Map.of("t", table)), "self");
    LeaseTable leases = LeaseTable.fromLeases(List.of(new Lease("t", 1, 60_000, null)), 0);
    readiness.updateProgress(assignment, Inventory.EMPTY, SECONDS.toNanos(nowSeconds));
    return readiness.isReady(
        new ClusterView(assignment, leases, false, 0L), SECONDS.toNanos(nowSeconds));
  }

  @Test
  void waitsUntilClientsCanHaveLearnedOfTheRejoin() {
    assertThat(isReady(ServerState.UNAVAILABLE, 1, 0)).isFalse();
    assertThat(isReady(ServerState.SERVING, 1, 10)).isFalse();
    assertThat(isReady(ServerState.SERVING, 1, 12)).isTrue();
  }

  @Test
  void missingPartitionMattersOnlyUntilTheServerHasCaughtUp() {
    assertThat(isReady(ServerState.SERVING, 0, 0)).isFalse();
    assertThat(isReady(ServerState.SERVING, 0, 10)).isFalse();
    assertThat(isReady(ServerState.SERVING, 1, 20)).isFalse();
    assertThat(isReady(ServerState.SERVING, 0, 30)).isTrue();
  }
}
