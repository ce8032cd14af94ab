package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.LONG_DURATION;
import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The scripted server sends whole values, as one of release 0.4.0 does. */
class FieldLookupTest {
  private static final String ROW = "{\"a\":\"x\",\"b\":2,\"c\":null}";

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServer() {
    cluster.startServers("a");
    cluster.setLookupHandlers(lookup -> {
      if (lookup.key.equals("row")) {
        lookup.sendValueWithLease(ROW.getBytes(UTF_8), LONG_DURATION);
      } else {
        lookup.sendAnswer();
      }
    });
  }

  @Test
  void clientProjectsWhatTheServerDidNot() {
    List<LookupResult> results =
        cluster
            .connectClient()
            .getAllFields(TABLE, List.of("row", "absent"), List.of("c", "a", "missing"));

    assertThat(results.get(0).valueAsString()).isEqualTo("{\"a\":\"x\",\"c\":null}");
    assertThat(results.get(0).getField("a")).isEqualTo("x");
    assertThat(results.get(0).getField("b")).isNull();
    assertThat(results.get(1).isPresent()).isFalse();
  }

  @Test
  void valueThatIsNoObjectIsAnError() {
    FlipstoreClient client = cluster.connectClient();

    assertThatThrownBy(() -> client.getAllFields(TABLE, List.of("row", "text"), List.of("a")))
        .isInstanceOf(ValueTypeException.class)
        .hasMessageContaining("index 1");
    assertThatThrownBy(client.getFieldsAsync(TABLE, "text", List.of("a"))::join)
        .hasCauseInstanceOf(ValueTypeException.class);
    assertThatThrownBy(() -> client.get(TABLE, "text").getField("a"))
        .isInstanceOf(ValueTypeException.class);
    assertThatThrownBy(() -> client.getFieldsAsync(TABLE, "row", List.of()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  /** A pause can expire an answer at any time, so the round repeats until all three calls hit. */
  @Test
  void cacheKeepsProjectionsAndTheWholeValueApart() {
    FlipstoreClient client = cluster.connectClient();
    waitUntil(() -> {
      long previousCount = client.getMetrics().cacheHitCount();
      assertThat(client.getFields(TABLE, "row", List.of("a")).valueAsString())
          .isEqualTo("{\"a\":\"x\"}");
      assertThat(client.get(TABLE, "row").valueAsString()).isEqualTo(ROW);
      assertThat(client.getFields(TABLE, "row", List.of("b")).valueAsString())
          .isEqualTo("{\"b\":2}");
      return client.getMetrics().cacheHitCount() == previousCount + 3;
    });
  }
}
