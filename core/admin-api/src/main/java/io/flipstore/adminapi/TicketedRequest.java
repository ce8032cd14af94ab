package io.flipstore.adminapi;

import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/**
 * The copies of one changing request. The leader applies a copy only with a ticket that it issued
 * shortly before, so a copy that the network delays has no effect. Not thread-safe.
 */
final class TicketedRequest {
  /** Covers the difference between the rates of this process's clock and the leader's. */
  private static final Duration CLOCK_DRIFT_MARGIN = Duration.ofMillis(20);

  /** Sends one copy with the given suffix of its query. */
  @FunctionalInterface
  interface Sender {
    byte[] sendCopy(String querySuffix) throws IOException;
  }

  private final String idQuery =
      "&" + CoordinatorApi.REQUEST_ID_PARAMETER + "=" + UUID.randomUUID();
  private long ticketExpiryNanos = System.nanoTime();

  byte[] sendWithTicket(Sender sender) throws IOException {
    try {
      return sender.sendCopy(idQuery);
    } catch (HttpException e) {
      String ticket = e.getDetails().get(CoordinatorApi.TICKET_PARAMETER);
      if (ticket == null || !e.getCode().equals(CoordinatorApi.TICKET_REQUIRED_CODE)) {
        throw e;
      }
      ticketExpiryNanos =
          System.nanoTime() + CoordinatorApi.TICKET_LIFETIME.plus(CLOCK_DRIFT_MARGIN).toNanos();
      return sender.sendCopy(idQuery + "&" + CoordinatorApi.TICKET_PARAMETER + "=" + ticket);
    }
  }

  /** Returns the time for which a copy that got no answer can still take effect. */
  Duration getRemainingLifetime() {
    return Duration.ofNanos(Math.max(0, ticketExpiryNanos - System.nanoTime()));
  }
}
