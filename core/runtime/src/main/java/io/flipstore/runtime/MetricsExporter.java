package io.flipstore.runtime;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;

/** Renders a registry and the process's JVM metrics in the Prometheus text format. Thread-safe. */
public final class MetricsExporter {
  public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  /**
   * Initialized at the first scrape, which keeps JMX out of the start-up time. Thread metrics are
   * omitted because their deadlock detection needs a safepoint.
   */
  private static final class JvmRegistry {
    static final PrometheusRegistry INSTANCE = new PrometheusRegistry();

    static {
      ProcessMetrics.builder().register(INSTANCE);
      JvmMemoryMetrics.builder().register(INSTANCE);
      JvmBufferPoolMetrics.builder().register(INSTANCE);
      JvmGarbageCollectorMetrics.builder().register(INSTANCE);
    }
  }

  private MetricsExporter() {}

  public static byte[] scrapeMetrics(PrometheusRegistry registry) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(output, registry.scrape());
    writer.write(output, JvmRegistry.INSTANCE.scrape());
    return output.toByteArray();
  }
}
