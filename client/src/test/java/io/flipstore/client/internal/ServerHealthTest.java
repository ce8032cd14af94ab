package io.flipstore.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerHealthTest {
  private final ServerHealth health = new ServerHealth(0);

  @Test
  void keepsServerWithOccasionalLateReplies() {
    for (int round = 0; round < 100; round++) {
      health.recordLateReply(0);
      IntStream.range(0, 19).forEach(index -> health.recordTimelyReply());
    }
    assertThat(health.isSlow(0)).isFalse();
  }

  @Test
  void doublesEjectionWhileServerStaysSlow() {
    long ejectionNanos = ServerHealth.SLOW_EJECTION_NANOS;
    IntStream.range(0, 10).forEach(index -> health.recordLateReply(0));
    assertThat(health.isSlow(ejectionNanos - 1)).isTrue();
    assertThat(health.isSlow(ejectionNanos)).isFalse();
    IntStream.range(0, 2).forEach(index -> health.recordLateReply(ejectionNanos));
    assertThat(health.isSlow(3 * ejectionNanos - 1)).isTrue();
    assertThat(health.isSlow(3 * ejectionNanos)).isFalse();
  }

  @Test
  void countsConcurrentStallsOnce() {
    IntStream.range(0, 10).forEach(sentNanos -> health.recordStall(sentNanos, 100));
    assertThat(health.isStalled(100)).isFalse();
    health.recordStall(100, 200);
    health.recordStall(200, 300);
    assertThat(health.isStalled(300)).isTrue();
    assertThat(health.isStalled(300 + ServerHealth.MAX_EJECTION_NANOS)).isFalse();
    health.clearStalls();
    assertThat(health.isStalled(300)).isFalse();
  }

  @Test
  void stopsWaitingForServerWhoseRoutingDoesNotAdvance() {
    ServerHealth lagging = new ServerHealth(0);
    assertThat(lagging.recordRoutingLag(7, 0)).isTrue();
    assertThat(lagging.recordRoutingLag(7, ServerHealth.MAX_ROUTING_LAG_NANOS)).isFalse();
    assertThat(lagging.recordRoutingLag(8, ServerHealth.MAX_ROUTING_LAG_NANOS)).isTrue();
  }
}
