package io.flipstore.coordinator.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.Feature;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DrainRequest;
import io.flipstore.adminapi.admin.DropResult;
import io.flipstore.adminapi.admin.PurgeRequest;
import io.flipstore.adminapi.admin.PurgeResult;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.coordinator.leader.CurrentRequest;
import io.flipstore.coordinator.leader.TablePolicies;
import io.flipstore.protocol.Limits;
import io.flipstore.reconciler.Reconciler;
import io.flipstore.runtime.Json;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The routes that need the admin right for a table or for the cluster. */
final class AdminRoutes {
  /** Below the request timeout of {@code CoordinatorClient}, which repeats the request. */
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofMillis(1200);

  private final LeaderAccess leader;
  private final AuditLog audit;

  AdminRoutes(LeaderAccess leader, AuditLog audit) {
    this.leader = leader;
    this.audit = audit;
  }

  void addTo(ApiRouter router) {
    router.addRoute("POST", getTableRoute("freeze"), exchange -> setFrozen(exchange, true));
    router.addRoute("POST", getTableRoute("unfreeze"), exchange -> setFrozen(exchange, false));
    router.addRoute("POST", CoordinatorApi.CREATE_DATASET_PATH, this::createDataset);
    router.addRoute("POST", getTableRoute("drop"), this::dropTable);
    router.addRoute(
        "GET",
        getTableRoute("drop"),
        exchange -> {
          String table = Limits.checkTableName(exchange.getPathParameter("table"));
          exchange.requireRight(Right.ADMIN, table);
          return getDropResult(table);
        });
    addServerCommand(router, "drain", Reconciler::drainServer);
    router.addRoute("POST", CoordinatorApi.DRAIN_PATH, this::drainServers);
    addServerCommand(router, "undrain", Reconciler::undrainServer);
    addServerCommand(router, "decommission", Reconciler::decommissionServer);
    addServerCommand(router, "disk-erased", Reconciler::markDiskErased);
    addServerCommand(router, "previous-disks-erased", Reconciler::markPreviousDisksErased);
    router.addRoute("POST", CoordinatorApi.ZONES_PATH + "{zone}/remove", this::removeZone);
    router.addRoute("POST", CoordinatorApi.FINALIZE_UPGRADE_PATH, this::finalizeUpgrade);
    router.addRoute("POST", getTableRoute("policy"), this::updatePolicy);
    router.addRoute("POST", getTableRoute("purge"), this::purgeTable);
    router.addRoute("POST", getTableRoute("purge-bucket"), this::purgeBucket);
  }

  private Object setFrozen(Exchange exchange, boolean isFrozen) throws Exception {
    Change change = createTableChange(exchange, isFrozen ? "freeze" : "unfreeze", Map.of());
    Object result =
        runCommand(exchange, change, (reconciler, table) -> reconciler.setFrozen(table, isFrozen));
    leader.confirmTable(change.target(), isFrozen ? "is frozen" : "is no longer frozen");
    return result;
  }

  private DatasetStatus createDataset(Exchange exchange) throws Exception {
    DatasetDefinition definition = exchange.readJson(DatasetDefinition.class);
    LeaderTerm term = leader.requireTerm();
    Supplier<Long> memberCount =
        () ->
            term.loop().getCommittedState().tables().stream()
                .filter(table -> definition.name().equals(table.dataset()))
                .count();
    long initialMemberCount = memberCount.get();
    List<String> rightScopes = new ArrayList<>(definition.tables());
    if (initialMemberCount == 0) {
      rightScopes.add(definition.name()); // No table can have the name afterward.
    }
    DatasetStatus status =
        audit.applyChange(
            exchange,
            new Change("dataset-create", definition.name(), definition, Right.ADMIN, rightScopes),
            () -> term.loop().callReconciler(reconciler -> reconciler.createDataset(definition)),
            _ -> memberCount.get() != initialMemberCount);
    if (status.waitReason() == null) {
      for (String table : definition.tables()) {
        term.recorder()
            .confirmTable(
                table,
                "Dataset '%s' exists, but is not final until the bucket records it. Repeat the command"
                    .formatted(definition.name()));
      }
    }
    return status;
  }

  private void addServerCommand(
      ApiRouter router, String action, BiConsumer<Reconciler, String> command) {
    router.addRoute(
        "POST",
        CoordinatorApi.SERVERS_PATH + "{id}/" + action,
        exchange -> {
          String id = Limits.checkName("server id", exchange.getPathParameter("id"));
          return runServerCommand(exchange, Change.createForNode(action, id, Map.of()), command);
        });
  }

  private Object drainServers(Exchange exchange) throws Exception {
    audit.requireRight(exchange, Change.createForNode("drain", "", Map.of()));
    List<String> ids = exchange.readJson(DrainRequest.class).serverIds();
    return runServerCommand(
        exchange,
        Change.createForNode("drain", String.join(",", ids), Map.of()),
        (reconciler, _) -> reconciler.drainServers(ids));
  }

  private Object removeZone(Exchange exchange) throws Exception {
    String zone = Limits.checkName("zone", exchange.getPathParameter("zone"));
    Object result =
        runCommand(
            exchange, Change.createForNode("zone-remove", zone, Map.of()), Reconciler::removeZone);
    leader
        .requireTerm()
        .recorder()
        .confirmServers(
            "The removal of zone '%s' has started".formatted(zone) + LeaderAccess.NOT_RECORDED);
    return result;
  }

