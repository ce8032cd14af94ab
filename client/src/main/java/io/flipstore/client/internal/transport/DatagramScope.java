package io.flipstore.client.internal.transport;

/**
 * What a client knows of the datagrams to a set of servers: one server, a replica group or the
 * cluster. Confined to one event loop.
 */
final class DatagramScope {
  /** Whether a firewall seems to drop them. Any reply clears it. */
  boolean isBlocked;

  private boolean isAwaitingReply;
  private long awaitingSinceNanos;

  void recordSend(long nowNanos) {
    if (!isAwaitingReply) {
      isAwaitingReply = true;
      awaitingSinceNanos = nowNanos;
    }
  }

  void recordReply() {
    isBlocked = false;
    isAwaitingReply = false;
  }

  /** Forgets the requests that are unanswered so far. */
  void resetWait() {
    isAwaitingReply = false;
  }

  /** Returns the time since the first request that no reply has followed, or 0 if there is none. */
  long getReplyWaitNanos(long nowNanos) {
    return isAwaitingReply ? nowNanos - awaitingSinceNanos : 0;
  }
}
