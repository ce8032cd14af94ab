package io.flipstore.server;

import io.flipstore.lookup.BootClock;
import io.flipstore.lookup.LookupStatistics;
import io.flipstore.lookup.OpenPartition;
import io.flipstore.protocol.wire.ErrorCode;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Exports the server's counters to Prometheus. Values are computed only for a scrape. */
final class ServerMetrics {
  private static final String PREFIX = "flipstore_server_";

  private final PrometheusRegistry registry;

  ServerMetrics(PrometheusRegistry registry) {
    this.registry = registry;
  }

  void addLookupMetrics(LookupStatistics lookups, ResourceMonitor resources) {
    addCounter("lookups_total", "Lookups received.", lookups::getLookupCount);
    addCounter(
        "cache_hits_total", "Lookups answered from the record cache.", lookups::getCacheHitCount);
    addCounter("disk_reads_total", "Disk reads for lookups.", lookups::getDiskReadCount);
    addGauge("connections", "Open client connections.", lookups::getConnectionCount);
    addGauge(
        "read_latency_p99_seconds",
        "99th percentile of recent disk reads for lookups.",
        () -> resources.getReadLatency().p99Micros() / 1e6);
    CounterWithCallback.builder()
        .name(PREFIX + "lookup_errors_total")
        .help("Lookups answered with an error.")
        .labelNames("code")
        .callback(callback -> {
          for (ErrorCode code : ErrorCode.values()) {
            callback.call(
                (double) lookups.getErrorCount(code), code.name().toLowerCase(Locale.ROOT));
          }
        })
        .register(registry);
  }

  void addTransferMetrics(TransferContext context) {
    TransferStatistics statistics = context.statistics();
    addCounter(
        "downloaded_bytes_total",
        "Bytes received from the blob store and peers.",
        statistics.downloadedBytes::sum);
    addCounter(
        "peer_downloaded_bytes_total",
        "Bytes received from peers.",
        statistics.peerDownloadedBytes::sum);
    addCounter(
        "download_seconds_total",
        "Time during which a download was running.",
        () -> statistics.getDownloadMillis() / 1e3);
    addCounter(
        "download_failures_total",
        "Download attempts that failed.",
        statistics.downloadFailures::sum);
    addCounter("uploaded_bytes_total", "Bytes sent to peers.", statistics.uploadedBytes::sum);
    addCounter("scrubbed_bytes_total", "Bytes reread by the scrub.", statistics.scrubbedBytes::sum);
    addCounter(
        "damaged_files_total", "Local files discarded as damaged.", statistics.damagedFiles::sum);
    addGauge(
        "transfer_limit_bytes_per_second",
        "Present rate of the transfer budget.",
        context.budget()::getBytesPerSecond);
  }

  void addStateMetrics(ServingState state, DataDirectory directory) {
    addGauge(
        "disk_used_bytes", "Size of all partition files.", () -> state.getInventory().usedBytes());
    addGauge(
        "disk_free_bytes",
        "Space for more partition files.",
        () -> directory.getFreeBytes(state.getInventory().usedBytes()));
    addGauge("partitions", "Open partition files.", () -> streamPartitions(state).count());
    addGauge(
        "index_memory_bytes",
        "Memory of the block indexes.",
        () ->
            streamPartitions(state)
                .mapToLong(partition -> partition.getIndex().getMemoryBytes())
                .sum());
    addGauge(
        "builds_with_problems",
        "Builds with an unresolved download or integrity failure.",
        () ->
            state.getInventory().builds().values().stream()
                .filter(files -> files.problem() != null)
                .count());
    addGauge(
        "lease_remaining_seconds",
        "Time left on the shortest lease of an active version; +Inf with none.",
        () -> getLeaseRemainingSeconds(state.getView()));
    addGauge(
        "lease_override_remaining_seconds",
        "Time left on the operator's lease override.",
        () -> state.getView().leases().getOverrideRemainingMillis(BootClock.readNanos()) / 1e3);
    addGauge(
        "heartbeat_age_seconds",
        "Time since the last accepted heartbeat; +Inf with none.",
        () -> getHeartbeatAgeSeconds(state.getView()));
  }

  private static Stream<OpenPartition> streamPartitions(ServingState state) {
    return state.getInventory().builds().values().stream()
        .flatMap(files -> files.partitions().values().stream());
  }

  private static double getLeaseRemainingSeconds(ClusterView view) {
    long nowNanos = BootClock.readNanos();
    return view.assignment().getActiveVersions().stream()
        .mapToDouble(version ->
            view.leases()
                    .getLeaseRemainingMillis(
                        version.build().table(), version.routing().version(), nowNanos)
                / 1e3)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private static double getHeartbeatAgeSeconds(ClusterView view) {
    Long confirmedAtNanos = view.confirmedAtNanos();
    return confirmedAtNanos == null
        ? Double.POSITIVE_INFINITY
        : (BootClock.readNanos() - confirmedAtNanos) / 1e9;
  }

  private void addCounter(String name, String help, Supplier<Number> value) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(callback -> callback.call(value.get().doubleValue()))
        .register(registry);
  }

  private void addGauge(String name, String help, Supplier<Number> value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(callback -> callback.call(value.get().doubleValue()))
        .register(registry);
  }
}
