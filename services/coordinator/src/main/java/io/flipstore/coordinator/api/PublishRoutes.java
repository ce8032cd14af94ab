package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.admin.RollbackRequest;
import io.flipstore.adminapi.admin.StageRequest;
import io.flipstore.adminapi.admin.UnstageRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.coordinator.leader.CurrentRequest;
import io.flipstore.protocol.Limits;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/** The routes that need the publish right for a table. */
final class PublishRoutes {
  private static final int MAX_REMEMBERED_RESERVATIONS = 1024;

  private final LeaderAccess leader;
  private final AuditLog audit;
  private final SequencedSet<String> auditedReservations = new LinkedHashSet<>();

  PublishRoutes(LeaderAccess leader, AuditLog audit) {
    this.leader = leader;
    this.audit = audit;
  }

  void addTo(ApiRouter router) {
    router.addConditionalRoute(CoordinatorApi.PUBLISH_PATH, this::publishBuild);
    router.addRoute("POST", CoordinatorApi.ROLLBACK_PATH, this::rollBackTable);
    router.addConditionalRoute(CoordinatorApi.PUBLISH_DATASET_PATH, this::publishDataset);
    router.addConditionalRoute(CoordinatorApi.STAGE_PATH, this::stageBuild);
    router.addConditionalRoute(CoordinatorApi.TABLES_PATH + "{table}/unstage", this::unstageBuild);
    router.addConditionalRoute(
        CoordinatorApi.DRY_RUN_PATH,
        exchange ->
            planPublish(exchange, exchange.readJson(PublishRequest.class).toDatasetRequest()));
    router.addRoute(
        "POST",
        CoordinatorApi.DATASET_DRY_RUN_PATH,
        exchange -> planPublish(exchange, exchange.readJson(DatasetPublishRequest.class)));
    router.addRoute(
        "POST",
        CoordinatorApi.FIND_PUBLISH_PATH,
        exchange -> {
          IdempotencyKey key = exchange.readJson(IdempotencyKey.class);
          exchange.requireRight(Right.PUBLISH, key.table());
          return leader.requireTerm().publishes().findPublish(key.table(), key.idempotencyKey());
        });
  }

  private Optional<PublishResult> planPublish(Exchange exchange, DatasetPublishRequest request) {
    request.builds().keySet().forEach(table -> exchange.requireRight(Right.PUBLISH, table));
    return leader.requireTerm().publishes().planPublish(request);
  }

  private PublishResult publishBuild(Exchange exchange) throws Exception {
    PublishRequest request = exchange.readJson(PublishRequest.class);
    Change change = Change.createForTable("publish", request.table(), request, Right.PUBLISH);
    if (request.hasBuildFailed()) {
      return audit.applyChange(
          exchange,
          change,
          () -> leader.requireTerm().publishes().rejectFailedBuild(request.toDatasetRequest()),
          this::shouldAudit);
    }
    return publishBuilds(exchange, change, request.toDatasetRequest());
  }

  private PublishResult publishDataset(Exchange exchange) throws Exception {
    DatasetPublishRequest request = exchange.readJson(DatasetPublishRequest.class);
    return publishBuilds(
        exchange,
        new Change(
            "publish",
            request.dataset(),
            request,
            Right.PUBLISH,
            List.copyOf(request.builds().keySet())),
        request);
  }

  private PublishResult publishBuilds(
      Exchange exchange, Change change, DatasetPublishRequest request) throws Exception {
    PublishResult result =
        audit.applyChange(
            exchange,
            change,
            () -> leader.requireTerm().publishes().publishBuilds(request),
            this::shouldAudit);
    if (result.state() == PublishResult.State.PUBLISHED) {
      // No publish record has the key of a publish that found its build in an existing version.
      for (TableRecord table : leader.requireTerm().loop().getCommittedState().tables()) {
        if (request.builds().containsKey(table.name())) {
          table.versions().stream()
              .filter(version -> version.aliasKeys().contains(request.idempotencyKey()))
              .forEach(version -> confirmAliasKey(table, version, request.idempotencyKey()));
        }
      }
    }
    return result;
  }

  /** Counts the confirmation as an applied request, so that a retry needs no bucket. */
  private void confirmAliasKey(TableRecord table, VersionRecord version, String key) {
    String confirmationId =
        "alias-%d-%d".formatted(version.publication().version(), version.aliasKeys().indexOf(key));
    if (!table.appliedRequestIds().contains(confirmationId)) {
      leader.confirmTable(table.name(), "has taken the idempotency key");
      leader
          .requireTerm()
          .loop()
          .runCommand(reconciler -> reconciler.markApplied(table.name(), confirmationId));
    }
  }

  private PublishResult stageBuild(Exchange exchange) throws Exception {
    StageRequest request = exchange.readJson(StageRequest.class);
    PublishResult result =
        audit.applyChange(
            exchange,
            Change.createForTable("stage", request.table(), request, Right.PUBLISH),
            () -> leader.requireTerm().publishes().stageBuild(request),
            this::shouldAudit);
    if (result.state() == PublishResult.State.STAGED) {
      leader.confirmTable(request.table(), "has staged the build");
    }
    return result;
  }

  private Object unstageBuild(Exchange exchange) throws Exception {
    String table = Limits.checkTableName(exchange.getPathParameter("table"));
    audit.requireRight(exchange, Change.createForTable("unstage", table, Map.of(), Right.PUBLISH));
    UnstageRequest request =
        exchange.readOptionalJson(UnstageRequest.class).orElse(new UnstageRequest(null));
    Object result =
        audit.applyChange(
            exchange,
            Change.createForTable("unstage", table, request, Right.PUBLISH),
            () ->
                leader
                    .requireTerm()
                    .loop()
                    .callReconciler(
                        CurrentRequest.applyOnce(
                            table,
                            reconciler -> {
                              reconciler.unstageBuild(table, request.buildId());
                              return Map.of();
                            },
                            _ -> true,
                            _ -> Map.of())),
            _ -> true);
    leader.confirmTable(table, "no longer has that build staged");
    return result;
  }

  private PublishResult rollBackTable(Exchange exchange) throws Exception {
    RollbackRequest request = exchange.readJson(RollbackRequest.class);
    List<String> tables =
        leader.requireTerm().loop().getCommittedState().getDatasetTables(request.table());
    return audit.applyChange(
        exchange,
        new Change("rollback", request.table(), request, Right.PUBLISH, tables),
        () -> leader.requireTerm().publishes().rollBackTable(request),
        this::shouldAudit);
  }

  /** A reservation is logged, once, because it goes live even if the caller never asks again. */
  private synchronized boolean shouldAudit(PublishResult result) {
    if (result.state() != PublishResult.State.RESERVED) {
      return result.state() != PublishResult.State.WAITING;
    }
    if (auditedReservations.size() > MAX_REMEMBERED_RESERVATIONS) {
      auditedReservations.removeFirst();
    }
    return auditedReservations.add(result.table() + "/" + result.version());
  }
}
