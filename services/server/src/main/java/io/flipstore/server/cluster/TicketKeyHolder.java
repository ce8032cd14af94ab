package io.flipstore.server.cluster;

import io.flipstore.protocol.datagram.TicketKeys;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ticket keys that the coordinators sent last. They do not expire, so they stay in use through
 * a coordinator outage. They are never on disk: a restarted server receives them with its first
 * leases. One thread updates them, and any thread reads them.
 */
public final class TicketKeyHolder implements Supplier<TicketKeys> {
  private volatile TicketKeys keys = TicketKeys.NONE;

  /** Returns the same instance for as long as the keys are unchanged. */
  @Override
  public TicketKeys get() {
    return keys;
  }

  /** Keeps the present keys if {@code received} is null. */
  public void updateKeys(@Nullable TicketKeys received) {
    if (received != null && !received.equals(keys)) {
      keys = received;
    }
  }
}
