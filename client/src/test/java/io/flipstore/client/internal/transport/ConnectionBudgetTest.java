package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private static final int SERVER_COUNT = 999;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ConnectionBudget budget = new ConnectionBudget(channel.eventLoop(), () -> {});
  private IntPredicate isServerUp = server -> false;
  private IntPredicate isServerDead = server -> false;
  private int attemptCount;
  private int handshakeCount;

  @BeforeEach
  void freezeClock() {
    channel.freezeTime();
  }

  @Test
  void limitsAttemptRateWhileAllServersAreDown() {
    submitAllServers();
    advanceMillis(10_000);
    assertThat(attemptCount)
        .isEqualTo(ConnectionBudget.MAX_TOKENS + 10 * ConnectionBudget.TOKENS_PER_SECOND);
  }

  @Test
  void reachesEveryReturnedServerWhileTwoThirdsStayDown() {
    submitAllServers();
    advanceMillis(10_000);
    isServerUp = server -> server % 3 == 0;
    advanceMillis(1000);
    assertThat(handshakeCount).isEqualTo(SERVER_COUNT / 3);
  }

  @Test
  void keepsTokenOfSkippedReconnect() {
    for (int count = 0; count < SERVER_COUNT; count++) {
      budget.submitAttempt(() -> false, () -> {});
    }
    submitAllServers();
    assertThat(attemptCount).isEqualTo(ConnectionBudget.MAX_TOKENS);
  }

  @Test
  void stopsRefillsWhenNoReconnectWaits() {
    isServerUp = server -> true;
    submitAllServers();
    advanceMillis(1000);
    assertThat(handshakeCount).isEqualTo(SERVER_COUNT);
    assertThat(channel.runScheduledPendingTasks()).isEqualTo(-1);
  }

  @Test
  void triesDeadServersRarelyAndKeepsTokensForOthers() {
    isServerDead = server -> server >= 0;
    submitAllServers();
    advanceMillis(10_000);
    assertThat(attemptCount).isEqualTo(48);

    isServerUp = server -> server < 0;
    for (int server = 1; server <= ConnectionBudget.RESERVED_TOKENS; server++) {
      submitServer(-server);
    }
    advanceMillis(10);

    assertThat(handshakeCount).isEqualTo(ConnectionBudget.RESERVED_TOKENS);
  }

  @Test
  void reachesEveryServerOfAGroupThatOneSuccessRevives() {
    isServerDead = server -> server % 3 != 0 || handshakeCount == 0;
    submitAllServers();
    advanceMillis(10_000);

    isServerUp = server -> server % 3 == 0;
    advanceMillis(1000);

    assertThat(handshakeCount).isEqualTo(SERVER_COUNT / 3);
  }

  @Test
  void delaysWaitingAttemptsAfterThoseThatLookupsNeeded() {
    for (int count = 0; count < SERVER_COUNT; count++) {
      budget.chargeAttempt(/* isServerDead= */ false);
    }
    submitAllServers();
    assertThat(attemptCount).isZero();

    advanceMillis(1000);

    assertThat(attemptCount).isEqualTo(ConnectionBudget.TOKENS_PER_SECOND);
  }

  @Test
  void reachesAReturnedGroupBehindADeadZoneAndOtherFailingAttempts() {
    isServerDead = server -> server >= 100 && (server < 700 || handshakeCount == 0);
    submitAllServers();
    advanceMillis(1000);

    isServerUp = server -> server >= 700;
    advanceMillis(15_000);

    assertThat(handshakeCount).isEqualTo(SERVER_COUNT - 700);
  }

  private void submitAllServers() {
    for (int server = 0; server < SERVER_COUNT; server++) {
      submitServer(server);
    }
  }

  /** Submits an attempt that ends after 10 ms, and is submitted again if it fails. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void submitServer(int server) {
    budget.submitAttempt(
        () -> isServerDead.test(server),
        () -> {
          budget.chargeAttempt(isServerDead.test(server));
          attemptCount++;
          channel.eventLoop().schedule(() -> finishAttempt(server), 10, TimeUnit.MILLISECONDS);
        });
  }

  private void finishAttempt(int server) {
    if (isServerUp.test(server)) {
      handshakeCount++;
      budget.recordSuccess();
    } else {
      submitServer(server);
    }
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
