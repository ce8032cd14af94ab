package io.flipstore.server.plan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.flipstore.adminapi.heartbeat.TransferTurnRules;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.server.cluster.ClusterView;
import org.jspecify.annotations.Nullable;

/** Decides when a server may use its disk for large transfers. Not thread-safe. */
final class TransferTurns {
  static final long START_DELAY_NANOS = MILLISECONDS.toNanos(TransferTurnRules.START_DELAY_MILLIS);

  /** Which large transfers may run. */
  enum Permission {
    /** This server takes the lookups of another group, or is about to hand over its own. */
    NONE,
    /** No group of the zone has the turn, and the scrub is too slow to need one. */
    SCRUB_ONLY,
    ALL
  }

  private @Nullable Long turnSeenAtNanos;

  Permission updatePermission(ClusterView view, long nowNanos) {
    ServerInfo self = view.assignment().getSelf();
    Routing routing = view.assignment().getRouting();
    if (self == null || !routing.hasTransferTurn(self.zone(), self.group())) {
      turnSeenAtNanos = null;
    } else if (turnSeenAtNanos == null) {
      turnSeenAtNanos = nowNanos;
    }
    if (self == null || !view.isMember()) {
      return Permission.SCRUB_ONLY;
    }
    // Without coordinators no turn ever ends, but deadlines still pass.
    if (!view.usesTransferTurns() || !view.isCurrent(nowNanos)) {
      return Permission.ALL;
    }
    if (turnSeenAtNanos != null && nowNanos - turnSeenAtNanos >= START_DELAY_NANOS) {
      return Permission.ALL;
    }
    return routing.transferGroups().containsKey(self.zone())
        ? Permission.NONE
        : Permission.SCRUB_ONLY;
  }
}
