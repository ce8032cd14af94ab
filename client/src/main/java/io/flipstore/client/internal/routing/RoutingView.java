package io.flipstore.client.internal.routing;

import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routing that one event loop uses, with a cached view of each table. */
public final class RoutingView {
  private final ConnectionPool pool;
  private final RoutingState state;
  private final Map<String, TableView> tables = new HashMap<>();
  private Routing routing = Routing.EMPTY;

  public RoutingView(ConnectionPool pool, RoutingState state) {
    this.state = state;
    this.pool = pool;
  }

  public long getRevision() {
    return routing.revision();
  }

  /**
   * Adopts the client's newest routing, which any of its event loops may have received, and returns
   * whether it has changed.
   */
  public boolean tryRefresh(long nowNanos) {
    if (isCurrent()) {
      return false;
    }
    Routing newest = state.routingLog.getRouting();
    if (!newest.servers().equals(routing.servers())
        || !newest.transferGroups().equals(routing.transferGroups())) {
      pool.applyRouting(newest, nowNanos);
    }
    routing = newest;
    tables
        .values()
        .removeIf(table -> !table.routing.equals(newest.tables().get(table.routing.name())));
    return true;
  }

  /** Returns whether {@link #tryRefresh} would change nothing. */
  @SuppressWarnings("ReferenceEquality") // A change of the token's rights keeps the revision.
  public boolean isCurrent() {
    return state.routingLog.getRouting() == routing;
  }

  /** Returns whether the routing would have the table {@code name} if it existed. */
  public boolean isReadable(String name) {
    return routing.getReadableTables().test(name);
  }

  public @Nullable TableView findTable(String name) {
    TableView table = tables.get(name);
    if (table == null) {
      TableRouting tableRouting =
          name.equals(WarmUp.TABLE)
              ? WarmUp.createTableRouting(routing, pool)
              : routing.tables().get(name);
      if (tableRouting != null && tableRouting.hasPublishedVersion()) {
        table =
            new TableView(
                tableRouting, state.resolveVersionRule(tableRouting), pool.settings.zone());
        tables.put(name, table);
      }
    }
    return table;
  }
}
