package io.flipstore.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HeartbeatScheduleTest {
  @Property
  void smallFleetSharesOneSlot(@ForAll String serverId, @ForAll int nowMillis) {
    long delayMillis = HeartbeatSchedule.getDelayMillis(serverId, 12, 500, nowMillis);

    assertThat(delayMillis).isBetween(1L, 500L);
    assertThat((nowMillis + delayMillis) % 500).isZero();
  }

  @Test
  void largeFleetThatReportsAtOnceIsSpreadOverSlots() {
    Map<Long, Long> serverCountsByDelay =
        IntStream.range(0, 1000)
            .mapToObj(index -> HeartbeatSchedule.getDelayMillis("server-" + index, 1000, 1000, 0))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

    assertThat(serverCountsByDelay.values()).hasSize(10).allMatch(count -> count < 150);
  }
}
