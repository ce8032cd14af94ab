package io.flipstore.client.internal.routing;

import io.flipstore.client.embedding.VersionRule;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import java.util.HashSet;
import java.util.Set;

/**
 * Recovers the floor of each table that may have existed at a sidecar's start. A table that its
 * token could not read then is recovered from the later routing that first shows it. Not
 * thread-safe.
 */
final class FloorRecovery {
  private final ReadableTables readableAtStart;
  private final Set<String> tablesAtStart;
  private final boolean isConfirmed;
  private final boolean hasPartlyExpiredSource;
  private final Set<String> recoveredTables = new HashSet<>();

  FloorRecovery(Routing routing, boolean isConfirmed, boolean hasPartlyExpiredSource) {
    readableAtStart = routing.getReadableTables();
    tablesAtStart = Set.copyOf(routing.tables().keySet());
    this.isConfirmed = isConfirmed;
    this.hasPartlyExpiredSource = hasPartlyExpiredSource;
  }

  void recoverFloorOnce(TableRouting table, VersionRule rule) {
    if ((tablesAtStart.contains(table.name()) || !readableAtStart.test(table.name()))
        && recoveredTables.add(table.name())) {
      rule.recoverFloor(table, isConfirmed);
      if (!isConfirmed && hasPartlyExpiredSource) {
        rule.markDownloadsUncertain(table);
      }
    }
  }
}
