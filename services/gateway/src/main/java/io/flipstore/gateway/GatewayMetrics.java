package io.flipstore.gateway;

import io.flipstore.client.ClientMetrics;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.runtime.CallbackMetrics;
import io.flipstore.runtime.LookupMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Exports the metrics of the gateway's client to Prometheus. */
record GatewayMetrics(PrometheusRegistry registry, EmbeddedClient client) {
  private static final String PREFIX = "flipstore_gateway_";

  void registerAll(IntSupplier callerConnectionCount, MemoryBudget budget) {
    client.getLookupHistograms(); // Starts the totals.
    registry.register(
        new LookupMetrics(
            PREFIX,
            () ->
                client.getLookupHistograms().entrySet().stream()
                    .collect(
                        Collectors.toMap(
                            entry -> Labels.of("table", entry.getKey()), Map.Entry::getValue))));
    addCounter("lookups", "Keys looked up", ClientMetrics::lookupCount);
    addCounter("lookup_errors", "Lookups that failed", ClientMetrics::errorCount);
    addCounter(
        "cache_hits", "Lookups that the cache of hot keys answered", ClientMetrics::cacheHitCount);
    addCounter("hedges", "Extra requests for unanswered lookups", ClientMetrics::hedgeCount);
    addCounter("retries", "Requests repeated after an error or a flip", ClientMetrics::retryCount);
    addCounter(
        "cross_zone_answers", "Answers from other zones", ClientMetrics::crossZoneAnswerCount);
    addCounter(
        "retransmissions",
        "Lookups repeated after a lost datagram",
        ClientMetrics::retransmissionCount);
    addGauge(
        "datagram_servers",
        "Servers that get lookups as datagrams",
        ClientMetrics::datagramServerCount);
    addGauge(
        "fallback_servers",
        "Servers that accept datagrams, but are reached only over TCP",
        ClientMetrics::fallbackServerCount);
    addGauge("pending_lookups", "Lookups in progress", ClientMetrics::pendingLookupCount);
    addGauge("server_connections", "Connections to servers", ClientMetrics::connectionCount);
    addGauge(
        "caller_connections", "HTTP and RESP connections", _ -> callerConnectionCount.getAsInt());
    addGauge(
        "memory_used_bytes",
        "Part of the memory budget in use",
        _ -> (double) budget.getUsedBytes());
    addCounter(
        "evictions",
        "Stalled callers that gave up their memory",
        _ -> (double) budget.getEvictionCount());
    addGauge("routing_revision", "Revision of the routing in use", ClientMetrics::routingRevision);
    addGauge(
        "hedge_delay_seconds",
        "Current hedge delay",
        metrics -> metrics.hedgeDelay().toNanos() / 1e9);
  }

  private void addCounter(String name, String help, ToDoubleFunction<ClientMetrics> reader) {
    new CallbackMetrics(registry, PREFIX)
        .addCounter(name + "_total", help, () -> reader.applyAsDouble(client.getMetrics()));
  }

  private void addGauge(String name, String help, ToDoubleFunction<ClientMetrics> reader) {
    new CallbackMetrics(registry, PREFIX)
        .addGauge(name, help, () -> reader.applyAsDouble(client.getMetrics()));
  }
}
