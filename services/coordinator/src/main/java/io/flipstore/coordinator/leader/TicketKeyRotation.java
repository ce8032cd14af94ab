package io.flipstore.coordinator.leader;

import io.flipstore.protocol.datagram.TicketKey;
import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.reconciler.state.TicketKeyRing;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the ticket key once per period, during one term. Not thread-safe.
 *
 * <pre>
 * | next: accepted | current: seals tickets | retired: accepted | retired: accepted |
 * </pre>
 *
 * <p>Only the time in which a leader distributes keys counts. The ring stores it in steps, so
 * neither an outage nor a wall clock shortens a period, and a change of leader adds at most a step.
 */
final class TicketKeyRotation {
  private static final int RETIRED_KEY_COUNT = 2;
  private static final int STEPS_PER_PERIOD = 60;

  /** A longer interval between two updates is a pause, in which no server received the keys. */
  private static final long MAX_UPDATE_INTERVAL_MILLIS = 2000;

  private final SecureRandom random = new SecureRandom();
  private final long periodMillis;
  private TicketKeyRing ring;
  private long ageMillis;
  private long lastUpdateMillis;

  /**
   * @param stored null makes a first key, which is current at once
   * @param periodMillis at least a lease, so that every server with a lease accepts the next key
   */
  TicketKeyRotation(@Nullable TicketKeyRing stored, long periodMillis, long nowMillis) {
    this.periodMillis = periodMillis;
    ring = stored == null ? new TicketKeyRing(List.of(), createKey(), createKey(), 0) : stored;
    ageMillis = ring.ageMillis();
    lastUpdateMillis = nowMillis;
  }

  /** Returns the ring to commit; the same object for as long as it is unchanged. */
  TicketKeyRing updateRing(long nowMillis) {
    ageMillis += Math.min(nowMillis - lastUpdateMillis, MAX_UPDATE_INTERVAL_MILLIS);
    lastUpdateMillis = nowMillis;
    if (ageMillis >= periodMillis) {
      List<TicketKey> retired =
          Stream.concat(ring.retired().stream(), Stream.of(ring.current()))
              .skip(Math.max(0, ring.retired().size() + 1 - RETIRED_KEY_COUNT))
              .toList();
      ageMillis = 0;
      ring = new TicketKeyRing(retired, ring.next(), createKey(), ageMillis);
    } else if (ageMillis - ring.ageMillis() > periodMillis / STEPS_PER_PERIOD) {
      ring = new TicketKeyRing(ring.retired(), ring.current(), ring.next(), ageMillis);
    }
    return ring;
  }

  /** Returns the keys of the last {@link #updateRing}, as servers receive them. */
  TicketKeys getKeys() {
    return new TicketKeys(
        ring.current(),
        Stream.concat(ring.retired().stream(), Stream.of(ring.current(), ring.next())).toList());
  }

  private TicketKey createKey() {
    return TicketKey.generateKey(random);
  }
}
