package io.flipstore.client.internal.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A token bucket for reconnects, so that their rate does not grow with the number of servers that
 * are down. Each successful handshake adds several tokens, so the rate rises exponentially once
 * servers return. Confined to one event loop.
 */
final class ReconnectLimiter {
  static final int MAX_TOKENS = 64;
  static final int TOKENS_PER_SECOND = 20;

  /** Enough for the rate to rise when only one zone of three has returned. */
  private static final int TOKENS_PER_HANDSHAKE = 4;

  private static final int REFILLS_PER_SECOND = 4;

  private final EventLoop eventLoop;
  private final Runnable flusher;
  private final ArrayDeque<BooleanSupplier> waitingReconnects = new ArrayDeque<>();
  private int tokenCount = MAX_TOKENS;
  private boolean isRefillScheduled;

  /** {@code flusher} sends what the reconnects that a refill started have written. */
  ReconnectLimiter(EventLoop eventLoop, Runnable flusher) {
    this.flusher = flusher;
    this.eventLoop = eventLoop;
  }

  /** Runs {@code reconnect} when a token is available. It returns whether it used the token. */
  void submitReconnect(BooleanSupplier reconnect) {
    waitingReconnects.add(reconnect);
    startReconnects();
  }

  void recordHandshake() {
    addTokens(TOKENS_PER_HANDSHAKE);
  }

  private void addTokens(int count) {
    tokenCount = Math.min(MAX_TOKENS, tokenCount + count);
    startReconnects();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Refills end when the bucket is full.
  private void startReconnects() {
    while (tokenCount > 0 && !waitingReconnects.isEmpty()) {
      if (waitingReconnects.remove().getAsBoolean()) {
        tokenCount--;
      }
    }
    if (tokenCount < MAX_TOKENS && !isRefillScheduled) {
      isRefillScheduled = true;
      eventLoop.schedule(this::refillTokens, 1000 / REFILLS_PER_SECOND, TimeUnit.MILLISECONDS);
    }
  }

  private void refillTokens() {
    isRefillScheduled = false;
    boolean hasWaitingReconnects = !waitingReconnects.isEmpty();
    addTokens(TOKENS_PER_SECOND / REFILLS_PER_SECOND);
    if (hasWaitingReconnects) {
      flusher.run();
    }
  }
}
