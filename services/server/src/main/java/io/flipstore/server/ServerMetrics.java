package io.flipstore.server;

import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.runtime.CallbackMetrics;
import io.flipstore.server.cluster.ClusterView;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.heartbeat.ResourceMonitor;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.lookup.socket.PacketStatistics;
import io.flipstore.server.lookup.socket.PacketStatistics.DropReason;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.lookup.traffic.TrafficAccounts;
import io.flipstore.server.source.TransferStatistics;
import io.flipstore.server.storage.Volumes;
import io.flipstore.server.transfer.TransferContext;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.stream.Stream;

/** Exports the server's counters to Prometheus. Values are computed only for a scrape. */
final class ServerMetrics {
  private static final String PREFIX = "flipstore_server_";

  private final PrometheusRegistry registry;
  private final CallbackMetrics metrics;

  ServerMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    metrics = new CallbackMetrics(registry, PREFIX);
  }

  void addLookupMetrics(LookupServer server, ResourceMonitor resources) {
    LookupStatistics lookups = server.getStatistics();
    metrics.addCounter(
        "loop_stalls_total",
        "Times that other work held a lookup loop for 1 ms or more.",
        lookups::getLoopStallCount);
    metrics.addCounter(
        "loop_stall_seconds_total", "Total length of those stalls.", lookups::getLoopStallSeconds);
    metrics.addCounter("lookups_total", "Lookups received.", lookups::getLookupCount);
    metrics.addCounter(
        "cache_hits_total", "Lookups answered from the record cache.", lookups::getCacheHitCount);
    metrics.addCounter(
        "resident_hits_total",
        "Lookups answered from a file or a key filter in memory.",
        lookups::getResidentHitCount);
    metrics.addGauge(
        "cache_bytes", "Memory of the record cache, files and key filters.", server::getCacheBytes);
    metrics.addCounter("disk_reads_total", "Disk reads for lookups.", lookups::getDiskReadCount);
    metrics.addGauge("connections", "Open client connections.", lookups::getConnectionCount);
    metrics.addGauge(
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
    addDatagramMetrics(server);
    addTrafficMetrics(server);
  }

  private void addTrafficMetrics(LookupServer server) {
    TrafficAccounts traffic = server.getTrafficAccounts();
    metrics.addCounters(
        "caller_lookups_total", "Lookups by token name.", "caller", traffic::getCallerTotals);
    metrics.addCounters(
        "caller_rate_limited_total",
        "Lookups refused for their token's rate.",
        "caller",
        traffic::getRefusedTotals);
    metrics.addCounters(
        "table_lookups_total", "Lookups by table.", "table", traffic::getTableTotals);
    metrics.addGauge(
        "batch_limit_keys_per_second",
        "Rate left to batch callers while there are interactive lookups.",
        server.getBatchPacer()::getKeysPerSecond);
  }

  private void addDatagramMetrics(LookupServer server) {
    PacketStatistics packets = server.getStatistics().packets;
    metrics.addGauge(
        "datagrams_enabled",
        "1 if the UDP port is bound.",
        () -> server.acceptsDatagrams() ? 1 : 0);
    metrics.addCounter(
        "datagrams_received_total", "Packets read from the UDP port.", packets::getReceivedCount);
    metrics.addCounter(
        "datagrams_sent_total", "Replies and hints sent from it.", packets::getSentCount);
    CounterWithCallback.builder()
        .name(PREFIX + "datagrams_dropped_total")
        .help("Packets that were discarded.")
        .labelNames("reason")
        .callback(callback -> {
          for (DropReason reason : DropReason.values()) {
            callback.call(
                (double) packets.getDropCount(reason), reason.name().toLowerCase(Locale.ROOT));
          }
        })
        .register(registry);
  }

  void addTransferMetrics(TransferContext context) {
    TransferStatistics statistics = context.statistics();
    metrics.addCounter(
        "downloaded_bytes_total",
        "Bytes received from the blob store and peers, patches included.",
        statistics.downloadedBytes::sum);
    metrics.addCounter(
        "patch_saved_bytes_total",
        "Size of the files that were rebuilt from patches, minus that of the patches.",
        statistics.patchSavedBytes::sum);
    metrics.addCounter(
        "patch_failures_total",
        "Patches that failed and were replaced by a full download.",
        statistics.patchFailures::sum);
    metrics.addCounter(
        "peer_downloaded_bytes_total",
        "Bytes received from peers.",
        statistics.peerDownloadedBytes::sum);
    metrics.addCounter(
        "download_seconds_total",
        "Time during which a download was running.",
        () -> statistics.getDownloadMillis() / 1e3);
    metrics.addCounter(
        "download_failures_total",
        "Download attempts that failed.",
        statistics.downloadFailures::sum);
    metrics.addCounter(
        "uploaded_bytes_total", "Bytes sent to peers.", statistics.uploadedBytes::sum);
    metrics.addCounter(
        "scrubbed_bytes_total", "Bytes reread by the scrub.", statistics.scrubbedBytes::sum);
    metrics.addCounter(
        "damaged_files_total", "Local files discarded as damaged.", statistics.damagedFiles::sum);
    metrics.addGauge(
        "transfer_limit_bytes_per_second",
        "Present rate of the transfer budget.",
        context::getLimitBytesPerSecond);
    metrics.addGauge(
        "lookup_delay_seconds",
        "Recent p90 of the wait for a lookup loop plus that of the slowest disk's reads.",
        context.pacer()::getLookupDelaySeconds);
    metrics.addCounter(
        "staged_bytes_total",
        "Bytes written to new partition files.",
        statistics.writtenBytes::sum);
  }

  void addStateMetrics(ServingState state, Volumes volumes) {
    metrics.addGauge(
        "disks_unavailable",
        "Disks that are unavailable for reads or for writes.",
        () ->
            volumes.createReports(state.getInventory()).stream()
                .filter(disk -> disk.problem() != null && disk.state() != DiskState.HEALTHY)
                .count());
    metrics.addGauge(
        "disk_used_bytes", "Size of all partition files.", () -> state.getInventory().usedBytes());
    metrics.addGauge(
        "disk_free_bytes",
        "Space for more partition files.",
        () -> volumes.getFreeBytes(state.getInventory().usedBytes()));
    metrics.addGauge("partitions", "Open partition files.", () -> streamPartitions(state).count());
    metrics.addGauge(
        "index_memory_bytes",
        "Memory of the block indexes.",
        () ->
            streamPartitions(state)
                .mapToLong(partition -> partition.getIndex().getMemoryBytes())
                .sum());
    metrics.addGauge(
        "builds_with_problems",
        "Builds with an unresolved download or integrity failure.",
        () ->
            state.getInventory().builds().values().stream()
                .filter(files -> files.problem() != null)
                .count());
    metrics.addGauge(
        "lease_remaining_seconds",
        "Time left on the shortest lease of an active version; +Inf with none.",
        () -> getLeaseRemainingSeconds(state.getView()));
    metrics.addGauge(
        "lease_override_remaining_seconds",
        "Time left on the operator's lease override.",
        () -> state.getView().leases().getOverrideRemainingMillis(BootClock.readNanos()) / 1e3);
    metrics.addGauge(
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
}
