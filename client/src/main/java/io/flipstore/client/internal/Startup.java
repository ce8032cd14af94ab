package io.flipstore.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a new client may start. It asks several servers for routing and starts from the
 * highest revision: as soon as all have replied and one is in contact with the coordinators, or
 * after a bounded wait for silent or stale ones. Confined to one event loop.
 */
final class Startup {
  private static final long SOURCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long SILENT_SERVER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long STALE_ROUTING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ConnectionPool pool;
  private final RoutingSubscription subscription;
  private long nextSourcesNanos;
  private long lastWithoutRoutingNanos;

  Startup(ConnectionPool pool, RoutingSubscription subscription, long nowNanos) {
    this.pool = pool;
    this.subscription = subscription;
    nextSourcesNanos = nowNanos;
    lastWithoutRoutingNanos = nowNanos;
  }

  /** Asks more servers if that is due, and returns whether lookups may start. */
  boolean pollReadiness(long nowNanos) {
    if (!subscription.hasFreshRouting() && nowNanos - nextSourcesNanos >= 0) {
      nextSourcesNanos = nowNanos + SOURCE_INTERVAL_NANOS;
      subscription.addBootstrapSources(nowNanos);
    }
    if (pool.state.routingLog.getRouting().revision() == 0) {
      lastWithoutRoutingNanos = nowNanos;
      return false;
    }
    long elapsedNanos = nowNanos - lastWithoutRoutingNanos;
    if (!subscription.hasFreshRouting()) {
      return elapsedNanos > STALE_ROUTING_TIMEOUT_NANOS;
    }
    return elapsedNanos > SILENT_SERVER_TIMEOUT_NANOS
        || (subscription.haveAllSourcesReplied() && !pool.isPreconnecting());
  }

  /** Returns whether every server has failed and at least one of them refused the token. */
  boolean isTokenRefused() {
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
}
