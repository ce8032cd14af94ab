package io.flipstore.client.internal.routing;

import io.flipstore.client.internal.transport.ConnectionFailure;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a new client may start. It asks several servers for routing and starts from the
 * highest revision: as soon as all have replied and one is in contact with the coordinators, or
 * after a bounded wait for unresponsive or stale ones. Confined to one event loop.
 *
 * <p>With {@link FloorMode#INSTANCE}, stale routing must come from most servers of some zone, one
 * of which knows every publish that was reported as live.
 *
 * <p>With {@link FloorMode#ACROSS_RESTARTS} the wait is unbounded: the routing must name every
 * version that an earlier process can have delivered, and the floors start from those.
 */
public final class Startup {
  private static final long SOURCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long UNRESPONSIVE_SERVER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long STALE_ROUTING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * After this many durations of the last handshake, the remaining servers count as unresponsive.
   */
  private static final int MAX_HANDSHAKE_GAP_FACTOR = 4;

  private final long startNanos;
  private final ConnectionPool pool;
  private final RoutingState state;
  private final RoutingSubscription subscription;
  private long nextSourcesNanos;
  private long lastWithoutRoutingNanos;

  public Startup(
      ConnectionPool pool, RoutingState state, RoutingSubscription subscription, long nowNanos) {
    this.state = state;
    this.pool = pool;
    this.subscription = subscription;
    startNanos = nowNanos;
    nextSourcesNanos = nowNanos;
    lastWithoutRoutingNanos = nowNanos;
  }

  /** Asks more servers if that is due, and returns whether lookups may start. */
  public boolean pollReadiness(long nowNanos) {
    boolean isPollDue = nowNanos - nextSourcesNanos >= 0;
    if (isPollDue) {
      nextSourcesNanos = nowNanos + SOURCE_INTERVAL_NANOS;
      if (!subscription.hasFreshRouting()) {
        subscription.addBootstrapSources(nowNanos);
      }
    }
    if (state.routingLog.getRouting().revision() == 0) {
      lastWithoutRoutingNanos = nowNanos;
      return false;
    }
    long elapsedNanos = nowNanos - lastWithoutRoutingNanos;
    if (state.floorMode == FloorMode.ACROSS_RESTARTS && !tryRecoverFloors()) {
      if (isPollDue && elapsedNanos > CONFIRMATION_TIMEOUT_NANOS) {
        subscription.addAllSources(nowNanos);
      } else if (isPollDue) {
        subscription.pollSources(nowNanos);
      }
      return false;
    }
    if (isAwaitingZoneMajority()) {
      if (isPollDue && elapsedNanos > UNRESPONSIVE_SERVER_TIMEOUT_NANOS) {
        subscription.addMajoritySources(nowNanos);
      }
      return false;
    }
    if (pool.isSelectingTransport()) {
      return false;
    }
    if (pool.isPreconnecting()
        && pool.hasRecentHandshake(MAX_HANDSHAKE_GAP_FACTOR, nowNanos)
        && nowNanos - startNanos < pool.settings.bootstrapTimeout().toNanos() / 2) {
      // Lookups would wait behind these handshakes, and open connections without their limit.
      return false;
    }
    if (!subscription.hasFreshRouting()) {
      return elapsedNanos > STALE_ROUTING_TIMEOUT_NANOS;
    }
    return elapsedNanos > UNRESPONSIVE_SERVER_TIMEOUT_NANOS
        || (subscription.haveAllSourcesReplied() && !pool.isPreconnecting());
  }

  /** Returns whether the client has routing, but may lack a publish that was reported as live. */
  public boolean isAwaitingZoneMajority() {
    return state.floorMode == FloorMode.INSTANCE
        && state.routingLog.getRouting().revision() != 0
        && !subscription.hasFreshRouting()
        && !subscription.hasRoutingOfZoneMajority();
  }

  /** Returns whether every server has failed and at least one of them refused the token. */
  public boolean isTokenRefused() {
    boolean isRefused = false;
    for (Endpoint endpoint : pool.listEndpoints()) {
      ConnectionFailure failure = endpoint.getLastFailure();
      if (failure == null) {
        return false;
      }
      isRefused |= failure.isTokenRefused();
    }
    return isRefused;
  }

  /** Recovers the floors, unless the routing may lack a version that has been delivered. */
  private boolean tryRecoverFloors() {
    if (!subscription.hasRoutingConfirmedSinceStart() && !subscription.hasRoutingOfServerQuorum()) {
      return false;
    }
    recoverFloors();
    subscription.setConfirmationListener(this::recoverFloors);
    return true;
  }

  private void recoverFloors() {
    state.recoverFloors(
        subscription.hasRoutingConfirmedSinceStart(), subscription.hasPartlyExpiredSource());
  }
}
