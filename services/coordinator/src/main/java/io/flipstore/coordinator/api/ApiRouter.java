package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.bucket.BucketAccess;
import io.flipstore.coordinator.gate.StartGate;
import io.flipstore.coordinator.latency.HistoryReplica;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import java.util.Optional;

/** Adds the coordinator API to an HTTP service. Every route needs a valid token. */
public final class ApiRouter {
  private final HttpService http;
  private final LeaderAccess leader;

  private ApiRouter(HttpService http, LeaderAccess leader) {
    this.http = http;
    this.leader = leader;
  }

  public static void addRoutes(
      HttpService http,
      NodeContext context,
      RoleSource roles,
      StartGate gate,
      BucketAccess bucketAccess,
      HistoryReplica history) {

    LeaderAccess leader = new LeaderAccess(roles, new ServiceClient(context.getConfiguration()));
    ApiRouter router = new ApiRouter(http, leader);
    AuditLog audit =
        new AuditLog(context.getDataDirectory(), () -> roles.findOtherLeader().isPresent());
    new HeartbeatRoute(leader).addTo(router);
    new TopRoute(leader).addTo(router);
    new LatencyRoutes(roles, history).addTo(router);
    new StatusRoutes(leader, roles, CoordinatorClient.create(context.getConfiguration()))
        .addTo(router);
    new PublishRoutes(leader, audit).addTo(router);
    new AdminRoutes(leader, audit).addTo(router);
    new SuppressionRoutes(leader, audit).addTo(router);
    new MemberRoutes(roles, gate, bucketAccess, audit).addTo(router);
  }

  /** Adds a route. A handler that returns an empty {@link Optional} answers with status 204. */
  void addRoute(String method, String path, HttpService.JsonHandler handler) {
    addRawRoute(
        method,
        path,
        exchange -> {
          Object result = leader.callWithTicket(exchange, handler);
          Object body = result instanceof Optional<?> optional ? optional.orElse(null) : result;
          if (body != null) {
            exchange.sendJson(200, body);
          }
        });
  }

  /** Adds a POST route with and without the suffix that commands of release 0.4.0 may append. */
  void addConditionalRoute(String path, HttpService.JsonHandler handler) {
    addRoute("POST", path, handler);
    addRoute("POST", path + "/conditional", handler);
  }

  /** Adds a route whose handler sends its own response. */
  void addRawRoute(String method, String path, HttpService.Handler handler) {
    http.addRoute(
        method,
        path,
        exchange -> {
          try {
            exchange.authenticate();
            checkApiVersion(exchange);
            handler.handle(exchange);
          } catch (AdminException e) {
            throw leader.markLeaderError(e.toHttpException());
          } catch (HttpException e) {
            throw leader.markLeaderError(e);
          }
        });
  }

  private static void checkApiVersion(Exchange exchange) {
    String expected = Integer.toString(CoordinatorApi.VERSION);
    String actual = exchange.findQueryParameter(CoordinatorApi.VERSION_PARAMETER).orElse(expected);
    if (!actual.equals(expected)) {
      throw new AdminException(
          AdminException.Code.API_VERSION_MISMATCH,
          "The caller uses coordinator API version %s, but this coordinator has version %s. Upgrade the older one"
              .formatted(actual, expected));
    }
  }
}