  private Object finalizeUpgrade(Exchange exchange) throws Exception {
    Object result =
        runCommand(
            exchange,
            Change.createForNode("finalize-upgrade", "cluster", Map.of()),
            (reconciler, _) -> reconciler.enableFeature(Feature.FILE_FORMAT_2));
    leader
        .requireTerm()
        .recorder()
        .confirmServers("The feature level is raised" + LeaderAccess.NOT_RECORDED);
    return result;
  }

  private Object runServerCommand(
      Exchange exchange, Change change, BiConsumer<Reconciler, String> command) throws Exception {
    Object result = runCommand(exchange, change, command);
    leader
        .requireTerm()
        .recorder()
        .confirmServers(
            "Command %s has taken effect for server '%s'"
                    .formatted(change.action(), change.target())
                + LeaderAccess.NOT_RECORDED);
    return result;
  }

  private Object runCommand(
      Exchange exchange, Change change, BiConsumer<Reconciler, String> command) throws Exception {
    return callReconciler(
        exchange,
        change,
        reconciler -> {
          command.accept(reconciler, change.target());
          return Map.of();
        },
        _ -> Map.of());
  }

  private DropResult dropTable(Exchange exchange) throws Exception {
    Change change = createTableChange(exchange, "drop", Map.of());
    runCommand(exchange, change, Reconciler::dropTable);
    leader.requireTerm().traffic().eraseKeys(change.target());
    leader
        .requireTerm()
        .recorder()
        .confirmTable(
            change.target(),
            "Table '%s' is no longer served, but the drop is not final until the bucket records it. Repeat the drop"
                .formatted(change.target()));
    long startNanos = System.nanoTime();
    DropResult result;
    // Each call blocks for one cycle of the leader's loop.
    do {
      result = getDropResult(change.target());
    } while (!result.pendingServerIds().isEmpty()
        && System.nanoTime() - startNanos < PROPAGATION_TIMEOUT.toNanos());
    return result;
  }

  private DropResult getDropResult(String table) {
    return new DropResult(
        leader
            .requireTerm()
            .loop()
            .callReconciler(reconciler -> reconciler.getDropPendingServerIds(table)));
  }

  private TablePolicy updatePolicy(Exchange exchange) throws Exception {
    audit.requireRight(exchange, createTableChange(exchange, "policy", Map.of()));
    ObjectNode changes = exchange.readJson(ObjectNode.class);
    Change change = createTableChange(exchange, "policy", changes);
    mergePolicy(TablePolicy.DEFAULTS, changes); // Keeps invalid input out of the audit log.
    TablePolicy result =
        callReconciler(
            exchange,
            change,
            reconciler -> {
              TablePolicy current = TablePolicies.getPolicy(reconciler.getState(), change.target());
              TablePolicy policy = mergePolicy(current, changes);
              reconciler.setPolicy(change.target(), policy);
              return policy;
            },
            reconciler -> TablePolicies.getPolicy(reconciler.getState(), change.target()));
    leader.confirmTable(change.target(), "has the new policy");
    return result;
  }

  private PurgeResult purgeTable(Exchange exchange) throws Exception {
    audit.requireRight(exchange, createTableChange(exchange, "purge", Map.of()));
    PurgeRequest request =
        exchange.readOptionalJson(PurgeRequest.class).orElse(new PurgeRequest(false));
    Change change = createTableChange(exchange, "purge", request);
    PurgeResult result =
        callReconciler(
            exchange,
            change,
            reconciler -> {
              if (request.checksDataset() && !request.isForced()) {
                reconciler.checkDatasetPurge(change.target());
              }
              return new PurgeResult(reconciler.purgeTable(change.target(), request.isForced()));
            },
            _ -> new PurgeResult(List.of()));
    leader.requireTerm().purger().restartPurge(change.target());
    leader.requireTerm().traffic().eraseKeys(change.target());
    leader.confirmTable(change.target(), "has barred its old builds");
    return result;
  }

  private PurgeResult purgeBucket(Exchange exchange) throws Exception {
    Change change = createTableChange(exchange, "purge-bucket", Map.of());
    return audit.applyChange(
        exchange,
        change,
        () -> leader.requireTerm().purger().purgeBucket(change.target()),
        PurgeResult::isBucketPurged);
  }

  /** {@code repetition} answers a further copy of a request that has taken effect. */
  private <T> T callReconciler(
      Exchange exchange,
      Change change,
      Function<Reconciler, T> command,
      Function<Reconciler, T> repetition)
      throws Exception {
    return audit.applyChange(
        exchange,
        change,
        () ->
            leader
                .requireTerm()
                .loop()
                .callReconciler(
                    CurrentRequest.applyOnce(change.findTable(), command, _ -> true, repetition)),
        _ -> true);
  }

  private static TablePolicy mergePolicy(TablePolicy policy, ObjectNode changes) {
    ObjectNode merged = Json.MAPPER.valueToTree(policy);
    merged.setAll(changes);
    try {
      return Json.MAPPER
          .reader(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .treeToValue(merged, TablePolicy.class);
    } catch (JsonProcessingException e) {
      String reason = e.getCause() == null ? e.getOriginalMessage() : e.getCause().getMessage();
      throw new AdminException(AdminException.Code.INVALID_REQUEST, "Invalid policy: " + reason);
    }
  }

  private static Change createTableChange(Exchange exchange, String action, Object request) {
    String table = Limits.checkTableName(exchange.getPathParameter("table"));
    return Change.createForTable(action, table, request, Right.ADMIN);
  }

  private static String getTableRoute(String action) {
    return CoordinatorApi.TABLES_PATH + "{table}/" + action;
  }
}
