package io.flipstore.adminapi.status;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One zone.
 *
 * @param isReachable whether the leader hears from at least half of the zone's servers
 * @param awaitedServerCount the servers that a new leader has not heard from yet, and that may be
 *     serving. While it is positive, {@code isReachable} and {@code liveServerCount} are
 *     provisional
 * @param transferGroup the replica group whose turn it is to transfer
 * @param missingCopyCount how many of the {@code swap.groups_per_zone} copies of some table are
 *     assigned to no servers of an active zone
 * @param waitReason what a zone that is not active waits for
 */
public record ZoneStatus(
    String name,
    boolean isReachable,
    int serverCount,
    int liveServerCount,
    int awaitedServerCount,
    @Nullable Integer transferGroup,
    int missingCopyCount,
    ZoneState state,
    @Nullable String waitReason) {
  public ZoneStatus {
    state = Objects.requireNonNullElse(state, ZoneState.ACTIVE); // Release 0.4.0 omits it.
  }
}
