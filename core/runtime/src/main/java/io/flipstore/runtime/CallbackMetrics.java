package io.flipstore.runtime;

import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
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

  public void addGauge(String name, String help, Supplier<Number> value) {
    GaugeWithCallback.builder()
        .name(prefix + name)
        .help(help)
        .callback(callback -> callback.call(value.get().doubleValue()))
        .register(registry);
  }
}
