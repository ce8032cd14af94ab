package io.flipstore.cli.admin;

import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.adminapi.status.ClusterEvent;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.ServerHealth;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionKind;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.ZoneCoverage;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.cli.EnumNames;
import io.flipstore.cli.build.BuildSummary;
import io.flipstore.runtime.ByteSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text output of {@code status}. It stays short on a large, healthy cluster. */
final class StatusFormatter {
  private static final int MAX_SERVER_COUNT = 20;
  private static final int MAX_EVENT_COUNT = 10;

  private StatusFormatter() {}

  static String formatStatus(
      ClusterStatus status, List<CoordinatorStatus> coordinators, boolean listsAllServers) {
    String repairNote =
        status.isRepairSuspended()
            ? "\nRepairs are suspended: the leader hears from too few servers"
            : "";
    return Stream.of(
            "Cluster "
                + status.clusterId()
                + ", feature level "
                + status.featureLevel()
                + repairNote
                + (status.bucketProblem() == null
                    ? ""
                    : "\nWarning: the blob store is unavailable: " + status.bucketProblem())
                + (status.cleanupProblem() == null
                    ? ""
                    : "\nWarning: the cleanup of the bucket is delayed: "
                        + status.cleanupProblem()),
            formatCoordinators(coordinators),
            formatZones(status.zones()),
            formatSoftwareVersions(status.servers()),
            formatMissingCopies(status.zones()),
            status.tables().isEmpty() ? "No tables" : formatTables(status),
            formatSwaps(status),
            formatServers(status.servers(), listsAllServers),
            formatEvents(status.events()))
        .filter(section -> !section.isEmpty())
        .collect(Collectors.joining("\n\n"));
  }

  static String formatCoordinators(List<CoordinatorStatus> coordinators) {
    TextTable text = new TextTable("COORDINATOR", "ADDRESS", "ROLE", "SOFTWARE", "");
    for (CoordinatorStatus member : coordinators) {
      text.addRow(
          member.id(),
          member.address(),
          EnumNames.formatName(member.role()),
          member.process().softwareVersion(),
          member.reason() != null ? member.reason() : member.process().certificateProblem());
    }
    return text.toString();
  }

  static String formatZones(List<ZoneStatus> zones) {
    TextTable text = new TextTable("ZONE", "STATE", "LIVE SERVERS", "TRANSFERRING", "");
    for (ZoneStatus zone : zones) {
      text.addRow(
          zone.name()
              + (zone.isReachable() || zone.awaitedServerCount() > 0 ? "" : " (unreachable)"),
          EnumNames.formatName(zone.state()),
          zone.awaitedServerCount() > 0
              ? "unknown (%d of %d have not reported to the new leader yet)"
                  .formatted(zone.awaitedServerCount(), zone.serverCount())
              : zone.liveServerCount() + " of " + zone.serverCount(),
          zone.transferGroup() == null ? "-" : "group " + zone.transferGroup(),
          zone.waitReason());
    }
    return zones.isEmpty() ? "No servers" : text.toString();
  }

  private static String formatMissingCopies(List<ZoneStatus> zones) {
    return zones.stream()
        .filter(zone -> zone.missingCopyCount() > 0)
        .map(zone ->
            "Warning: zone %s lacks %d of the copies in swap.groups_per_zone; add servers or disk space"
                .formatted(zone.name(), zone.missingCopyCount()))
        .collect(Collectors.joining("\n"));
  }

  private static String formatTables(ClusterStatus status) {
    List<String> inactiveZones =
        status.zones().stream()
            .filter(zone -> zone.state() != ZoneState.ACTIVE)
            .map(ZoneStatus::name)
            .toList();
    TextTable text =
        new TextTable(
            "TABLE", "VERSION", "RECORDS", "SIZE", "DATA AGE", "REPLICAS", "SAVED BY PATCHES");
    for (TableStatus table : status.tables()) {
      Optional<VersionStatus> active =
          table.versions().reversed().stream()
              .filter(version -> table.activeVersions().containsValue(version.version()))
              .findFirst();
      text.addRow(
          table.name()
              + (table.dataset() == null ? "" : " (dataset " + table.dataset() + ")")
              + (table.isFrozen() ? " (frozen)" : ""),
          formatActiveVersions(table.activeVersions()),
          active.map(version -> Formats.formatCount(version.recordCount())).orElse("-"),
          active.map(version -> ByteSize.format(version.sizeBytes())).orElse("-"),
          Formats.formatMillis(table.dataAgeMillis()),
          table.activeVersions().keySet().stream()
              .filter(zone -> !inactiveZones.contains(zone))
              .map(zone -> formatCoverage(table, zone))
              .collect(Collectors.joining(" ")),
          active
              .filter(version -> version.savedBytes() > 0)
              .map(version -> BuildSummary.formatSavings(version.savedBytes(), version.sizeBytes()))
              .orElse("-"));
    }
    return text.toString();
  }

