package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RepeatedErrorLogTest {
  @Test
  void logsRepeatsOncePerMinuteWithCount() {
    List<String> lines = new ArrayList<>();
    AtomicLong nowNanos = new AtomicLong();
    RepeatedErrorLog log = new RepeatedErrorLog(lines::add, nowNanos::get);

    List.of("first", "first", "second", "first").forEach(log::warn);
    nowNanos.set(Duration.ofMinutes(1).toNanos());
    log.warn("first");

    assertThat(lines).containsExactly("first", "second", "first (3 times since last logged)");
  }
}
