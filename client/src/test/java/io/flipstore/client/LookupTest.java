package io.flipstore.client;

import static io.flipstore.client.ScriptedCluster.TABLE;
import static io.flipstore.client.ScriptedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.client.ScriptedServer.Lookup;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.wire.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class LookupTest {
  @RegisterExtension final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void startServers() {
    cluster.startServers("a", "a", "b");
  }

  @Test
  void distinguishesPresentEmptyAndAbsentValues() {
    FlipstoreClient client = cluster.connectClient();
    assertThat(client.get(TABLE, "é").valueAsString()).isEqualTo("é@1");
    LookupResult absent = client.get(TABLE, "absent");
    assertThat(absent).isEqualTo(new LookupResult(1, null));
    assertThatThrownBy(absent::value).isInstanceOf(NoSuchElementException.class);
    cluster.setLookupHandlers(lookup -> lookup.sendValue(new byte[0]));
    assertThat(client.get(TABLE, "").value()).isEmpty();
    assertThat(client.getMetrics().lookupCount()).isEqualTo(3);
  }

  @Test
  void transfersLargestKeyAndValue() {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(value);
    cluster.setLookupHandlers(lookup -> lookup.sendValue(value));
    assertThat(cluster.connectClient().get(TABLE, new byte[Limits.MAX_KEY_BYTES]))
        .isEqualTo(new LookupResult(1, value));
  }

  @Test
  void returnsBatchInKeyOrderWhenRepliesAreReordered() {
    cluster.setLookupHandlers(lookup -> lookup.sendAnswerAfter(lookup.key.hashCode() % 7));
    List<String> keys =
        IntStream.range(0, FlipstoreClient.MAX_BATCH_KEYS).mapToObj(Integer::toString).toList();
    FlipstoreClient client = cluster.connectClient();
    assertThat(client.getAll(TABLE, keys).stream().map(LookupResult::valueAsString).toList())
        .isEqualTo(keys.stream().map(key -> key + "@1").toList());
    assertThat(client.getAll(TABLE, List.of())).isEmpty();
  }

  @Test
  void copiesKeyBeforeReturning() {
    byte[] key = "a".getBytes(UTF_8);
    CompletableFuture<LookupResult> future = cluster.connectClient().getAsync(TABLE, key);
    key[0] = 'b';
    assertThat(future.join().valueAsString()).isEqualTo("a@1");
  }

  @Test
  void rejectsInvalidArguments() {
    FlipstoreClient client = cluster.connectClient();
    assertThatIllegalArgumentException().isThrownBy(() -> client.get("", "key"));
    assertThatIllegalArgumentException().isThrownBy(() -> client.get(TABLE, "key", -1));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.get(TABLE, new byte[Limits.MAX_KEY_BYTES + 1]));
    assertThatIllegalArgumentException().isThrownBy(() -> client.getAll(TABLE, List.of(1)));
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            client.getAll(TABLE, Collections.nCopies(FlipstoreClient.MAX_BATCH_KEYS + 1, "key")));
    assertThatThrownBy(() -> client.get("other", "key")).isInstanceOf(UnknownTableException.class);
  }

  @Test
  void timesOutAndIgnoresLateReply() {
    CompletableFuture<Lookup> held = new CompletableFuture<>();
    cluster.setLookupHandlers(held::complete);
    FlipstoreClient client =
        cluster.connectClient(builder -> builder.timeout(Duration.ofSeconds(1)));
    assertThatThrownBy(() -> client.get(TABLE, "first")).isInstanceOf(LookupTimeoutException.class);
    cluster.setLookupHandlers(lookup -> {
      held.join().sendAnswer();
      lookup.sendAnswer();
    });
    assertThat(client.get(TABLE, "second").valueAsString()).isEqualTo("second@1");
    assertThat(client.getMetrics().errorCount()).isEqualTo(1);
  }

  @Test
  void boundsPendingLookupsAndFailsThemOnClose() {
    cluster.setLookupHandlers(lookup -> {});
    FlipstoreClient client = cluster.connectClient(builder -> builder.maxPendingLookups(2));
    CompletableFuture<?> pending = client.getAllAsync(TABLE, List.of("a", "b"));
    assertThatThrownBy(() -> client.get(TABLE, "c")).isInstanceOf(OverloadedException.class);
    client.close();
    assertThatThrownBy(pending::join).hasCauseInstanceOf(ClientClosedException.class);
    assertThatThrownBy(() -> client.get(TABLE, "c")).isInstanceOf(ClientClosedException.class);
    assertThat(client.getMetrics().pendingLookupCount()).isZero();
  }

  @Test
  void refusesBlockingCallOnIoThread() {
    CompletableFuture<Lookup> held = new CompletableFuture<>();
    cluster.setLookupHandlers(held::complete);
    FlipstoreClient client = cluster.connectClient();
    CompletableFuture<?> nested = client.getAsync(TABLE, "a").thenRun(() -> client.get(TABLE, "b"));
    held.join().sendAnswer();
    assertThatThrownBy(nested::join).hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void keepsInterruptStatus() {
    cluster.setLookupHandlers(lookup -> {});
    FlipstoreClient client = cluster.connectClient();
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> client.get(TABLE, "key"))
        .isInstanceOf(LookupInterruptedException.class);
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void sharesThreadsAndReleasesEverythingOnClose() {
    List<FlipstoreClient> clients =
        Stream.generate(() -> cluster.connectClient()).limit(40).toList();
    assertThat(countIoThreads()).isBetween(1L, 16L);
    clients.forEach(FlipstoreClient::close);
    waitUntil(() -> countIoThreads() == 0);
    waitUntil(() -> cluster.servers.stream().allMatch(server -> server.getConnectionCount() == 0));
  }

  @Test
  void presentsRotatedTokenOnOpenConnections(@TempDir Path directory) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "first\n");
    cluster.servers.forEach(server -> server.acceptedTokens = Set.of("first", "second"));
    FlipstoreClient client = cluster.connectClient(builder -> builder.tokenFile(tokenFile));
    Files.writeString(tokenFile, "second");
    waitUntil(() -> cluster.servers.get(0).getPresentedTokens().equals(List.of("second")));

    Files.writeString(tokenFile, "third");
    cluster.servers.forEach(server -> server.acceptedTokens = Set.of("third"));
    assertThat(client.get(TABLE, "key").isPresent()).isTrue();

    cluster.servers.forEach(server -> server.acceptedTokens = Set.of());
    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(cluster::connectClient).isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void reportsMissingReadRightWithoutRetry() {
    cluster.setLookupHandlers(lookup -> lookup.sendError(ErrorCode.PERMISSION_DENIED, 0));
    FlipstoreClient client = cluster.connectClient();
    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(AccessDeniedException.class);
    assertThat(client.getMetrics().retryCount()).isZero();
  }

  @Test
  void reportsAnExceededRateWithoutRetry() {
    cluster.setLookupHandlers(lookup -> lookup.sendError(ErrorCode.RATE_LIMITED, 0));
    FlipstoreClient client = cluster.connectClient();
    assertThatThrownBy(() -> client.get(TABLE, "key")).isInstanceOf(RateLimitedException.class);
    assertThat(client.getMetrics().retryCount()).isZero();
  }

  private static long countIoThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("flipstore-client-io"))
        .count();
  }
}
