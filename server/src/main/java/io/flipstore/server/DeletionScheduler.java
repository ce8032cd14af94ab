package io.flipstore.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.service.RepeatedErrorLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs the pending deletions one at a time. Owned by the reconciler's thread. */
final class DeletionScheduler {
  /** Deletion earns a group no turn, and a purge or a publish may be waiting for it. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(60);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(DeletionScheduler.class));
  private final LocalFiles files;
  private final TransferPool pool;
  private @Nullable FileDeletion running;
  private long pendingSinceNanos;

  DeletionScheduler(LocalFiles files, TransferPool pool) {
    this.files = files;
    this.pool = pool;
  }

  void scheduleDeletion(boolean isPermitted, long nowNanos) {
    if (files.getBuilds().stream().allMatch(build -> build.deletions.isEmpty())) {
      pendingSinceNanos = nowNanos;
      return;
    }
    long maxBytes =
        isPermitted || nowNanos - pendingSinceNanos >= MAX_DELAY_NANOS
            ? Long.MAX_VALUE
            : TransferTurns.SMALL_WORK_BYTES;
    if (running != null) {
      if (running.getRemainingBytes() > maxBytes) {
        running.requestPause();
      }
      return;
    }
    for (LocalBuild build : files.getBuilds()) {
      for (FileDeletion deletion : build.deletions) {
        if (deletion.getRemainingBytes() <= maxBytes && !deletion.isAwaitingRetry(nowNanos)) {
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
