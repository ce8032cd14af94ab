package io.flipstore.runtime;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Map;
import java.util.function.Supplier;

/** Registers metrics whose values are computed at each scrape. {@code prefix} starts each name. */
public record CallbackMetrics(PrometheusRegistry registry, String prefix) {
  public void addCounter(String name, String help, Supplier<Number> value) {
    CounterWithCallback.builder()
        .name(prefix + name)
        .help(help)
        .callback(callback -> callback.call(value.get().doubleValue()))
        .register(registry);
  }

  /**
   * Adds a counter for each name whose total is above 0. The first {@link
   * BoundedLabels#MAX_VALUE_COUNT} such names are values of {@code label}, and later ones share
   * one.
   */
  public void addCounters(
      String name, String help, String label, Supplier<Map<String, Long>> totals) {
    BoundedLabels labels = new BoundedLabels();
    CounterWithCallback.builder()
        .name(prefix + name)
        .help(help)
        .labelNames(label)
        .callback(callback ->
            labels
                .groupTotals(totals.get())
                .forEach((value, total) -> callback.call((double) total, value)))
        .register(registry);
  }

  public void addGauge(String name, String help, Supplier<Number> value) {
    GaugeWithCallback.builder()
        .name(prefix + name)
        .help(help)
        .callback(callback -> callback.call(value.get().doubleValue()))
        .register(registry);
  }
}
