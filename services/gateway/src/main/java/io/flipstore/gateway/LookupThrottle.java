package io.flipstore.gateway;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.embedding.ProxiedCaller;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unanswered keys that the connections of one event loop have at the servers. The excess
 * waits in its connection, which stops reading, so a burst of pipelines gets back-pressure instead
 * of errors. Confined to that loop.
 */
final class LookupThrottle {
  static final int MAX_PENDING_KEYS = 2048;

  /** The keys that a waiting connection may start in one turn. */
  static final int KEYS_PER_TURN = 64;

  private static final int MAX_SMALL_KEY_COUNT = 16;

  /** Above what the largest batch can add to {@link #MAX_PENDING_KEYS}. */
  private static final int MAX_PENDING_KEYS_FOR_SMALL =
      2 * MAX_PENDING_KEYS + FlipstoreClient.MAX_BATCH_KEYS;

  private final ArrayDeque<Runnable> waitingConnections = new ArrayDeque<>();
  private int pendingKeyCount;
  private boolean isGivingTurns;
  private @Nullable LookupThrottle batchCallerThrottle;

  /** Servers delay the keys of batch callers, so those have their own bound and turns. */
  LookupThrottle selectThrottle(ProxiedCaller caller) {
    if (!caller.isBatch()) {
      return this;
    }
    if (batchCallerThrottle == null) {
      batchCallerThrottle = new LookupThrottle();
    }
    return batchCallerThrottle;
  }

  /**
   * Returns whether a connection with {@code queuedKeyCount} keys in all its requests may start a
   * lookup without waiting for a turn. One with few keys must not wait behind large batches.
   */
  boolean admitsConnection(int queuedKeyCount) {
    return (pendingKeyCount < MAX_PENDING_KEYS && waitingConnections.isEmpty())
        || queuedKeyCount == 1
        || (queuedKeyCount <= MAX_SMALL_KEY_COUNT && pendingKeyCount < MAX_PENDING_KEYS_FOR_SMALL);
  }

  void awaitTurn(Runnable turn) {
    waitingConnections.add(turn);
  }

  void acquireKeys(int keyCount) {
    pendingKeyCount += keyCount;
  }

  void releaseKeys(int keyCount) {
    pendingKeyCount -= keyCount;
    if (isGivingTurns) {
      return;
    }
    isGivingTurns = true;
    try {
      while (pendingKeyCount <= MAX_PENDING_KEYS - KEYS_PER_TURN && !waitingConnections.isEmpty()) {
        waitingConnections.remove().run();
      }
    } finally {
      isGivingTurns = false;
    }
  }
}
