package io.flipstore.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.coordinator.ensemble.StateCodec;
import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TicketKeyRing;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TicketKeyRotationTest {
  private static final long PERIOD_MILLIS = 3_600_000;
  private static final long TICK_MILLIS = 100;

  private long nowMillis;
  private TicketKeyRotation rotation = new TicketKeyRotation(null, PERIOD_MILLIS, nowMillis);

  @Test
  void keyIsAcceptedOnePeriodBeforeItsUseAndTwoAfter() {
    TicketKey first = rotation.getKeys().current();
    TicketKey second = rotation.updateRing(nowMillis).next();
    assertThat(second.secret()).hasSize(32).isNotEqualTo(first.secret());
    assertThat(rotation.getKeys().accepted()).containsExactly(first, second);

    assertThat(runTicks(PERIOD_MILLIS - TICK_MILLIS).current()).isEqualTo(first);
    assertThat(runTicks(TICK_MILLIS).current()).isEqualTo(second);

    runTicks(2 * PERIOD_MILLIS - TICK_MILLIS);
    assertThat(rotation.getKeys().accepted()).hasSize(4).contains(first);
    runTicks(TICK_MILLIS);
    assertThat(rotation.getKeys().accepted()).hasSize(4).contains(second).doesNotContain(first);
  }

  @Test
  void frequentChangesOfLeaderKeepTheKeysAndStillRotateThem() throws IOException {
    TicketKeyRing initial = rotation.updateRing(nowMillis);
    for (int term = 0; term < 5; term++) {
      startTerm(runTicks(PERIOD_MILLIS / 5));
      assertThat(rotation.getKeys().current()).isEqualTo(initial.current());
    }

    assertThat(runTicks(PERIOD_MILLIS / 10).current()).isEqualTo(initial.next());
  }

  @Test
  void pauseOfTheLeaderDoesNotCountAsDistribution() {
    TicketKey first = rotation.getKeys().current();

    nowMillis += 2 * PERIOD_MILLIS;

    assertThat(runTicks(PERIOD_MILLIS / 2).current()).isEqualTo(first);
  }

  /** Passes {@code ring} through the stored format, after an outage of a day. */
  private void startTerm(TicketKeyRing ring) throws IOException {
    String name = StateCodec.EVENTS_NAME;
    byte[] stored =
        StateCodec.encodeDocument(
            StateCodec.splitState(ClusterState.EMPTY.withTicketKeys(ring)).get(name));
    ClusterState state =
        StateCodec.joinDocuments(Map.of(name, StateCodec.decodeDocument(name, stored)));
    nowMillis += 24 * PERIOD_MILLIS;
    rotation = new TicketKeyRotation(state.ticketKeys(), PERIOD_MILLIS, nowMillis);
  }

  private TicketKeyRing runTicks(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TICK_MILLIS;
      rotation.updateRing(nowMillis);
    }
    return rotation.updateRing(nowMillis);
  }
}
