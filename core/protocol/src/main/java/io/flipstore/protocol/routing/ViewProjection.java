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
    // Readiness is only a hint. Without it, an inherited placement equals that of the live version.
    return version.phase() == VersionPhase.DOWNLOADING && !version.isAnnounced()
        ? version.partitions().withAllReady()
        : version.partitions();
  }
}
