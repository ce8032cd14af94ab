package io.flipstore.protocol.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives a client's view from the routing. The view lists every version, but leaves out what only
 * servers use, which is most of what changes in a swap.
 *
 * <p>Clients continue one server's view with the changes of another, so a change to this function
 * needs a new format version in {@link ViewCodec}.
 */
final class ViewProjection {
  private ViewProjection() {}

  /** Reuses each table of {@code previousView} whose source in {@code previous} is unchanged. */
  static Routing projectRouting(Routing routing, Routing previous, Routing previousView) {
    Map<String, TableRouting> tables = new HashMap<>();
    for (TableRouting table : routing.tables().values()) {
      tables.put(
          table.name(),
          table.equals(previous.tables().get(table.name()))
              ? RoutingCodec.getTableOrEmpty(previousView, table.name())
              : projectTable(table));
    }
    return routing.withTables(tables);
  }

  private static TableRouting projectTable(TableRouting table) {
    List<VersionRouting> versions =
        table.versions().stream()
            .map(version -> version.withPartitions(projectPartitions(version)))
            .toList();
    return new TableRouting(table.name(), table.activeVersions(), versions, table.fields());
  }

  private static ReplicaLists projectPartitions(VersionRouting version) {
    if (!version.isPublished() || version.phase() == VersionPhase.RETAINED) {
      return ReplicaLists.EMPTY;
    }
    // Readiness is a hint. A client reads a downloading version only after a long outage of the
    // coordinators, through which the servers have continued to download.
    return version.phase() == VersionPhase.DOWNLOADING
        ? version.partitions().withAllReady()
        : version.partitions();
  }
}
