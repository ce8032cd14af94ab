package io.flipstore.gateway;

import java.util.ArrayDeque;

/**
 * Bounds the keys that the connections of one event loop have in the client. The excess waits in
 * its connection, which stops reading, so a burst of pipelines gets back-pressure instead of
 * errors. Confined to that loop.
 */
final class LookupThrottle {
  static final int MAX_PENDING_KEYS = 2048;

  /** The keys that a waiting connection may start in one turn. */
  static final int KEYS_PER_TURN = 64;

  private final ArrayDeque<Runnable> waitingConnections = new ArrayDeque<>();
  private int pendingKeyCount;
  private boolean isGivingTurns;

  /** Returns whether a lookup may start without waiting for a turn. */
  boolean hasRoom() {
    return pendingKeyCount < MAX_PENDING_KEYS && waitingConnections.isEmpty();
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
