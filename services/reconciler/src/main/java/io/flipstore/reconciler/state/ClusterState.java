package io.flipstore.reconciler.state;

import io.flipstore.adminapi.status.ClusterEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state. Immutable. From one snapshot to the next, {@code servers}, {@code events} and
 * each element of {@code tables} and {@code placements} is the same object unless it changed.
 *
 * <p>It holds no monotonic time, which would mean nothing to the next leader.
 *
 * @param ticketKeys the leader loop adds them to the reconciler's state. Null in a new or restored
 *     cluster, and after a leader of release 0.4.0
 */
public record ClusterState(
    List<ServerRecord> servers,
    List<TableRecord> tables,
    List<PlacementRecord> placements,
    List<ClusterEvent> events,
    ControlRecord control,
    @Nullable TicketKeyRing ticketKeys) {
  public static final ClusterState EMPTY = new ClusterState(List.of(), List.of(), List.of());

  /** Creates a state without ticket keys. */
  public ClusterState(
      List<ServerRecord> servers,
      List<TableRecord> tables,
      List<PlacementRecord> placements,
      List<ClusterEvent> events,
      ControlRecord control) {
    this(servers, tables, placements, events, control, null);
  }

  /** Creates a state without events. */
  public ClusterState(
      List<ServerRecord> servers, List<TableRecord> tables, List<PlacementRecord> placements) {
    this(servers, tables, placements, List.of(), ControlRecord.EMPTY);
  }

  public int getFeatureLevel() {
    return control.featureLevel().level();
  }

  public ClusterState withTicketKeys(@Nullable TicketKeyRing keys) {
    return new ClusterState(servers, tables, placements, events, control, keys);
  }

  /**
   * Returns the tables of the dataset that has, or whose table has, {@code name}; else only {@code
   * name}.
   */
  public List<String> getDatasetTables(String name) {
    return tables.stream()
        .filter(table -> name.equals(table.name()) || name.equals(table.dataset()))
        .findFirst()
        .map(TableRecord::dataset)
        .map(dataset ->
            tables.stream()
                .filter(table -> dataset.equals(table.dataset()))
                .map(TableRecord::name)
                .toList())
        .orElse(List.of(name));
  }
}