  private static String formatActiveVersions(Map<String, Long> versionsByZone) {
    Set<Long> versions = Set.copyOf(versionsByZone.values());
    if (versions.size() <= 1) {
      return versions.stream().map(String::valueOf).findFirst().orElse("-");
    }
    return versionsByZone.entrySet().stream()
        .map(zone -> zone.getKey() + ":" + zone.getValue())
        .collect(Collectors.joining(" "));
  }

  private static String formatCoverage(TableStatus table, String zone) {
    return table.coverage().stream()
        .filter(coverage -> coverage.zone().equals(zone))
        .map(StatusFormatter::formatCoverage)
        .findAny()
        .orElse(zone + ":unknown");
  }

  private static String formatCoverage(ZoneCoverage coverage) {
    int missingCount = coverage.partitionCount() - coverage.coveredPartitionCount();
    String gap =
        " (%d of %d partitions missing)".formatted(missingCount, coverage.partitionCount());
    return coverage.zone() + ":" + coverage.minReplicaCount() + (missingCount == 0 ? "" : gap);
  }

  private static String formatSwaps(ClusterStatus status) {
    List<String> lines = new ArrayList<>();
    for (TableStatus table : status.tables()) {
      if (table.stagedBuild() != null) {
        lines.add(SwapFormatter.formatStagedBuild(table.stagedBuild()));
      }
      if (table.suppression() != null) {
        lines.add(SwapFormatter.formatSuppression(table.name(), table.suppression()));
      }
      if (table.lastRejection() != null) {
        lines.add(
            "%s build %s was rejected: %s"
                .formatted(
                    table.name(), table.lastRejection().buildId(), table.lastRejection().reason()));
      }
      for (VersionStatus version : table.versions()) {
        if (version.outcome() == SwapOutcome.PENDING) {
          lines.add(SwapFormatter.formatProgress(version));
        } else if ((version.kind() == VersionKind.AUTOMATIC_ROLLBACK
                || (version.isSuppression()
                    && table.lastRejection() == null
                    && table.swapFailure() != null))
            && version.equals(table.versions().getLast())) {
          lines.add(
              "%s: the last swap failed and was rolled back; see 'flipstore versions %s'"
                  .formatted(table.name(), table.name()));
        }
      }
    }
    for (PublishResult publish : status.waitingPublishes()) {
      lines.add(
          "%s build %s waits: %s"
              .formatted(publish.table(), publish.buildId(), publish.describeWait()));
    }
    return String.join("\n", lines);
  }

  private static String formatServers(List<ServerStatus> servers, boolean listsAll) {
    List<ServerStatus> selected =
        servers.stream().filter(server -> listsAll || hasProblem(server)).toList();
    int shownCount = listsAll ? selected.size() : Math.min(selected.size(), MAX_SERVER_COUNT);
    TextTable text =
        new TextTable(
            "SERVER",
            "ZONE",
            "GROUP",
            "HEALTH",
            "DATA",
            "PENDING",
            "LEASE",
            "SOFTWARE",
            "PROBLEMS");
    for (ServerStatus server : selected.subList(0, shownCount)) {
      text.addRow(
          server.id(),
          server.zone(),
          server.group(),
          EnumNames.formatName(server.health()) + (server.isStraggler() ? ", straggler" : ""),
          ByteSize.format(server.assignedBytes()),
          server.heartbeatAgeMillis() == null ? "unknown" : ByteSize.format(server.pendingBytes()),
          Formats.formatMillis(server.leaseRemainingMillis()),
          server.process().softwareVersion(),
          String.join("; ", server.problems()));
    }
    int hiddenCount = selected.size() - shownCount;
    String note = hiddenCount == 0 ? "" : "\nand " + hiddenCount + " more; --servers lists all";
    return selected.isEmpty() ? "" : text + note;
  }

  private static String formatSoftwareVersions(List<ServerStatus> servers) {
    StringJoiner text = new StringJoiner(", ", "Server software: ", "").setEmptyValue("");
    servers.stream()
        .collect(
            Collectors.groupingBy(
                server -> server.process().softwareVersion(), TreeMap::new, Collectors.counting()))
        .forEach((version, count) -> text.add(version + " on " + count));
    return text.toString();
  }

  private static boolean hasProblem(ServerStatus server) {
    return server.health() != ServerHealth.SERVING
        || server.isStraggler()
        || !server.problems().isEmpty();
  }

  /** Lists the last warnings and, so that a past fault does not read as current, recoveries. */
  private static String formatEvents(List<ClusterEvent> events) {
    List<String> lines =
        events.reversed().stream()
            .filter(event -> event.isWarning() || event.isRecovery())
            .limit(MAX_EVENT_COUNT)
            .map(event -> Formats.formatTime(event.occurredAtMillis()) + "  " + event.message())
            .toList();
    return lines.isEmpty() ? "" : "RECENT WARNINGS AND RECOVERIES\n" + String.join("\n", lines);
  }
}
