package io.flipstore.coordinator.api;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.coordinator.leader.CurrentRequest;
import io.flipstore.reconciler.RequestTickets;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.http.Exchange;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a route the local term, or relays its request to the leader. Thread-safe. */
final class LeaderAccess {
  static final String NOT_RECORDED =
      ", but a restore would lose that until the bucket records it. Repeat the command";

  private static final Duration RELAY_TIMEOUT = Duration.ofMillis(1500);
  private static final int MAX_REQUEST_ID_LENGTH = 64;
  private static final String RELAYED_PARAMETER = "relayed";

  @FunctionalInterface
  private interface RelaySender {
    byte[] sendRequest(String address, String target) throws IOException;
  }

  private final RoleSource roles;
  private final ServiceClient client;

  LeaderAccess(RoleSource roles, ServiceClient client) {
    this.roles = roles;
    this.client = client;
  }

  /** Returns the local term, or fails with an error that names the leader. */
  LeaderTerm requireTerm() {
    return roles.findTerm().orElseThrow(this::createNotLeaderError);
  }

  /** Lets the caller tell a leader that cannot complete a request from a missing leader. */
  HttpException markLeaderError(HttpException error) {
    return AdminException.fromHttpException(error).getCode() == AdminException.Code.UNAVAILABLE
            && roles.findTerm().isPresent()
        ? new HttpException(
            error.getStatus(),
            error.getCode(),
            String.valueOf(error.getMessage()),
            Map.of(CoordinatorApi.IS_LEADER_DETAIL, "true"))
        : error;
  }

  /** Returns once the bucket records the state of {@code table}. An error names {@code effect}. */
  void confirmTable(String table, String effect) {
    requireTerm()
        .recorder()
        .confirmTable(table, "Table '%s' %s".formatted(table, effect) + NOT_RECORDED);
  }

  /**
   * Returns the leader's response body, or empty if this coordinator must answer by itself.
   *
   * <p>A relayed request carries this process's node token, so only reads and heartbeats, which
   * that token allows, can be relayed. The route has already checked the caller's rights.
   */
  Optional<byte[]> relayRequest(Exchange exchange, String path, @Nullable Object body) {
    String method = body == null ? "GET" : "POST";
    return sendToLeader(
        exchange,
        path,
        (address, target) -> client.sendRequest(method, address, target, body, RELAY_TIMEOUT));
  }

  /** Like {@link #relayRequest}, for a GET that carries the caller's own token. */
  Optional<byte[]> relayAsCaller(Exchange exchange, String path) {
    Map<String, String> headers =
        Map.of("Authorization", exchange.findHeader("Authorization").orElse(""));
    return sendToLeader(
        exchange,
        path,
        (address, target) -> {
          try (InputStream body = client.openStream(address, target, headers, RELAY_TIMEOUT)) {
            return body.readAllBytes();
          }
        });
  }

  private Optional<byte[]> sendToLeader(Exchange exchange, String path, RelaySender sender) {
    Optional<CoordinatorAddress> leader = roles.findOtherLeader();
    if (leader.isEmpty() || exchange.findQueryParameter(RELAYED_PARAMETER).isPresent()) {
      return Optional.empty();
    }
    String target = CoordinatorApi.addVersion(path) + "&" + RELAYED_PARAMETER;
    try {
      return Optional.of(sender.sendRequest(leader.get().address(), target));
    } catch (IOException e) {
      throw new AdminException(
          AdminException.Code.UNAVAILABLE,
          "leader " + leader.get().id() + " did not answer it: " + Errors.describe(e));
    }
  }

  /**
   * Runs {@code handler}, except that a request with an id and no ticket only receives a ticket.
   */
  Object callWithTicket(Exchange exchange, HttpService.JsonHandler handler) throws Exception {
    String requestId =
        exchange.findQueryParameter(CoordinatorApi.REQUEST_ID_PARAMETER).orElse(null);
    if (requestId == null) {
      return handler.handle(exchange);
    }
    if (requestId.isEmpty() || requestId.length() > MAX_REQUEST_ID_LENGTH) {
      throw HttpException.createBadRequest(
          "request_id must have 1 to %d characters, but has %d"
              .formatted(MAX_REQUEST_ID_LENGTH, requestId.length()));
    }
    RequestTickets tickets = requireTerm().loop().getTickets();
    String value = exchange.findQueryParameter(CoordinatorApi.TICKET_PARAMETER).orElse(null);
    if (value == null) {
      throw new HttpException(
          428,
          CoordinatorApi.TICKET_REQUIRED_CODE,
          "Send the request again with the ticket in details.ticket",
          Map.of(CoordinatorApi.TICKET_PARAMETER, tickets.issueTicket(requestId)));
    }
    return CurrentRequest.callWithTicket(
        tickets.redeemTicket(requestId, value), () -> handler.handle(exchange));
  }

  private HttpException createNotLeaderError() {
    Optional<CoordinatorAddress> leader = roles.findOtherLeader();
    if (leader.isPresent()) {
      return new HttpException(
          421,
          CoordinatorApi.NOT_LEADER_CODE,
          "the leader is " + leader.get().id() + " at " + leader.get().address(),
          Map.of(CoordinatorApi.LEADER_DETAIL, leader.get().id()));
    }
    String gateReason = roles.getStatus().reason();
    String message =
        gateReason == null ? "it is not part of a quorum" : "it does not vote yet: " + gateReason;
    return new AdminException(AdminException.Code.UNAVAILABLE, message).toHttpException();
  }
}
