package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundedLabelsTest {
  @Test
  void namesPastTheLimitShareOneValueAndEarlierOnesKeepTheirs() {
    BoundedLabels labels = new BoundedLabels();
    Map<String, Long> totals = new HashMap<>(Map.of("first", 1L, "idle", 0L));
    assertThat(labels.groupTotals(totals)).isEqualTo(Map.of("first", 1L));
    IntStream.range(0, BoundedLabels.MAX_VALUE_COUNT + 9)
        .forEach(index -> totals.put("name" + index, 5L));
    assertThat(labels.groupTotals(totals))
        .hasSize(BoundedLabels.MAX_VALUE_COUNT + 1)
        .containsEntry("first", 1L)
        .containsEntry(BoundedLabels.OVERFLOW_VALUE, 50L);
  }
}
