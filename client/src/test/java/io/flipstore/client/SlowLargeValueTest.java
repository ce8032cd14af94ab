package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.protocol.wire.FrameType;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowLargeValueTest {
  private static final int VALUE_BYTES = 100_000;

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void readsFromAnotherZoneWhenAValueArrivesTooSlowlyForItsTimeout() {
    cluster.startServers("a", "b");
    cluster.servers.get(0).lookupHandler =
        lookup -> {
          if (lookup.isOnLargeValueConnection()) {
            lookup.sendValueByteByByte(VALUE_BYTES, /* intervalMillis= */ 10);
          } else {
            lookup.sendEmptyFrame(FrameType.LARGE_VALUE);
          }
        };
    cluster.servers.get(1).lookupHandler = lookup -> lookup.sendValue(new byte[VALUE_BYTES]);
    FlipstoreClient client =
        cluster.connectClient(builder ->
            builder.minHedgeDelay(Duration.ofSeconds(2)).maxHedgeDelay(Duration.ofSeconds(2)));
    cluster.waitForConnections(client);

    assertThat(client.get(TABLE, "key").value()).hasSize(VALUE_BYTES);
    assertThat(client.getMetrics().crossZoneAnswerCount()).isOne();
  }
}
