package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.transport.ConnectionPool;

/**
 * Detects that the client is cut off from the whole cluster, so that lookups fail fast although the
 * retry budget has let it test only a few servers. Confined to one event loop.
 */
final class IsolationDetector {
  private final ConnectionPool pool;

  // Of the first lookup since the last input that is in flight at all of its replicas.
  private int replicaCount;
  private long startNanos;

  IsolationDetector(ConnectionPool pool) {
    this.pool = pool;
  }

  void recordExhaustedLookup(KeyLookup lookup) {
    if (replicaCount == 0 || pool.hasInputSince(startNanos)) {
      replicaCount = lookup.inFlightCount;
      startNanos = lookup.request.startNanos;
    }
  }

  /**
   * Returns whether no server has sent anything for a long time since such a lookup started, while
   * more servers than its replicas owe a reply.
   */
  boolean isIsolated(long nowNanos) {
    return replicaCount > 1
        && !pool.hasInputSince(startNanos)
        && nowNanos - startNanos > pool.unresponsiveNanos
        && pool.listActiveEndpoints().stream()
            .filter(endpoint -> endpoint.getReplyWaitNanos(nowNanos) > 0)
            .skip(replicaCount)
            .findAny()
            .isPresent();
  }
}
