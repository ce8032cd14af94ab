package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.runtime.Errors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs blob store calls on their own threads, so that a caller with a short timeout can poll for a
 * slow one. Calls with the same key share one execution. Thread-safe.
 */
public final class BackgroundCalls<K, V> {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration UNREAD_RESULT_LIFETIME = Duration.ofSeconds(10);

  private record Call<V>(FutureTask<V> task, AtomicLong finishNanos) {
    boolean isOlderThan(Duration lifetime) {
      return task.isDone() && System.nanoTime() - finishNanos.get() >= lifetime.toNanos();
    }
  }

  private final Map<K, Call<V>> calls = new ConcurrentHashMap<>();
  private final Duration resultLifetime;

  /** A successful result is returned again for {@code resultLifetime}; a failure only once. */
  public BackgroundCalls(Duration resultLifetime) {
    this.resultLifetime = resultLifetime;
  }

  /**
   * Starts {@code callable} unless {@code key} has a call, and waits briefly.
   *
   * @return empty while the call is running
   * @throws AdminException if the call failed
   */
  public Optional<V> pollResult(K key, Callable<V> callable) {
    calls.values().removeIf(call -> call.isOlderThan(resultLifetime.plus(UNREAD_RESULT_LIFETIME)));
    Call<V> call = calls.computeIfAbsent(key, _ -> startCall(callable));
    try {
      V result = call.task().get(POLL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (call.isOlderThan(resultLifetime)) {
        calls.remove(key, call);
      }
      return Optional.of(result);
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (ExecutionException e) {
      calls.remove(key, call);
      throw e.getCause() instanceof AdminException error
          ? error
          : new AdminException(AdminException.Code.BLOB_STORE_ERROR, Errors.describe(e));
    }
  }

  List<K> getRunningKeys() {
    return calls.entrySet().stream()
        .filter(entry -> !entry.getValue().task().isDone())
        .map(Map.Entry::getKey)
        .toList();
  }

  public void discardResult(K key) {
    calls.remove(key);
  }

  private Call<V> startCall(Callable<V> callable) {
    AtomicLong finishNanos = new AtomicLong();
    FutureTask<V> task =
        new FutureTask<>(() -> {
          try {
            return callable.call();
          } finally {
            finishNanos.set(System.nanoTime());
          }
        });
    Thread.ofVirtual().name("blob-store-call").start(task);
    return new Call<>(task, finishNanos);
  }
}
