package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.TableRouting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallArgumentTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();
  private FlipstoreClient client;

  @BeforeEach
  void startClient() {
    cluster.startServers("a");
    client = cluster.connectClient();
  }

  @ParameterizedTest
  @ValueSource(strings = {"who\uD83D", "\uDE00who", "\uDE00\uD83D"})
  @SuppressWarnings("FutureReturnValueIgnored") // Each call throws.
  void refusesAKeyWithAnUnpairedSurrogate(String key) {
    Duration timeout = ScriptedCluster.LONG_DURATION;
    List<ThrowingCallable> calls =
        List.of(
            () -> client.get(TABLE, key),
            () -> client.get(TABLE, key, timeout),
            () -> client.getAsync(TABLE, key),
            () -> client.getAsync(TABLE, key, timeout),
            () -> client.getAll(TABLE, List.of("valid", key)),
            () -> client.readSnapshot(TABLE, snapshot -> snapshot.get(TABLE, key)),
            () -> client.readSnapshot(TABLE, snapshot -> snapshot.getAsync(TABLE, key)));

    assertThat(calls)
        .allSatisfy(call ->
            assertThatIllegalArgumentException()
                .isThrownBy(call)
                .withMessageContaining("unpaired surrogate"));
    assertThat(cluster.getLookupCounts()).containsExactly(0);
  }

  @Test
  void sendsASurrogatePairInUtf8() {
    assertThat(client.get(TABLE, "who😀").valueAsString()).isEqualTo("who😀@1");
  }

  @Test
  void snapshotRefusesAnOutsideTableWithALowerVersion() {
    TableRouting first = cluster.createRouting(1, Map.of("a", 1L)).tables().get(TABLE);
    Routing routing = cluster.createRouting(2, Map.of("a", 2L));
    Map<String, TableRouting> tables =
        Map.of(
            TABLE,
            routing.tables().get(TABLE),
            "outside",
            new TableRouting("outside", first.activeVersions(), first.versions()));
    cluster
        .servers
        .get(0)
        .publishRouting(
            new Routing(
                routing.clusterId(), routing.revision(), routing.servers(), Map.of(), tables));
    cluster.waitForRouting(client);

    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            client.readSnapshot(
                TABLE, snapshot -> snapshot.get("outside", snapshot.get(TABLE, "key").value())))
        .withMessageContaining("is not in dataset");
  }
}
