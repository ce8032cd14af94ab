package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.status.ClusterStatus;
import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.protocol.Limits;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The read-only routes. Every coordinator answers them, a follower by asking the leader. */
final class StatusRoutes {
  private final LeaderAccess leader;
  private final RoleSource roles;
  private final CoordinatorClient peers;

  StatusRoutes(LeaderAccess leader, RoleSource roles, CoordinatorClient peers) {
    this.leader = leader;
    this.roles = roles;
    this.peers = peers;
  }

  void addTo(ApiRouter router) {
    router.addRoute("GET", CoordinatorApi.STATUS_PATH, this::getClusterStatus);
    router.addRoute("GET", CoordinatorApi.COORDINATOR_PATH, _ -> roles.getStatus());
    router.addRoute("GET", CoordinatorApi.COORDINATORS_PATH, _ -> peers.getCoordinators());
    router.addRoute("GET", CoordinatorApi.TABLES_PATH + "{table}", this::getTableStatus);
    router.addRoute(
        "GET", CoordinatorApi.TABLES_PATH + "{table}/versions/{version}", this::getVersionStatus);
    router.addRoute("GET", CoordinatorApi.DATASETS_PATH + "{name}", this::getDataset);
    router.addRoute("GET", CoordinatorApi.SERVERS_PATH + "{id}", this::getServerStatus);
  }

  private ClusterStatus getClusterStatus(Exchange exchange) throws IOException {
    Principal principal = exchange.authenticate();
    ClusterStatus status =
        queryTerm(
            exchange,
            CoordinatorApi.STATUS_PATH,
            ClusterStatus.class,
            term ->
                term.loop()
                    .callReconciler(Reconciler::getStatus)
                    .addWaitingPublishes(term.publishes().getUncheckedPublishes())
                    .withCleanupProblem(term.cleaner().findProblem().orElse(null)));
    return StatusVisibility.filterStatus(status, StatusVisibility.getVisibleTables(principal));
  }

  private TableStatus getTableStatus(Exchange exchange) throws IOException {
    String table = getVisibleTable(exchange);
    return queryLeader(
        exchange,
        CoordinatorApi.TABLES_PATH + table,
        TableStatus.class,
        reconciler -> reconciler.getTableStatus(table));
  }

  private VersionStatus getVersionStatus(Exchange exchange) throws IOException {
    String table = getVisibleTable(exchange);
    long version = Long.parseLong(exchange.getPathParameter("version"));
    return queryLeader(
        exchange,
        CoordinatorApi.TABLES_PATH + table + "/versions/" + version,
        VersionStatus.class,
        reconciler -> reconciler.getVersionStatus(table, version));
  }

  /** Lists every table to a caller who may see one, so that no command skips tables unnoticed. */
  private DatasetDefinition getDataset(Exchange exchange) throws IOException {
    String name = Limits.checkName("dataset name", exchange.getPathParameter("name"));
    DatasetDefinition dataset =
        queryLeader(
            exchange,
            CoordinatorApi.DATASETS_PATH + name,
            DatasetDefinition.class,
            reconciler -> {
              List<String> tables =
                  reconciler.getState().tables().stream()
                      .filter(table -> name.equals(table.dataset()))
                      .map(TableRecord::name)
                      .toList();
              if (tables.isEmpty()) {
                throw createUnknownDatasetError(name);
              }
              return new DatasetDefinition(name, tables);
            });
    if (dataset.tables().stream()
        .noneMatch(StatusVisibility.getVisibleTables(exchange.authenticate()))) {
      throw createUnknownDatasetError(name);
    }
    return dataset;
  }

  private static AdminException createUnknownDatasetError(String name) {
    return new AdminException(AdminException.Code.NOT_FOUND, "Unknown dataset '" + name + "'");
  }

  private ServerStatus getServerStatus(Exchange exchange) throws IOException {
    requireAnyRight(exchange, Principal.ALL_TABLES);
    String id = Limits.checkName("server id", exchange.getPathParameter("id"));
    return queryLeader(
        exchange,
        CoordinatorApi.SERVERS_PATH + id,
        ServerStatus.class,
        reconciler -> reconciler.getServerStatus(id));
  }

  private <T> T queryLeader(
      Exchange exchange, String path, Class<T> type, Function<Reconciler, T> query)
      throws IOException {
    return queryTerm(exchange, path, type, term -> term.loop().callReconciler(query));
  }

  private <T> T queryTerm(
      Exchange exchange, String path, Class<T> type, Function<LeaderTerm, T> query)
      throws IOException {
    Optional<byte[]> relayed = leader.relayRequest(exchange, path, null);
    return relayed.isPresent()
        ? Json.parse(relayed.get(), type)
        : query.apply(leader.requireTerm());
  }

  private static String getVisibleTable(Exchange exchange) {
    String table = Limits.checkTableName(exchange.getPathParameter("table"));
    requireAnyRight(exchange, table);
    return table;
  }

  private static void requireAnyRight(Exchange exchange, String table) {
    if (!StatusVisibility.getVisibleTables(exchange.authenticate()).test(table)) {
      exchange.requireRight(Right.READ, table);
    }
  }
}
