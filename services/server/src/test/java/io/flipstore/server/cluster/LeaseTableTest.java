package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.Lease;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LeaseTableTest {
  private static final long SENT_NANOS = SECONDS.toNanos(500);

  private static LeaseTable createTable(Lease... leases) {
    return LeaseTable.fromLeases(List.of(leases), SENT_NANOS);
  }

  private static long addSeconds(long seconds) {
    return SENT_NANOS + SECONDS.toNanos(seconds);
  }

  @Test
  void overrideLastsUntilTheLeaderDecidesTheLeaseOfEveryActiveVersion() {
    VersionRouting active =
        new VersionRouting(1, new BuildId(1), 0, VersionPhase.ACTIVATED, List.of(List.of()));
    Routing routing =
        new Routing(
            "test",
            1,
            Map.of(),
            Map.of(),
            Map.of("t", new TableRouting("t", Map.of("a", 1L), List.of(active))));
    LeaseTable overridden = LeaseTable.EMPTY.withOverride(addSeconds(100));

    LeaseTable undecided = createTable(new Lease("t", 2, 10_000, null));
    LeaseTable expired = createTable(new Lease("t", 1, 0, null), new Lease("t", 2, 10_000, null));

    assertThat(undecided.keepOverride(overridden, routing).isValid("t", 1, addSeconds(99)))
        .isTrue();
    assertThat(expired.keepOverride(overridden, routing).isValid("t", 1, SENT_NANOS)).isFalse();
  }

  @Test
  void leaseRunsFromSendTimeAndAllowsForClockDrift() {
    LeaseTable leases = createTable(new Lease("t", 1, 1_000_000, null));

    assertThat(leases.isValid("t", 1, addSeconds(999) - 1)).isTrue();
    assertThat(leases.isValid("t", 1, addSeconds(999))).isFalse();
    assertThat(leases.getLeaseRemainingMillis("t", 1, addSeconds(990))).isEqualTo(9_000);
  }

  @Test
  void unlistedVersionIsInvalidAndHasNoSuccessor() {
    LeaseTable leases = createTable(new Lease("t", 2, 60_000, null));

    assertThat(leases.isValid("t", 1, SENT_NANOS)).isFalse();
    assertThat(leases.isValid("other", 2, SENT_NANOS)).isFalse();
    assertThat(leases.getSuccessorVersion("t", 1)).isZero();
    assertThat(LeaseTable.EMPTY.isValid("t", 2, -1)).isFalse();
  }

  @Test
  void successorIsLowestHigherVersionWithLongerLease() {
    LeaseTable leases =
        createTable(
            new Lease("t", 1, 10_000, null),
            new Lease("t", 2, 10_000, null),
            new Lease("t", 3, 40_000, 8_000L),
            new Lease("t", 4, 60_000, 38_000L));

    assertThat(leases.getSuccessorVersion("t", 1)).isEqualTo(3);
    assertThat(leases.getSuccessorVersion("t", 3)).isEqualTo(4);
    assertThat(leases.getSuccessorVersion("t", 4)).isZero();
  }

  @Test
  void deadlineCountsDownToZero() {
    LeaseTable leases =
        createTable(new Lease("t", 1, 10_000, null), new Lease("t", 2, 60_000, 8_000L));

    assertThat(leases.getDeadlineRemainingMillis("t", 1, SENT_NANOS)).isNull();
    assertThat(leases.getDeadlineRemainingMillis("t", 2, addSeconds(3))).isEqualTo(5_000);
    assertThat(leases.getDeadlineRemainingMillis("t", 2, addSeconds(9))).isZero();
  }

  @Test
  void overrideExtendsLeasesAndNeverShortensThem() {
    LeaseTable extended =
        createTable(new Lease("t", 1, 10_000, null)).withOverride(addSeconds(100));
    LeaseTable cancelled = extended.withOverride(SENT_NANOS);

    assertThat(extended.isValid("t", 1, addSeconds(99))).isTrue();
    assertThat(extended.isValid("t", 1, addSeconds(100))).isFalse();
    assertThat(cancelled.isValid("t", 1, addSeconds(5))).isTrue();
    assertThat(cancelled.isValid("t", 1, addSeconds(10))).isFalse();
  }
}
