package io.flipstore.coordinator.leader;

import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.ServerQuorum;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a witness knows a version number which the committed state never issued. Not
 * thread-safe.
 *
 * <p>A conflict with the bucket is permanent. A conflict with servers ends once most servers, and a
 * {@link ServerQuorum}, have reported without such a version: no command can then have acknowledged
 * it, and no client can have read it.
 */
final class StaleStateDetector {
  private final Map<String, Boolean> isConsistentByServerId = new HashMap<>();
  private Map<String, TableRecord> tables = Map.of();
  private @Nullable String bucketEvidence;
  private @Nullable String serverEvidence;

  void recordState(ClusterState committed) {
    tables =
        committed.tables().stream().collect(Collectors.toMap(TableRecord::name, table -> table));
  }

  void checkRecordedTable(RecordedTable table) {
    TableRecord known = tables.get(table.name());
    if (bucketEvidence == null) {
      bucketEvidence = describeUnknownVersion("the bucket", table.name(), table.highestVersion());
    }
    if (bucketEvidence == null
        && known != null
        && table.droppedVersion() > known.droppedVersion()
        && table.droppedVersion() >= known.highestVersion()) {
      bucketEvidence =
          "the bucket records a drop of table '%s' at version %d"
              .formatted(table.name(), table.droppedVersion());
    }
  }

  void checkRecordedRevision(long revision) {
    if (bucketEvidence == null
        && tables.values().stream()
            .flatMap(table -> table.historyGaps().stream())
            .anyMatch(gap -> gap.awaitsBucketCheck() && gap.containsRevision(revision))) {
      bucketEvidence = "the bucket records a change at revision %d".formatted(revision);
    }
  }

  void checkHeartbeat(Heartbeat heartbeat, Routing routing) {
    String serverId = heartbeat.identity().id();
    boolean isConsistent = heartbeat.highestRevision() <= routing.revision();
    for (VersionReport report : heartbeat.versions()) {
      String evidence = describeUnknownVersion(serverId, report.table(), report.version());
      isConsistent &= evidence == null;
      if (serverEvidence == null) {
        serverEvidence = evidence;
      }
    }
    // A server stops reporting a version when its lease ends, but has still seen it.
    isConsistentByServerId.merge(serverId, isConsistent, Boolean::logicalAnd);
  }

  /** Returns why the state may be out of date, or null. {@code routing} lists the servers. */
  @Nullable String findConflict(Routing routing) {
    if (serverEvidence != null && areMostServersConsistent(routing)) {
      serverEvidence = null;
    }
    String evidence = bucketEvidence != null ? bucketEvidence : serverEvidence;
    return evidence == null
        ? null
        : "the coordinators' state is out of date: "
            + evidence
            + (bucketEvidence == null
                ? ". If this lasts with most servers running, stop"
                : ". Stop")
            + " the coordinators, empty their data directories, start them and run 'flipstore coordinator restore'";
  }

  private boolean areMostServersConsistent(Routing routing) {
    Predicate<ServerInfo> isConsistent =
        server -> isConsistentByServerId.getOrDefault(server.id(), false);
    return ServerQuorum.isQuorum(routing, isConsistent)
        && 2 * routing.servers().values().stream().filter(isConsistent).count()
            > routing.servers().size();
  }

  private @Nullable String describeUnknownVersion(String witness, String table, long version) {
    TableRecord known = tables.get(table);
    long highestVersion = known == null ? 0 : known.highestVersion();
    return version <= highestVersion
        ? null
        : "%s has version %d of table '%s', expected at most %d"
            .formatted(witness, version, table, highestVersion);
  }
}
