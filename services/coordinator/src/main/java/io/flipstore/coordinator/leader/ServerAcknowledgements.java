package io.flipstore.coordinator.leader;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks, for one term, which versions the servers have stored with their routing. Not thread-safe.
 */
final class ServerAcknowledgements {
  private record NewestVersion(long version, long firstRevision) {}

  private final Map<String, NewestVersion> newestVersionsByTable = new HashMap<>();
  private final Map<String, Long> revisionsByServerId = new HashMap<>();
  private Routing routing = Routing.EMPTY;

  void recordRouting(Routing committed) {
    routing = committed;
    for (TableRouting table : committed.tables().values()) {
      if (table.hasPublishedVersion()) {
        newestVersionsByTable.merge(
            table.name(),
            new NewestVersion(table.versions().getLast().version(), committed.revision()),
            (known, current) -> current.version() > known.version() ? current : known);
      }
    }
  }

  void recordRevision(String serverId, long revision) {
    revisionsByServerId.put(serverId, revision);
  }

  /**
   * Returns whether at least half of the registered servers have seen {@code version} or a later
   * one, so that the majority which the start gate asks includes one of them.
   */
  boolean isWitnessed(String table, long version) {
    NewestVersion newest = newestVersionsByTable.get(table);
    if (newest == null || newest.version() < version) {
      return false;
    }
    long witnessCount =
        routing.servers().values().stream()
            .filter(server ->
                revisionsByServerId.getOrDefault(server.id(), 0L) >= newest.firstRevision())
            .count();
    return witnessCount > 0 && witnessCount * 2 >= routing.servers().size();
  }
}
