package io.flipstore.coordinator.leader;

import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a witness knows a version number which the committed state never issued. Not
 * thread-safe.
 */
final class StaleStateDetector {
  private Map<String, TableRecord> tables = Map.of();
  private @Nullable String conflict;

  void recordState(ClusterState committed) {
    tables =
        committed.tables().stream().collect(Collectors.toMap(TableRecord::name, table -> table));
  }

  void checkVersion(String witness, String table, long version) {
    TableRecord known = tables.get(table);
    long highestVersion = known == null ? 0 : known.highestVersion();
    if (version > highestVersion) {
      recordConflict(
          "%s has version %d of table '%s', expected at most %d"
              .formatted(witness, version, table, highestVersion));
    }
  }

  void checkDrop(String table, long droppedVersion) {
    TableRecord known = tables.get(table);
    if (known != null
        && droppedVersion > known.droppedVersion()
        && droppedVersion >= known.highestVersion()) {
      recordConflict(
          "the bucket records a drop of table '%s' at version %d".formatted(table, droppedVersion));
    }
  }

  private void recordConflict(String evidence) {
    if (conflict == null) {
      conflict =
          "the coordinators' state is out of date: "
              + evidence
              + ". Stop the coordinators, empty their data directories, start them and run 'flipstore coordinator restore'";
    }
  }

  /** Returns the description of the first conflict, or null if there has been none. */
  @Nullable String getConflict() {
    return conflict;
  }
}
