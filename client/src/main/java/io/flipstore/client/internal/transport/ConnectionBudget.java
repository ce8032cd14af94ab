package io.flipstore.client.internal.transport;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * One token bucket for all connection attempts and for the pings of silent servers, so that their
 * rate does not grow with the number of servers that are down. Confined to one event loop.
 *
 * <p>Every attempt is charged. One that a lookup needs starts at once, and the others wait for a
 * token. An attempt at a server that is known to be dead costs more, and leaves a reserve, so a
 * dead zone delays no other server's return. Each success refunds several attempts, so the rate
 * rises exponentially once servers return.
 */
final class ConnectionBudget {
  static final int MAX_TOKENS = 64;
  static final int RESERVED_TOKENS = 24;
  static final int TOKENS_PER_SECOND = 20;
  static final int DEAD_SERVER_COST = 5;

  /** Enough for the rate to rise when only one zone of three has returned. */
  private static final int TOKENS_PER_SUCCESS = 4;

  private static final int REFILLS_PER_SECOND = 4;

  private record Attempt(BooleanSupplier isServerDead, Runnable action) {}

  private final EventLoop eventLoop;
  private final Runnable flusher;
  private final ArrayDeque<Attempt> liveServerAttempts = new ArrayDeque<>();

  /** They start in random order, so that a group that has returned waits behind no dead zone. */
  private final List<Attempt> deadServerAttempts = new ArrayList<>();

  private final SplittableRandom random = new SplittableRandom(0);
  private int refillCountSinceDeadAttempt;
  private int tokenCount = MAX_TOKENS;
  private boolean isRefillScheduled;

  /** {@code flusher} sends what the attempts that a refill started have written. */
  ConnectionBudget(EventLoop eventLoop, Runnable flusher) {
    this.flusher = flusher;
    this.eventLoop = eventLoop;
  }

  boolean hasToken(boolean isServerDead) {
    return tokenCount >= (isServerDead ? RESERVED_TOKENS + DEAD_SERVER_COST : 1);
  }

  /** Runs {@code action} when a token is available. It charges the attempt, if it makes one. */
  void submitAttempt(BooleanSupplier isServerDead, Runnable action) {
    enqueueAttempt(new Attempt(isServerDead, action));
    startAttempts();
  }

  void chargeAttempt(boolean isServerDead) {
    tokenCount = Math.max(0, tokenCount - (isServerDead ? DEAD_SERVER_COST : 1));
    scheduleRefill();
  }

  /** Records that an attempt has reached its server, which may have revived that server's group. */
  void recordSuccess() {
    List<Attempt> attempts = List.copyOf(deadServerAttempts);
    deadServerAttempts.clear();
    attempts.forEach(this::enqueueAttempt);
    addTokens(TOKENS_PER_SUCCESS);
  }

  private void enqueueAttempt(Attempt attempt) {
    (attempt.isServerDead.getAsBoolean() ? deadServerAttempts : liveServerAttempts).add(attempt);
  }

  private void addTokens(int count) {
    tokenCount = Math.min(MAX_TOKENS, tokenCount + count);
    startAttempts();
  }

  private void startAttempts() {
    while (hasToken(/* isServerDead= */ false) && !liveServerAttempts.isEmpty()) {
      liveServerAttempts.remove().action.run();
    }
    while (hasToken(/* isServerDead= */ true) && !deadServerAttempts.isEmpty()) {
      startDeadServerAttempt();
    }
  }

  private void startDeadServerAttempt() {
    refillCountSinceDeadAttempt = 0;
    int lastIndex = deadServerAttempts.size() - 1;
    Collections.swap(deadServerAttempts, random.nextInt(lastIndex + 1), lastIndex);
    deadServerAttempts.remove(lastIndex).action.run();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Refills end when the bucket is full.
  private void scheduleRefill() {
    if (tokenCount < MAX_TOKENS && !isRefillScheduled) {
      isRefillScheduled = true;
      eventLoop.schedule(this::refillTokens, 1000 / REFILLS_PER_SECOND, TimeUnit.MILLISECONDS);
    }
  }

  private void refillTokens() {
    isRefillScheduled = false;
    boolean hasWaitingAttempts = !liveServerAttempts.isEmpty() || !deadServerAttempts.isEmpty();
    // Other failing attempts can keep the bucket below its reserve.
    if (!deadServerAttempts.isEmpty() && ++refillCountSinceDeadAttempt >= REFILLS_PER_SECOND) {
      startDeadServerAttempt();
    }
    addTokens(TOKENS_PER_SECOND / REFILLS_PER_SECOND);
    scheduleRefill();
    if (hasWaitingAttempts) {
      flusher.run();
    }
  }
}
