package io.flipstore.reconciler;

import io.flipstore.adminapi.CoordinatorApi;
import io.flipstore.adminapi.admin.AdminException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;

/**
 * Limits when a copy of a changing request can take effect during one term. A copy needs a ticket,
 * which serves once, and which ends after {@link CoordinatorApi#TICKET_LIFETIME} or when a later
 * ticket of the same request is redeemed. Thread-safe.
 */
public final class RequestTickets {
  private static final int MAX_TICKET_COUNT = 10_000;

  /** The permission for one copy of the request {@code requestId}. */
  public record Ticket(String value, String requestId, long issuedMillis) {}

  private final ReconcilerClock clock;
  private final SequencedMap<String, Ticket> ticketsByValue = new LinkedHashMap<>();
  private final Set<String> redeemedValues = new HashSet<>();

  public RequestTickets(ReconcilerClock clock) {
    this.clock = clock;
  }

  /** Returns the value of a new ticket. */
  public synchronized String issueTicket(String requestId) {
    while (ticketsByValue.size() >= MAX_TICKET_COUNT
        || (!ticketsByValue.isEmpty() && isExpired(ticketsByValue.firstEntry().getValue()))) {
      revokeTicket(ticketsByValue.firstEntry().getValue());
    }
    String value = UUID.randomUUID().toString();
    ticketsByValue.put(value, new Ticket(value, requestId, clock.getMonotonicMillis()));
    return value;
  }

  /** Uses up a ticket, and revokes the earlier ones of its request. */
  public synchronized Ticket redeemTicket(String requestId, String value) {
    Ticket ticket = ticketsByValue.get(value);
    if (ticket == null || !ticket.requestId().equals(requestId) || !redeemedValues.add(value)) {
      throw createLateCopyError(requestId);
    }
    checkTicket(ticket);
    ticketsByValue.values().stream()
        .takeWhile(earlier -> !earlier.equals(ticket))
        .filter(earlier -> earlier.requestId().equals(requestId))
        .toList()
        .forEach(this::revokeTicket);
    return ticket;
  }

  /** Throws if the copy that redeemed {@code ticket} may no longer take effect. */
  public synchronized void checkTicket(Ticket ticket) {
    if (!ticketsByValue.containsKey(ticket.value()) || isExpired(ticket)) {
      throw createLateCopyError(ticket.requestId());
    }
  }

  private void revokeTicket(Ticket ticket) {
    ticketsByValue.remove(ticket.value());
    redeemedValues.remove(ticket.value());
  }

  private boolean isExpired(Ticket ticket) {
    return clock.getMonotonicMillis() - ticket.issuedMillis()
        >= CoordinatorApi.TICKET_LIFETIME.toMillis();
  }

  private static AdminException createLateCopyError(String requestId) {
    return new AdminException(
        AdminException.Code.UNAVAILABLE,
        "the ticket of request " + requestId + " has expired or has been used");
  }
}
