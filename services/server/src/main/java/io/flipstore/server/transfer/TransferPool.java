package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.lookup.system.Libc;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs transfers on low-priority threads, which end when idle. Only the {@link FileReconciler}'s
 * thread calls it, and the schedulers bound the number of running transfers.
 */
final class TransferPool {
  private static final long IDLE_TIMEOUT_SECONDS = 10;
  private static final long STOP_TIMEOUT_SECONDS = 1;
  private static final Logger LOG = LoggerFactory.getLogger(TransferPool.class);
  private static final RepeatedErrorLog ERRORS = new RepeatedErrorLog(LOG);

  /** Receives the end of an attempt. {@code failure} is null if it completed or was paused. */
  @FunctionalInterface
  interface Listener {
    void handleResult(@Nullable Throwable failure);
  }

  private final Set<Transfer> running = new HashSet<>();
  private final Executor resultExecutor;
  private final ExecutorService threads;

  TransferPool(ServerSettings.TransferPriority priority, Executor resultExecutor) {
    this.resultExecutor = resultExecutor;
    threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_TIMEOUT_SECONDS,
            SECONDS,
            new SynchronousQueue<>(),
            worker ->
                Thread.ofPlatform()
                    .name("transfer")
                    .daemon()
                    .unstarted(() -> {
                      setThreadPriority(priority);
                      worker.run();
                    }));
  }

  void startAttempt(Transfer transfer, Listener listener) {
    transfer.beginAttempt();
    running.add(transfer);
    try {
      threads.execute(() -> endAttempt(transfer, listener, runAttempt(transfer)));
    } catch (OutOfMemoryError e) {
      // No thread could be created.
      endAttempt(transfer, listener, e);
    }
  }

  private void endAttempt(Transfer transfer, Listener listener, @Nullable Throwable failure) {
    resultExecutor.execute(() -> {
      running.remove(transfer);
      transfer.endAttempt(failure != null, BootClock.readNanos());
      listener.handleResult(failure);
    });
  }

  /** Pauses all transfers and waits briefly for them. */
  void stopTransfers() throws InterruptedException {
    running.forEach(Transfer::requestPause);
    threads.shutdown();
    if (!threads.awaitTermination(STOP_TIMEOUT_SECONDS, SECONDS)) {
      LOG.info("Abandoning a blocked transfer");
    }
  }

  private static void setThreadPriority(ServerSettings.TransferPriority priority) {
    int policy =
        switch (priority) {
          case NORMAL -> Libc.SCHED_OTHER;
          case BATCH -> Libc.SCHED_BATCH;
          case IDLE -> Libc.SCHED_IDLE;
        };
    int result =
        Libc.IS_AVAILABLE
            ? Libc.setThreadScheduling(Libc.CURRENT_THREAD, policy, /* timeSliceNanos= */ 0)
            : 0;
    if (result != 0) {
      ERRORS.warn("Transfers run at normal priority: sched_setattr failed with errno " + -result);
    }
  }

  private static @Nullable Throwable runAttempt(Transfer transfer) {
    try {
      transfer.runAttempt();
      return null;
    } catch (IOException | RuntimeException | Error e) {
      // An Error, such as a lack of native memory, must end the attempt too, or it would keep its
      // slot.

      return e;
    }
  }
}
