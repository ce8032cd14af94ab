package io.flipstore.load;

import static java.util.Objects.requireNonNullElse;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.adminapi.status.VersionTimings;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.history.HistoryEvent;
import io.flipstore.load.history.HistoryEvent.Coverage;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Converts the coordinators' status into history events. */
final class ClusterRecorder {
  private ClusterRecorder() {}

  /** Returns each server's download counters and each published version of {@code tables}. */
  static List<HistoryEvent> readEvents(CoordinatorClient coordinator, List<GeneratedTable> tables) {
    List<HistoryEvent> events = new ArrayList<>();
    ClusterStatus status = coordinator.getStatus();
    long nowMillis = System.currentTimeMillis();
    for (ServerStatus server : status.servers()) {
      ServerResources resources = server.resources();
      if (resources != null) {
        events.add(
            new Transfer(
                server.id(), nowMillis, resources.downloadedBytes(), resources.downloadMillis()));
      }
    }
    for (TableStatus table : status.tables()) {
      if (tables.stream().anyMatch(generated -> generated.getName().equals(table.name()))) {
        coordinator.getTableStatus(table.name()).versions().stream()
            .filter(version -> version.timings().publishedAtMillis() != null)
            .map(ClusterRecorder::toPublish)
            .forEach(events::add);
      }
    }
    return events;
  }

  static Coverage readCoverage(CoordinatorClient coordinator) {
    List<String> gaps = new ArrayList<>();
    for (TableStatus table : coordinator.getStatus().tables()) {
      table.coverage().stream()
          .filter(zone -> zone.coveredPartitionCount() < zone.partitionCount())
          .forEach(zone -> gaps.add(table.name() + " in zone " + zone.zone()));
    }
    return new Coverage(System.currentTimeMillis(), gaps);
  }

  private static Publish toPublish(VersionStatus version) {
    VersionTimings timings = version.timings();
    return new Publish(
        version.table(),
        version.version(),
        version.buildId().toString(),
        version.outcome().name().toLowerCase(Locale.ROOT),
        timings.requestedAtMillis(),
        requireNonNullElse(timings.deadlineAtMillis(), Long.MAX_VALUE),
        timings.activatedAtMillis(),
        requireNonNullElse(timings.finishedAtMillis(), 0L));
  }
}
