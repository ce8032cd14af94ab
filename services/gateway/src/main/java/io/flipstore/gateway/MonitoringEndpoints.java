package io.flipstore.gateway;

import io.flipstore.runtime.MetricsExporter;
import io.flipstore.runtime.http.HttpException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP endpoints other than lookups. Thread-safe. */
final class MonitoringEndpoints {
  private final PrometheusRegistry registry;
  private final Supplier<@Nullable String> readinessFailure;
  private final byte[] openApiDocument;
  private CompletableFuture<byte[]> scrape = CompletableFuture.completedFuture(new byte[0]);

  MonitoringEndpoints(PrometheusRegistry registry, Supplier<@Nullable String> readinessFailure)
      throws IOException {
    this.registry = registry;
    this.readinessFailure = readinessFailure;
    try (InputStream input = MonitoringEndpoints.class.getResourceAsStream("openapi.yaml")) {
      openApiDocument = Objects.requireNonNull(input, "openapi.yaml").readAllBytes();
    }
  }

  Supplier<FullHttpResponse> prepareResponse(String path, Session session, Reply reply) {
    return switch (path) {
      case "/health/live" -> () -> HttpResponses.createJsonResponse(200, Map.of("status", "live"));
      case "/health/ready" -> {
        String failure = readinessFailure.get();
        if (failure != null) {
          throw new HttpException(503, "not_ready", failure);
        }
        yield () -> HttpResponses.createJsonResponse(200, Map.of("status", "ready"));
      }
      case "/metrics" -> {
        session.requireMetricsAccess();
        // Only the next reply of a connection holds a scrape.
        CompletableFuture<byte[]> metrics = new CompletableFuture<>();
        reply.prerequisite = () -> startScrape().thenAccept(metrics::complete);
        yield () -> HttpResponses.createResponse(200, MetricsExporter.CONTENT_TYPE, metrics.join());
      }
      case "/openapi.yaml" ->
          () -> HttpResponses.createResponse(200, "application/yaml", openApiDocument);
      default ->
          throw new HttpException(
              400, "unknown_path", "No route matches the path; see /openapi.yaml");
    };
  }

  /**
   * Scrapes off the event loops, where it would delay lookups. Concurrent callers share a scrape.
   */
  private synchronized CompletableFuture<byte[]> startScrape() {
    if (scrape.isDone()) {
      scrape = CompletableFuture.supplyAsync(this::scrapeMetrics);
    }
    return scrape;
  }

  private byte[] scrapeMetrics() {
    try {
      return MetricsExporter.scrapeMetrics(registry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
