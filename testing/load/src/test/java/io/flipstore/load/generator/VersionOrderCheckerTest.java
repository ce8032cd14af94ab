package io.flipstore.load.generator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VersionOrderCheckerTest {
  private final VersionOrderChecker checker = new VersionOrderChecker();

  @Test
  void rejectsLateReplyThatTheSameThreadDelivers() {
    assertThat(checker.acceptVersion(2, 1, false)).isTrue();
    assertThat(checker.acceptVersion(1, 1, false)).isFalse();
  }

  @Test
  void acceptsConcurrentDeliveriesInEitherOrder() {
    assertThat(
            CompletableFuture.supplyAsync(
                    () -> checker.acceptVersion(2, 1, false), Thread::startVirtualThread)
                .join())
        .isTrue();
    assertThat(checker.acceptVersion(1, 1, false)).isTrue();
    assertThat(checker.acceptVersion(1, checker.getHighestVersion(), false)).isFalse();
  }
}
