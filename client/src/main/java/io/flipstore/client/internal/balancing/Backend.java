package io.flipstore.client.internal.balancing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.client.internal.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * One server as replica selection sees it: its windows, and whether it is ejected. Confined to one
 * event loop.
 *
 * <p>A slow answer cannot tell a slow server from a slow link or client, but a duplicate can: if it
 * was sent later and answered first, the first server was the problem. Only such losses eject a
 * server.
 *
 * @param <T> the lookups that wait in its windows
 */
public final class Backend<T extends TimerQueue.Entry> {
  private static final long MAX_EJECTION_NANOS = SECONDS.toNanos(2);

  private static final long LOSS_MEMORY_NANOS = SECONDS.toNanos(10);

  public final Endpoint endpoint;

  /** Whether the client's last late answers all came from this server. */
  public boolean hasLastLateAnswers;

  private final SendWindow<T> interactiveWindow;
  private final SendWindow<T> batchWindow;
  private final SendWindow<T> largeValueWindow;

  /**
   * Servers delay a proxy's batch callers, whose lookups must not fill the window of the others.
   */
  private @Nullable SendWindow<T> batchCallerWindow;

  private final long startNanos;
  private boolean isLosing;
  private boolean hasAnsweredSinceLoss;
  private long firstLossNanos;
  private long lastLossNanos;

  Backend(Endpoint endpoint, long nowNanos) {
    this.endpoint = endpoint;
    lastLossNanos = nowNanos - LOSS_MEMORY_NANOS;
    interactiveWindow =
        new SendWindow<>(
            this, /* minSize= */ 1, /* initialSize= */ 512, /* maxSize= */ 8192, nowNanos);
    startNanos = nowNanos;
    batchWindow = createBatchWindow();
    largeValueWindow =
        new SendWindow<>(this, /* minSize= */ 2, /* initialSize= */ 8, /* maxSize= */ 8, nowNanos);
  }

  public SendWindow<T> getWindow(ReplicaSelector.Lookup lookup) {
    return switch (lookup.getLane()) {
      case INTERACTIVE -> interactiveWindow;
      case BATCH -> lookup.isFromBatchCaller() ? getBatchCallerWindow() : batchWindow;
      case LARGE_VALUE -> largeValueWindow;
    };
  }

  private SendWindow<T> getBatchCallerWindow() {
    if (batchCallerWindow == null) {
      batchCallerWindow = createBatchWindow();
    }
    return batchCallerWindow;
  }

  private SendWindow<T> createBatchWindow() {
    return new SendWindow<>(
        this, /* minSize= */ 48, /* initialSize= */ 128, /* maxSize= */ 8192, startNanos);
  }

  /** Records that another replica answered a lookup that this one got first. */
  public void recordLoss(long nowNanos) {
    if (!isLosing || hasAnsweredSinceLoss) {
      firstLossNanos = nowNanos;
    }
    isLosing = true;
    hasAnsweredSinceLoss = false;
    lastLossNanos = nowNanos;
    endpoint.recordLostRace(nowNanos);
  }

  /** Returns whether it has given no timely answer since its last loss. */
  public boolean isLosing() {
    return isLosing;
  }

  /** Returns whether there is evidence that it is slower than the other servers. */
  public boolean isSuspected(long nowNanos) {
    return hasLastLateAnswers || nowNanos - lastLossNanos < LOSS_MEMORY_NANOS;
  }

  /**
   * Records that it answered a lookup first. Losses with such answers between them are no series.
   */
  public void recordFirstAnswer(long sentNanos) {
    hasAnsweredSinceLoss |= sentNanos - lastLossNanos > 0;
  }

  /** Records that it answered a lookup first, and before a hedge was due. */
  public void recordTimelyAnswer() {
    isLosing = false;
  }

  /**
   * Returns whether it has sent nothing since its last loss, or that loss is recent: a server is
   * avoided for twice as long as it has lost every race. That suits busy and sparse clients alike.
   */
  public boolean isEjected(long nowNanos) {
    return isLosing
        && nowNanos - lastLossNanos
            < Math.max(
                endpoint.getReplyWaitNanos(nowNanos),
                Math.min(MAX_EJECTION_NANOS, 2 * (lastLossNanos - firstLossNanos)));
  }

  /** Returns whether keys of large batches, or large values, are in flight. */
  public boolean hasBulkLookups() {
    return !batchWindow.isIdle()
        || !largeValueWindow.isIdle()
        || (batchCallerWindow != null && !batchCallerWindow.isIdle());
  }

  public boolean isSheddingLoad(long nowNanos) {
    return endpoint.load.getShare(nowNanos) > 0;
  }
}
