package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.control.heartbeat.TransferTurnRules;
import io.flipstore.server.lookup.BootClock;
import io.flipstore.service.RepeatedErrorLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the pending deletions one at a time. Owned by the reconciler's thread. */
final class DeletionScheduler {
  /** Longer than any turn of another group. A purge or a publish may be waiting for a deletion. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(90);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(DeletionScheduler.class));
  private final LocalFiles files;
  private final TransferPool pool;
  private @Nullable FileDeletion running;
  private long permittedAtNanos = BootClock.readNanos();

  DeletionScheduler(LocalFiles files, TransferPool pool) {
    this.files = files;
    this.pool = pool;
  }

  boolean hasPendingDeletions() {
    return files.getBuilds().stream().anyMatch(build -> !build.deletions.isEmpty());
  }

  void scheduleDeletion(boolean hasTurn, long nowNanos) {
    long pendingBytes = files.getBuilds().stream().mapToLong(LocalBuild::getDeletionBytes).sum();
    if (hasTurn || pendingBytes <= TransferTurnRules.SMALL_WORK_BYTES) {
      permittedAtNanos = nowNanos;
    } else if (nowNanos - permittedAtNanos < MAX_DELAY_NANOS) {
      if (running != null) {
        running.requestPause();
      }
      return;
    }
    if (running == null) {
      startNextDeletion(nowNanos);
    }
  }

  private void startNextDeletion(long nowNanos) {
    for (LocalBuild build : files.getBuilds()) {
      for (FileDeletion deletion : build.deletions) {
        if (!deletion.isAwaitingRetry(nowNanos)) {
          startDeletion(build, deletion);
          return;
        }
      }
    }
  }

  private void startDeletion(LocalBuild build, FileDeletion deletion) {
    running = deletion;
    pool.startAttempt(
        deletion,
        failure -> {
          running = null;
          if (failure != null) {
            errorLog.warn("Cannot delete a file of build " + build.key, failure);
          } else if (deletion.isComplete()) {
            build.deletions.remove(deletion);
          }
        });
  }
}
