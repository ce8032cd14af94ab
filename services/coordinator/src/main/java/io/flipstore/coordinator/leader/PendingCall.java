package io.flipstore.coordinator.leader;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.protocol.Durations;
import io.flipstore.reconciler.Reconciler;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** A request on its way through one cycle of the {@link LeaderLoop}. */
final class PendingCall<T> {
  private final Function<Reconciler, Supplier<T>> command;
  private final CompletableFuture<T> future = new CompletableFuture<>();
  private Runnable completion = () -> {};

  /** {@code command} runs before the commit, and the supplier that it returns after it. */
  PendingCall(Function<Reconciler, Supplier<T>> command) {
    this.command = command;
  }

  void runCommand(Reconciler reconciler) {
    try {
      Supplier<T> result = command.apply(reconciler);
      completion = () -> future.complete(result.get());
    } catch (AdminException e) {
      // A refusal is also a statement about the state, so it too waits for the commit.
      completion = () -> future.completeExceptionally(e);
    }
  }

  void releaseResult() {
    completion.run();
  }

  void abortCall() {
    refuseCall("its term as leader has ended");
  }

  void refuseCall(String reason) {
    future.completeExceptionally(createUnavailableError(reason));
  }

  T waitForResult(Duration timeout) {
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw (AdminException) Objects.requireNonNull(e.getCause());
    } catch (TimeoutException e) {
      throw createUnavailableError("no write committed within " + Durations.format(timeout));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createUnavailableError("it is shutting down");
    }
  }

  static AdminException createUnavailableError(String reason) {
    return new AdminException(AdminException.Code.UNAVAILABLE, reason);
  }
}
