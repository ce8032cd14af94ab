package io.flipstore.load.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Interval;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneRecorderTest {
  @Test
  void countsFailureInSecondOfSend() {
    ZoneRecorder recorder = new ZoneRecorder("a", List.of());
    long second = LoadClock.toEpochMillis(System.nanoTime()) / 1000;
    recorder.recordFailures("Timeout", 1, LoadClock.toNanoTime(second * 1000 - 2500));
    recorder.recordFailures("Timeout", 2, LoadClock.toNanoTime(second * 1000 - 500));

    List<HistoryEvent> events = new ArrayList<>();
    recorder.drainEvents(TargetKind.LOOKUP, second, second - 2, events);

    assertThat(new History(events).getEvents(Interval.class))
        .extracting(Interval::epochSecond, Interval::isWarmUp, Interval::errorCounts)
        .containsExactlyInAnyOrder(
            tuple(second - 3, true, Map.of("Timeout", 1L)),
            tuple(second - 1, false, Map.of("Timeout", 2L)),
            tuple(second, false, Map.of()));
  }
}
