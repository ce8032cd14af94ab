package io.flipstore.runtime;

import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** The metrics, liveness and readiness endpoints. Health checks never need a token. */
record MonitoringRoutes(
    PrometheusRegistry registry,
    BooleanSupplier isReady,
    TokenStore tokens,
    boolean isMetricsTokenRequired) {
  void addTo(HttpService service) {
    service.addRoute("GET", "/metrics", this::sendMetrics);
    service.addJsonRoute("GET", "/health/live", _ -> Map.of("status", "live"));
    service.addJsonRoute("GET", "/health/ready", _ -> checkReadiness());
  }

  private void sendMetrics(Exchange exchange) throws IOException {
    if (isMetricsTokenRequired) {
      tokens.checkMetricsAccess(exchange.authenticate());
    }
    exchange.sendBytes(200, MetricsExporter.CONTENT_TYPE, MetricsExporter.scrapeMetrics(registry));
  }

  private Map<String, String> checkReadiness() {
    if (!isReady.getAsBoolean()) {
      throw new HttpException(503, "not_ready", "The process is not ready");
    }
    return Map.of("status", "ready");
  }
}
