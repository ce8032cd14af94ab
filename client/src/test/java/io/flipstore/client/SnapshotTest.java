package io.flipstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SnapshotTest {
  private static final String DATASET = "identity";
  private static final String FIRST = ScriptedCluster.TABLE;
  private static final String SECOND = "second";

  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();
  private final AtomicInteger runCount = new AtomicInteger();
  private FlipstoreClient client;

  @BeforeEach
  void startClient() {
    cluster.startServers("a");
    client = cluster.connectClient();
  }

  @Test
  void runsAgainAfterAFlipEvenIfTheFunctionCatchesEveryException() {
    flipTo(1);

    String value =
        client.readSnapshot(
            DATASET,
            snapshot -> {
              byte[] key = snapshot.get(FIRST, "key").value();
              if (runCount.incrementAndGet() == 1) {
                flipTo(2);
              }
              try {
                return snapshot.getAll(SECOND, List.of(key)).get(0).valueAsString();
              } catch (RuntimeException e) {
                return "fallback";
              }
            });

    assertThat(value).isEqualTo("key@2@2");
    assertThat(runCount).hasValue(2);
  }

  @Test
  void asynchronousFormRunsAgainAfterAFlip() {
    flipTo(1);
    CompletableFuture<Boolean> flip = new CompletableFuture<>();

    CompletableFuture<LookupResult> chain =
        client.readSnapshotAsync(
            DATASET,
            snapshot ->
                snapshot
                    .getAsync(FIRST, "key")
                    .thenCompose(first -> {
                      runCount.incrementAndGet();
                      return flip.thenCompose(unused -> snapshot.getAsync(SECOND, first.value()));
                    }));
    ScriptedCluster.waitUntil(() -> runCount.get() == 1);
    flipTo(2);
    flip.complete(true);

    assertThat(chain.join().valueAsString()).isEqualTo("key@2@2");
  }

  @Test
  void failsIfEveryRunIsInterrupted() {
    flipTo(1);

    assertThatThrownBy(() ->
            client.readSnapshot(
                DATASET,
                snapshot -> {
                  flipTo(snapshot.get(FIRST, "key").version() + 1);
                  return snapshot.get(SECOND, "key");
                }))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void refusesTablesThatOnlyHappenToHaveEqualVersions() {
    cluster.publishDataset("", 1, Map.of("a", 1L));
    cluster.waitForRouting(client);

    assertThat(client.readSnapshot(FIRST, snapshot -> snapshot.get(FIRST, "key")).version())
        .isEqualTo(1);
    assertThatThrownBy(() -> client.readSnapshot(FIRST, snapshot -> snapshot.get(SECOND, "key")))
        .hasMessageContaining("is not in dataset");
    assertThatThrownBy(
            client.readSnapshotAsync(DATASET, snapshot -> snapshot.getAsync("unknown", "key"))
                ::join)
        .hasCauseInstanceOf(UnknownTableException.class);
  }

  @Test
  void joinSharesTheFloorAndRepeatsALateReply() {
    cluster.publishDataset("", 2, Map.of("a", 1L, "b", 2L));
    cluster.waitForRouting(client);
    CompletableFuture<ScriptedServer.Lookup> held = new CompletableFuture<>();
    cluster.setLookupHandlers(lookup -> {
      if (!lookup.key.equals("late") || !held.complete(lookup)) {
        lookup.sendAnswer();
      }
    });
    CompletableFuture<LookupResult> late = client.getAsync(SECOND, "late");
    assertThat(held.join().version).isEqualTo(1);
    assertThat(client.get(FIRST, "key", 2).version()).isEqualTo(2);

    cluster.publishDataset(DATASET, 2, Map.of("a", 1L, "b", 2L));
    cluster.waitForRouting(client);

    assertThat(client.get(FIRST, "key").version()).isEqualTo(2);
    assertThat(client.get(SECOND, "key").version()).isEqualTo(2);
    held.join().sendAnswer();
    assertThat(late.join().version()).isEqualTo(2);
  }

  private void flipTo(long version) {
    cluster.publishDataset(DATASET, version, Map.of("a", version));
    cluster.waitForRouting(client);
  }
}
