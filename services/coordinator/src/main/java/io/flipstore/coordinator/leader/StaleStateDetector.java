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
  private Map<String, Long> highestVersionsByTable = Map.of();
  private @Nullable String conflict;

  void recordState(ClusterState committed) {
    highestVersionsByTable =
        committed.tables().stream()
            .collect(Collectors.toMap(TableRecord::name, TableRecord::highestVersion));
  }

  void checkVersion(String witness, String table, long version) {
    long highestVersion = highestVersionsByTable.getOrDefault(table, 0L);
    if (version > highestVersion && conflict == null) {
      conflict =
          "the coordinators' state is out of date: %s has version %d of table '%s', expected at most %d. Stop the coordinators, empty their data directories, start them and run 'flipstore coordinator restore'"
              .formatted(witness, version, table, highestVersion);
    }
  }

  /** Returns the description of the first conflict, or null if there has been none. */
  @Nullable String getConflict() {
    return conflict;
  }
}
