package io.flipstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flipstore.client.ClientMetrics;
import io.flipstore.client.LookupResult;
import io.flipstore.client.UnavailableException;
import io.flipstore.client.UnknownTableException;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.embedding.RequestObserver;
import io.flipstore.client.embedding.TransferBudget;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.LookupHistogram;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A client in which each key is its own value, except the key "absent". */
final class ScriptedClient implements EmbeddedClient {
  record Call(
      List<?> keys,
      long minVersion,
      CompletableFuture<List<LookupResult>> future,
      RequestObserver observer,
      Executor eventLoop) {
    void completeAt(long version) {
      future.complete(
          keys.stream()
              .map(byte[].class::cast)
              .map(key ->
                  new LookupResult(
                      version,
                      "00000000000000ab",
                      new String(key, ISO_8859_1).equals("absent") ? null : key))
              .toList());
    }
  }

  final AtomicInteger callCount = new AtomicInteger();
  private final Queue<CompletableFuture<?>> pendingFutures = new ConcurrentLinkedQueue<>();
  volatile Duration lastTimeout;
  volatile Consumer<Call> callHandler = call -> call.completeAt(Math.max(1, call.minVersion()));

  void failPendingCalls() {
    pendingFutures.forEach(
        future -> future.completeExceptionally(new UnavailableException("closed")));
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion, Duration timeout, RequestObserver observer) {
    lastTimeout = timeout;
    callCount.incrementAndGet();
    Call call =
        new Call(
            keys,
            minVersion,
            new CompletableFuture<>(),
            observer,
            ThreadExecutorMap.currentExecutor());
    pendingFutures.add(call.future());
    switch (Limits.checkTableName(table)) {
      case "unknown" -> call.future().completeExceptionally(new UnknownTableException("no table"));
      case "down" -> call.future().completeExceptionally(new UnavailableException("no replica"));
      default -> callHandler.accept(call);
    }
    // Like the real client, complete on the event loop that started the lookup.
    return call.future()
        .whenCompleteAsync(
            (results, failure) -> {
              if (failure == null
                  && !results.stream()
                      .allMatch(result ->
                          observer.tryKeepAnswer(result.isPresent() ? result.value().length : 0))) {
                throw new CancellationException();
              }
            },
            call.eventLoop());
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion, Duration timeout) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void awaitStartup() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setTransferBudget(TransferBudget budget) {
    throw new UnsupportedOperationException();
  }

  @Override
  public String getRoutingClusterId() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, LookupHistogram> getLookupHistograms() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void raiseFloor(String table, long version) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setRoutingPreparer(Consumer<Routing> preparer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public String findReadinessFailure() {
    throw new UnsupportedOperationException();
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
