package io.flipstore.client.embedding;

import io.flipstore.protocol.fields.FieldSelection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one call, so that an embedding program can bound its memory. All methods run on the event
 * loop of the call. A call that its observer ends fails with {@link
 * java.util.concurrent.CancellationException}, and counts as no error.
 */
public interface RequestObserver {
  /** Returns an observer that limits nothing, and passes the call's trace to {@code receiver}. */
  static RequestObserver forTrace(Consumer<CallTrace> receiver) {
    return new RequestObserver() {
      @Override
      public boolean needsTrace() {
        return true;
      }

      @Override
      public void recordTrace(CallTrace trace) {
        receiver.accept(trace);
      }

      @Override
      public boolean tryKeepAnswer(int valueBytes) {
        return true;
      }

      @Override
      public void recordDroppedValue(int valueBytes) {}

      @Override
      public void recordRestart() {}

      @Override
      public void recordRoutingWait() {}

      @Override
      public boolean isAbandoned() {
        return false;
      }
    };
  }

  /** Reports the answer to one key, and returns false to end the call instead of keeping it. */
  boolean tryKeepAnswer(int valueBytes);

  /** Reports that the {@link TransferBudget} refused a value, which ends the call. */
  void recordDroppedValue(int valueBytes);

  /** Reports that the answers so far were discarded, and that all keys are requested again. */
  void recordRestart();

  /**
   * Reports that the call waits for newer routing. It then uses no server, and no longer counts
   * toward {@code max_pending_lookups}.
   */
  void recordRoutingWait();

  /** Returns true to end a call that waits for routing. It is polled twice a second. */
  boolean isAbandoned();

  default boolean needsTrace() {
    return false;
  }

  /** Explains the call before its future completes, if it {@link #needsTrace}. */
  default void recordTrace(CallTrace trace) {}

  /** Returns the selection whose projections the call asks for, or null for whole values. */
  default @Nullable FieldSelection getFields() {
    return null;
  }

  default ProxiedCaller getCaller() {
    return ProxiedCaller.NONE;
  }
}
