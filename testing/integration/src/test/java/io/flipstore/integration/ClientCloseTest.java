package io.flipstore.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.integration.support.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Needs a JVM without other clients, because only the last client ends the shared event loops. */
class ClientCloseTest {
  /** The end of the event loops races with the last events of their channels. */
  private static final int CLOSE_COUNT = 30;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(_ -> {});

  @Test
  void logsNoRejectedTaskWhenClosedAfterReadingLargeValues() throws Exception {
    byte[] randomBytes = new byte[512 << 10];
    new Random(1).nextBytes(randomBytes);
    CLUSTER.pushTable("large", Map.of("key", HexFormat.of().formatHex(randomBytes)));

    PrintStream originalStderr = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      for (int index = 0; index < CLOSE_COUNT; index++) {
        readLargeValueAndCloseClient();
      }
    } finally {
      System.setErr(originalStderr);
    }

    assertThat(log.toString(UTF_8)).doesNotContain("RejectedExecutionException");
  }

  private static void readLargeValueAndCloseClient() throws InterruptedException {
    List<Thread> eventLoopThreads;
    try (FlipstoreClient client = CLUSTER.prepareClient("a").build()) {
      assertThat(client.get("large", "key", TIMEOUT).isPresent()).isTrue();
      eventLoopThreads =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().matches("flipstore-client-(io|large-value).*"))
              .toList();
    }
    assertThat(eventLoopThreads).anyMatch(thread -> thread.getName().contains("large-value"));
    for (Thread thread : eventLoopThreads) {
      assertThat(thread.join(TIMEOUT)).as("%s has ended", thread.getName()).isTrue();
    }
  }
}
