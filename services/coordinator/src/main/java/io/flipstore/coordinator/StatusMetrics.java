package io.flipstore.coordinator;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.reconciler.Reconciler;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Exports the coordinator's role and, on the leader only, the cluster's status as gauges. */
final class StatusMetrics implements MultiCollector {
  private enum Metric {
    IS_LEADER("1 on the leader"),
    HAS_QUORUM("1 while this coordinator leads or follows a leader"),
    DISK_FREE_BYTES("Free space of this coordinator's data directory"),
    REPAIR_SUSPENDED("1 while the leader hears from too few servers to start repairs"),
    WAITING_PUBLISHES("Publishes that wait for admission"),
    SERVERS("Servers by zone and health"),
    SERVER_DISK_FREE_RATIO("Free share of the disk of the zone's fullest server"),
    LEASE_REMAINING_SECONDS("The shortest lease of a live server on an active version"),
    BUILD_AGE_SECONDS("Age of the table's oldest active build, from its data time if it has one"),
    COVERAGE_RATIO("Share of the active version's partitions with a serving replica in the zone"),
    MIN_REPLICAS("The fewest serving replicas that a partition has in the zone"),
    MISSING_COPIES("Configured copies that the zone has too few servers or too little disk for"),
    ACTIVE_VERSION("The version that the zone's clients ask for"),
    DEADLINE_SLACK_SECONDS("Time until a pending swap's deadline, less its estimated duration"),
    LAST_SWAP_FAILED("1 if the table's last publish was rejected or rolled back automatically");

    private final String help;

    Metric(String help) {
      this.help = help;
    }
  }

  private static final class Gauges {
    private final Map<Metric, Map<Labels, Double>> values = new EnumMap<>(Metric.class);

    /** Keeps the lowest value that is added under the same labels. */
    void addValue(Metric metric, Labels labels, double value) {
      values.computeIfAbsent(metric, _ -> new HashMap<>()).merge(labels, value, Math::min);
    }

    void addFlag(Metric metric, Labels labels, boolean value) {
      addValue(metric, labels, value ? 1 : 0);
    }

    void addSeconds(Metric metric, Labels labels, @Nullable Long millis) {
      if (millis != null) {
        addValue(metric, labels, Unit.millisToSeconds(millis));
      }
    }

    MetricSnapshots toSnapshots() {
      MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
      values.forEach((metric, points) -> {
        GaugeSnapshot.Builder gauge =
            GaugeSnapshot.builder()
                .name("flipstore_coordinator_" + metric.name().toLowerCase(Locale.ROOT))
                .help(metric.help);
        points.forEach((labels, value) ->
            gauge.dataPoint(new GaugeSnapshot.GaugeDataPointSnapshot(value, labels, null)));
        snapshots.metricSnapshot(gauge.build());
      });
      return snapshots.build();
    }
  }

  private final RoleRunner roles;
  private final Path dataDirectory;

  StatusMetrics(RoleRunner roles, Path dataDirectory) {
    this.roles = roles;
    this.dataDirectory = dataDirectory;
  }

  @Override
  public MetricSnapshots collect() {
    Optional<ClusterStatus> status = readStatus();
    Gauges gauges = new Gauges();
    gauges.addFlag(Metric.IS_LEADER, Labels.EMPTY, status.isPresent());
    gauges.addFlag(Metric.HAS_QUORUM, Labels.EMPTY, roles.hasQuorum());
    gauges.addValue(
        Metric.DISK_FREE_BYTES, Labels.EMPTY, (double) dataDirectory.toFile().getUsableSpace());
    status.ifPresent(cluster -> addCluster(gauges, cluster));
    return gauges.toSnapshots();
  }

  private Optional<ClusterStatus> readStatus() {
    try {
      return roles.findTerm().map(term -> term.loop().callReconciler(Reconciler::getStatus));
    } catch (AdminException e) {
      return Optional.empty(); // No write confirmed the leadership.
    }
  }

  private static void addCluster(Gauges gauges, ClusterStatus cluster) {
    gauges.addFlag(Metric.REPAIR_SUSPENDED, Labels.EMPTY, cluster.isRepairSuspended());
    gauges.addValue(Metric.WAITING_PUBLISHES, Labels.EMPTY, cluster.waitingPublishes().size());
    cluster
        .zones()
        .forEach(zone ->
            gauges.addValue(
                Metric.MISSING_COPIES, Labels.of("zone", zone.name()), zone.missingCopyCount()));
    Map<Labels, Integer> serverCounts = new HashMap<>();
    for (ServerStatus server : cluster.servers()) {
      Labels zone = Labels.of("zone", server.zone());
      String health = server.health().name().toLowerCase(Locale.ROOT);
      serverCounts.merge(zone.add("health", health), 1, Integer::sum);
      ServerResources resources = server.resources();
      if (resources != null) {
        long capacityBytes = Math.max(1, resources.diskFreeBytes() + resources.diskUsedBytes());
        gauges.addValue(
            Metric.SERVER_DISK_FREE_RATIO,
            zone,
            (double) resources.diskFreeBytes() / capacityBytes);
      }
    }
    serverCounts.forEach((labels, count) -> gauges.addValue(Metric.SERVERS, labels, count));
    cluster.tables().forEach(table -> addTable(gauges, table));
  }

  private static void addTable(Gauges gauges, TableStatus table) {
    Labels labels = Labels.of("table", table.name());
    gauges.addSeconds(Metric.BUILD_AGE_SECONDS, labels, table.dataAgeMillis());
    for (ZoneCoverage coverage : table.coverage()) {
      Labels zone = labels.add("zone", coverage.zone());
      gauges.addValue(
          Metric.COVERAGE_RATIO,
          zone,
          (double) coverage.coveredPartitionCount() / coverage.partitionCount());
      gauges.addValue(Metric.MIN_REPLICAS, zone, coverage.minReplicaCount());
    }
    table
        .activeVersions()
        .forEach((zone, version) ->
            gauges.addValue(Metric.ACTIVE_VERSION, labels.add("zone", zone), (double) version));
    for (VersionStatus version : table.versions()) {
      if (table.activeVersions().containsValue(version.version())) {
        gauges.addSeconds(Metric.LEASE_REMAINING_SECONDS, labels, version.leaseRemainingMillis());
      }
      Long remainingMillis = version.timings().deadlineRemainingMillis();
      if (remainingMillis != null) {
        long estimatedMillis =
            Objects.requireNonNullElse(
                version.timings().estimatedRemainingMillis(), remainingMillis);
        gauges.addSeconds(Metric.DEADLINE_SLACK_SECONDS, labels, remainingMillis - estimatedMillis);
      }
    }

    gauges.addFlag(Metric.LAST_SWAP_FAILED, labels, table.swapFailure() != null);
  }
}
