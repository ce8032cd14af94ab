package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one event loop asks for a ticket, and on which connection. Confined to that loop.
 */
final class TicketRenewer {
  /** A ticket's key is accepted for at least two hours. */
  private static final long MAX_TICKET_AGE_NANOS = MINUTES.toNanos(30);

  private static final long REQUEST_INTERVAL_NANOS = MILLISECONDS.toNanos(400);
  private static final long REFUSAL_BACKOFF_NANOS = SECONDS.toNanos(2);

  /** Hints are not authenticated, so they must not cause much work. */
  private static final long EARLY_RENEWAL_INTERVAL_NANOS = MINUTES.toNanos(1);

  /** A process that makes only a few lookups ends before it needs a ticket. */
  private static final long DELAY_WITHOUT_WARM_UP_NANOS = SECONDS.toNanos(1);

  private final ConnectionPool pool;

  /** The token of the current ticket, or null if that ticket is missing or suspect. */
  private @Nullable String ticketToken;

  private long renewalNanos;
  private long nextRequestNanos;
  private long nextEarlyRenewalNanos;

  TicketRenewer(ConnectionPool pool, long nowNanos) {
    this.pool = pool;
    nextRequestNanos =
        nowNanos + (pool.settings.isWarmUpEnabled() ? 0 : DELAY_WITHOUT_WARM_UP_NANOS);
    nextEarlyRenewalNanos = nowNanos;
  }

  void requestTicketIfDue(long nowNanos) {
    if (nowNanos - nextRequestNanos < 0
        || (pool.state.credentials.getToken().equals(ticketToken) && nowNanos - renewalNanos < 0)) {
      return;
    }
    pool.listEstablishedEndpoints().stream()
        .map(Endpoint::getConnection)
        .filter(connection -> connection != null && connection.issuesTickets())
        .min(Comparator.comparingLong(connection -> connection.getReplyWaitNanos(nowNanos)))
        .ifPresent(connection -> {
          nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
          connection.writeTicketRequest(nowNanos);
        });
  }

  void recordTicket(String token, long nowNanos) {
    ticketToken = token;
    nextRequestNanos = nowNanos;
    renewalNanos = nowNanos + pool.random.nextLong(MAX_TICKET_AGE_NANOS / 2, MAX_TICKET_AGE_NANOS);
  }

  void recordRefusal(long nowNanos) {
    nextRequestNanos = nowNanos + REFUSAL_BACKOFF_NANOS;
  }

  /** Returns whether a ticket has been requested in place of a suspect one. */
  boolean tryRenewEarly(long nowNanos) {
    if (nowNanos - nextEarlyRenewalNanos < 0) {
      return ticketToken == null && nowNanos - renewalNanos < REQUEST_INTERVAL_NANOS;
    }
    nextEarlyRenewalNanos = nowNanos + EARLY_RENEWAL_INTERVAL_NANOS;
    ticketToken = null;
    renewalNanos = nowNanos;
    requestTicketIfDue(nowNanos);
    return true;
  }
}
