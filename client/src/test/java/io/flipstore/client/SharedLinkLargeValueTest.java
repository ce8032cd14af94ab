package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.FrameType;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Large values whose rate is limited by the client's own link, and not by a server's. */
class SharedLinkLargeValueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_STALL = Duration.ofMillis(60);
  private static final int LINK_BYTES_PER_SECOND = 250_000;
  private static final int LONG_VALUE_BYTES = 750_000;
  private static final int SHORT_VALUE_BYTES = 300_000;

  private static final class Transfer {
    final ScriptedServer server;
    final ScriptedServer.Lookup lookup;
    boolean hasStarted;
    int remainingBytes;

    Transfer(ScriptedServer server, ScriptedServer.Lookup lookup) {
      this.server = server;
      this.lookup = lookup;
      remainingBytes = lookup.key.equals("long") ? LONG_VALUE_BYTES : SHORT_VALUE_BYTES;
    }

    void sendBytes(long maxBytes) {
      if (!hasStarted) {
        hasStarted = true;
        lookup.sendValueHeader(remainingBytes);
      }
      int byteCount = (int) Math.min(remainingBytes, maxBytes);
      remainingBytes -= byteCount;
      lookup.sendValueBytes(byteCount);
    }
  }

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();
  private final List<Transfer> transfers = new CopyOnWriteArrayList<>();

  @Test
  void doesNotHedgeAValueThatSharesTheClientsLinkWithAnother() throws InterruptedException {
    cluster.startServers(Collections.nCopies(16, "a").toArray(String[]::new));
    for (ScriptedServer server : cluster.servers) {
      server.lookupHandler =
          lookup -> {
            if (!lookup.isOnLargeValueConnection()) {
              lookup.sendEmptyFrame(FrameType.LARGE_VALUE);
            } else if (transfers.size() == 1 && transfers.get(0).server == server) {
              // The two values must use different connections.
              lookup.sendError(ErrorCode.READ_FAILED, /* successorVersion= */ 0);
            } else {
              transfers.add(new Transfer(server, lookup));
            }
          };
    }
    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder
                .timeout(TIMEOUT)
                .minHedgeDelay(Duration.ofMillis(200))
                .maxHedgeDelay(Duration.ofMillis(200)));
    cluster.waitForConnections(client);

    // Without a hedge, the two values take 84% of the timeout.
    CompletableFuture<?> lookups =
        CompletableFuture.allOf(client.getAsync(TABLE, "long"), client.getAsync(TABLE, "short"));
    Duration longestStall = shareLinkUntil(lookups);

    // A link that stalls is slow, and deserves a hedge. TransferMeterTest needs no real time.
    boolean isAsExpected = transfers.size() == 2 && !lookups.isCompletedExceptionally();
    assumeTrue(
        isAsExpected || longestStall.compareTo(MAX_STALL) < 0,
        "The link stalled for " + longestStall);
    assertThat(transfers.size()).as("transfer count").isEqualTo(2);
    assertThat(lookups).isCompleted();
  }

  /**
   * Divides the link equally among the connections, each of which sends its values in order.
   * Returns the longest time in which it sent nothing.
   */
  private Duration shareLinkUntil(CompletableFuture<?> lookups) throws InterruptedException {
    long longestStallNanos = 0;
    long lastNanos = System.nanoTime();
    while (!lookups.isDone()) {
      Thread.sleep(10);
      long nowNanos = System.nanoTime();
      long linkBytes = (nowNanos - lastNanos) * LINK_BYTES_PER_SECOND / 1_000_000_000;
      longestStallNanos = Math.max(longestStallNanos, nowNanos - lastNanos);
      lastNanos = nowNanos;
      Map<ScriptedServer, Transfer> active = new HashMap<>();
      transfers.stream()
          .filter(transfer -> transfer.remainingBytes > 0)
          .forEach(transfer -> active.putIfAbsent(transfer.server, transfer));
      active.values().forEach(transfer -> transfer.sendBytes(linkBytes / active.size()));
    }
    return Duration.ofNanos(longestStallNanos);
  }
}
