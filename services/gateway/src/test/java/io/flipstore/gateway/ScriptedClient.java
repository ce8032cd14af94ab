package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flipstore.client.ClientMetrics;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.client.UnavailableException;
import io.flipstore.client.UnknownTableException;
import io.flipstore.protocol.Limits;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A client in which each key is its own value, except the key "absent". */
final class ScriptedClient implements FlipstoreClient {
  record Call(List<?> keys, long minVersion, CompletableFuture<List<LookupResult>> future) {
    void completeAt(long version) {
      future.complete(
          keys.stream()
              .map(byte[].class::cast)
              .map(key ->
                  new LookupResult(
                      version, new String(key, ISO_8859_1).equals("absent") ? null : key))
              .toList());
    }
  }

  final AtomicInteger callCount = new AtomicInteger();
  volatile Duration lastTimeout;
  volatile Consumer<Call> callHandler = call -> call.completeAt(Math.max(1, call.minVersion()));

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion) {
    callCount.incrementAndGet();
    Call call = new Call(keys, minVersion, new CompletableFuture<>());
    switch (Limits.checkTableName(table)) {
      case "unknown" -> call.future().completeExceptionally(new UnknownTableException("no table"));
      case "down" -> call.future().completeExceptionally(new UnavailableException("no replica"));
      default -> callHandler.accept(call);
    }
    // Like the real client, complete on the event loop that started the lookup.
    return call.future().whenCompleteAsync((_, _) -> {}, ThreadExecutorMap.currentExecutor());
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion, Duration timeout) {
    lastTimeout = timeout;
    return getAllAsync(table, keys, minVersion);
  }

  @Override
  public List<LookupResult> getAll(String table, List<?> keys, long minVersion, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<LookupResult> getAll(String table, List<?> keys, long minVersion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LookupResult get(String table, byte[] key, long minVersion, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LookupResult get(String table, byte[] key, long minVersion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<LookupResult> getAsync(String table, byte[] key, long minVersion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<LookupResult> getAsync(
      String table, byte[] key, long minVersion, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  /** The tables "d.first" and "d.second" are in dataset "d". */
  @Override
  public String getDataset(String table) {
    return table.startsWith("d.") ? "d" : table;
  }

  @Override
  public ClientMetrics getMetrics() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
