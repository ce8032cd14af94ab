package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.embedding.RequestObserver;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.fields.FieldSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a key, and then each value as the key of the next table, all in one version of their
 * dataset. If a later table answers from a newer version, the chain starts again in that version,
 * within the same timeout. Confined to the connection's event loop.
 */
final class ChainLookup {
  /** Observes each lookup of the chain. */
  interface Observer extends RequestObserver {
    /** Sets the fields that the next lookup asks for. */
    void setFields(@Nullable FieldSelection fields);
  }

  private final EmbeddedClient client;
  private final TableRead read;
  private final Observer observer;
  private final long deadlineNanos;
  private final List<LookupResult> results = new ArrayList<>();
  private final CompletableFuture<List<LookupResult>> future = new CompletableFuture<>();

  private ChainLookup(EmbeddedClient client, TableRead read, Duration timeout, Observer observer) {
    this.client = client;
    this.read = read;
    this.observer = observer;
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Returns one result for each table. All that follow an absent key are absent too. */
  static CompletableFuture<List<LookupResult>> startChain(
      EmbeddedClient client, TableRead read, Duration timeout, Observer observer) {
    ChainLookup chain = new ChainLookup(client, read, timeout, observer);
    chain.startLookup(read.keys.getFirst(), read.minVersion);
    return chain.future;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches the chain's future.
  private void startLookup(byte[] key, long minVersion) {
    int index = results.size();
    observer.setFields(index == read.chainedTables.size() ? read.fields : null);
    client
        .getAllAsync(
            index == 0 ? read.table : read.chainedTables.get(index - 1),
            List.of(key),
            minVersion,
            Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime())),
            observer)
        .thenAccept(answers -> continueChain(answers.getFirst()))
        .exceptionally(failure -> {
          future.completeExceptionally(failure);
          return null;
        });
  }

  private void continueChain(LookupResult result) {
    if (observer.isAbandoned()) {
      throw new CancellationException();
    }
    checkDataset();
    long version = result.version();
    if (!results.isEmpty() && version != results.getFirst().version()) {
      results.clear();
      observer.recordRestart();
      startLookup(read.keys.getFirst(), version);
      return;
    }
    results.add(result);
    byte[] nextKey = result.valueOrNull();
    int tableCount = 1 + read.chainedTables.size();
    if (results.size() < tableCount && nextKey != null && nextKey.length <= Limits.MAX_KEY_BYTES) {
      startLookup(nextKey, version);
      return;
    }
    while (results.size() < tableCount) {
      results.add(new LookupResult(version, null));
    }
    future.complete(results);
  }

  /** Runs after an answer, when the client is known to have routing. */
  private void checkDataset() {
    String dataset = client.getDataset(read.table);
    for (String table : read.chainedTables) {
      if (!client.getDataset(table).equals(dataset)) {
        throw new IllegalArgumentException(
            "Table '%s' is not in one dataset with table '%s', which a chain needs"
                .formatted(table, read.table));
      }
    }
  }
}
