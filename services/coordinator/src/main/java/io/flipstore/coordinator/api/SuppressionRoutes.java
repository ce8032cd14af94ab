package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.SuppressionRequest;
import io.flipstore.adminapi.status.SuppressionStatus;
import io.flipstore.coordinator.bucket.SuppressionService;
import io.flipstore.protocol.Limits;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.Exchange;
import java.util.Map;

/** The routes that change a table's suppression list, and report how far a change has come. */
final class SuppressionRoutes {
  private static final String TABLE_PATH = CoordinatorApi.TABLES_PATH + "{table}/";

  private final LeaderAccess leader;
  private final AuditLog audit;

  SuppressionRoutes(LeaderAccess leader, AuditLog audit) {
    this.leader = leader;
    this.audit = audit;
  }

  void addTo(ApiRouter router) {
    router.addRoute("POST", TABLE_PATH + "suppress", exchange -> changeList(exchange, false));
    router.addRoute("POST", TABLE_PATH + "unsuppress", exchange -> changeList(exchange, true));
    router.addRoute(
        "GET",
        TABLE_PATH + "suppression/{sequence}",
        exchange -> {
          String table = Limits.checkTableName(exchange.getPathParameter("table"));
          exchange.requireRight(Right.ADMIN, table);
          return getStatus(table, Long.parseLong(exchange.getPathParameter("sequence")));
        });
  }

  private SuppressionStatus changeList(Exchange exchange, boolean isRemoval) throws Exception {
    String table = Limits.checkTableName(exchange.getPathParameter("table"));
    String action = isRemoval ? "unsuppress" : "suppress";
    audit.requireRight(exchange, Change.createForTable(action, table, Map.of(), Right.ADMIN));
    SuppressionRequest request =
        exchange.readJson(SuppressionRequest.class, SuppressionRequest.MAX_BODY_BYTES);
    Object audited =
        request.upload() != null
            ? request.upload()
            : Map.of("key_count", request.decodeKeys().size());
    SuppressionService.Outcome outcome =
        audit.applyChange(
            exchange,
            Change.createForTable(action, table, audited, Right.ADMIN),
            () -> leader.requireTerm().suppressions().changeList(table, request, isRemoval),
            _ -> true);
    leader.requireTerm().traffic().eraseKeys(table);
    // The list of servers has the feature level.
    leader
        .requireTerm()
        .recorder()
        .confirmServers("Table '%s' has the new list".formatted(table) + LeaderAccess.NOT_RECORDED);
    leader
        .requireTerm()
        .recorder()
        .confirmSequence(
            table,
            outcome.list().sequence(),
            "Table '%s' has the new list".formatted(table) + LeaderAccess.NOT_RECORDED);
    return getStatus(table, outcome.list().sequence());
  }

  private SuppressionStatus getStatus(String table, long sequence) {
    SuppressionStatus status =
        leader
            .requireTerm()
            .loop()
            .callReconciler(reconciler -> reconciler.getSuppressionStatus(table, sequence));
    if (sequence <= 0 || status.waitReason() != null) {
      return status;
    }
    // Servers have reported the keys for as long as they served a version without the list.
    leader.requireTerm().traffic().eraseKeys(table);
    try {
      // A restore from an older snapshot could serve a version without the list again.
      leader
          .requireTerm()
          .recorder()
          .confirmSequence(
              table,
              sequence,
              "the servers have the list, but the bucket has not recorded that yet");
      return status;
    } catch (AdminException e) {
      return status.withWaitReason(String.valueOf(e.getMessage()));
    }
  }
}
