package io.flipstore.gateway;

import static io.flipstore.gateway.GatewayFixture.encodeCommands;
import static io.flipstore.gateway.GatewayFixture.sendText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.runtime.auth.Priority;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenLimits;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.runtime.auth.TokenStore;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BatchCallerTest {
  @RegisterExtension final GatewayFixture gateway = new GatewayFixture();

  @Test
  void pendingKeysOfABatchCallerDelayNoBatchOfAnInteractiveOne() throws IOException {
    TokenSet tokens =
        TokenSet.EMPTY
            .withToken("pixel", "pixel-secret", List.of(Right.READ), List.of("t"))
            .withToken("job", "job-secret", List.of(Right.READ), List.of("t"))
            .withLimits("job", new TokenLimits(Priority.BATCH, null));
    gateway.startListeners(null, new TokenStore(tokens), false);
    gateway.client.callHandler =
        call -> {
          if (!call.observer().getCaller().isBatch()) {
            call.completeAt(1);
          }
        };
    String jobRequests =
        encodeCommands("AUTH job-secret", "MGET" + " t:k".repeat(LookupThrottle.MAX_PENDING_KEYS));

    // One connection for each of the fixture's event loops.
    try (Socket _ = sendText(gateway.respPort, jobRequests);
        Socket _ = sendText(gateway.respPort, jobRequests)) {
      await().atMost(Duration.ofSeconds(30)).until(() -> gateway.client.callCount.get() == 2);

      assertThat(gateway.runCommands("AUTH pixel-secret", "MGET" + " t:k".repeat(20)))
          .isEqualTo("+OK *20" + " $1 k".repeat(20));
    }
  }
}
