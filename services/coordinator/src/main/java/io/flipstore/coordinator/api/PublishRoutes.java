package io.flipstore.coordinator.api;

import io.flipstore.control.CoordinatorApi;
import io.flipstore.control.admin.IdempotencyKey;
import io.flipstore.control.admin.PublishRequest;
import io.flipstore.control.admin.RollbackRequest;
import io.flipstore.control.status.PublishResult;
import io.flipstore.service.auth.Right;
import io.flipstore.service.http.Exchange;
import java.util.LinkedHashSet;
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
    router.addRoute("POST", CoordinatorApi.PUBLISH_PATH, this::publishBuild);
    router.addRoute("POST", CoordinatorApi.ROLLBACK_PATH, this::rollBackTable);
    router.addRoute(
        "POST",
        CoordinatorApi.DRY_RUN_PATH,
        exchange -> {
          PublishRequest request = exchange.readJson(PublishRequest.class);
          exchange.requireRight(Right.PUBLISH, request.table());
          return leader.requireTerm().publishes().planPublish(request);
        });
    router.addRoute(
        "POST",
        CoordinatorApi.FIND_PUBLISH_PATH,
        exchange -> {
          IdempotencyKey key = exchange.readJson(IdempotencyKey.class);
          exchange.requireRight(Right.PUBLISH, key.table());
          return leader.requireTerm().publishes().findPublish(key.table(), key.idempotencyKey());
        });
  }

  private PublishResult publishBuild(Exchange exchange) throws Exception {
    PublishRequest request = exchange.readJson(PublishRequest.class);
    return audit.applyChange(
        exchange,
        Change.createForTable("publish", request.table(), request, Right.PUBLISH),
        () -> leader.requireTerm().publishes().publishBuild(request),
        this::shouldAudit);
  }

  private PublishResult rollBackTable(Exchange exchange) throws Exception {
    RollbackRequest request = exchange.readJson(RollbackRequest.class);
    return audit.applyChange(
        exchange,
        Change.createForTable("rollback", request.table(), request, Right.PUBLISH),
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
