package io.flipstore.reconciler.state;

import io.flipstore.protocol.datagram.TicketKey;
import java.util.List;

/**
 * The keys that seal datagram tickets. They are secret, and leave the coordinators' state only in
 * heartbeat responses.
 *
 * @param retired the keys that were current last, oldest first
 * @param next the key that servers already accept, and that becomes current at the next rotation
 * @param ageMillis a lower bound on how long leaders have distributed {@code next}
 */
public record TicketKeyRing(
    List<TicketKey> retired, TicketKey current, TicketKey next, long ageMillis) {}
