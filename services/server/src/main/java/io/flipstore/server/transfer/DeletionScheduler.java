package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.adminapi.heartbeat.TransferTurnRules;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.storage.Volume;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.LoggerFactory;

/** Runs the pending deletions, one at a time on each disk. Owned by the reconciler's thread. */
final class DeletionScheduler {
  /** Longer than any turn of another group. A purge or a publish may be waiting for a deletion. */
  private static final long MAX_DELAY_NANOS = SECONDS.toNanos(90);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(DeletionScheduler.class));
  private final Map<Volume, FileDeletion> running = new HashMap<>();
  private final LocalFiles files;
  private final TransferPool pool;
  private long permittedAtNanos = BootClock.readNanos();

  DeletionScheduler(LocalFiles files, TransferPool pool) {
    this.files = files;
    this.pool = pool;
  }

  boolean hasPendingDeletions() {
    return files.getBuilds().values().stream()
        .anyMatch(build -> !build.deletions.isEmpty() || build.isBeingRemoved());
  }

  void scheduleDeletions(boolean hasTurn, long nowNanos) {
    long pendingBytes =
        files.getBuilds().values().stream().mapToLong(LocalBuild::getDeletionBytes).sum();
    if (hasTurn || pendingBytes <= TransferTurnRules.SMALL_WORK_BYTES) {
      permittedAtNanos = nowNanos;
    } else if (nowNanos - permittedAtNanos < MAX_DELAY_NANOS) {
      running.values().forEach(Transfer::requestPause);
      return;
    }
    for (LocalBuild build : files.getBuilds().values()) {
      for (FileDeletion deletion : build.deletions) {
        if (!running.containsKey(deletion.volume) && !deletion.isAwaitingRetry(nowNanos)) {
          startDeletion(build, deletion);
        }
      }
    }
  }

  private void startDeletion(LocalBuild build, FileDeletion deletion) {
    running.put(deletion.volume, deletion);
    pool.startAttempt(
        deletion,
        failure -> {
          running.remove(deletion.volume);
          if (failure != null) {
            errorLog.warn("Cannot delete a file of build " + build.key, failure);
          } else if (deletion.isComplete()) {
            build.deletions.remove(deletion);
          }
        });
  }
}
