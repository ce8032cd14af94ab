package io.flipstore.server.transfer;

import io.flipstore.server.lookup.BootClock;
import io.flipstore.server.storage.RateLimiter;
import io.flipstore.service.RepeatedErrorLog;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Scrubs the least recently verified file once it is due. Owned by the reconciler's thread. */
final class ScrubScheduler {
  private record Target(
      LocalBuild build, int partition, LocalBuild.ReadyFile file, PartitionScrub scrub) {
    boolean isStillHeld() {
      return build.holdsFile(partition, file.partition());
    }
  }

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(ScrubScheduler.class));
  private final TransferContext context;
  private final LocalFiles files;
  private final TransferPool pool;
  private final RateLimiter scrubLimiter;
  private @Nullable Target current;

  ScrubScheduler(TransferContext context, LocalFiles files, TransferPool pool) {
    this.context = context;
    this.files = files;
    this.pool = pool;
    scrubLimiter = new RateLimiter(context.settings().scrubRate().bytes());
  }

  void scheduleScrub(boolean isPermitted, long nowNanos) {
    if (current != null && current.scrub().isRunning()) {
      if (!isPermitted || !current.isStillHeld()) {
        current.scrub().requestPause();
      }
      return;
    }
    if (current == null || !current.isStillHeld()) {
      current = context.settings().scrubInterval().isZero() ? null : findDueFile(nowNanos);
    }
    Target target = current;
    if (target != null && isPermitted && !target.scrub().isAwaitingRetry(nowNanos)) {
      pool.startAttempt(target.scrub(), failure -> handleResult(target, failure));
    }
  }

  private @Nullable Target findDueFile(long nowNanos) {
    long oldestNanos = nowNanos - context.settings().scrubInterval().toNanos();
    Target oldest = null;
    for (LocalBuild build : files.getBuilds()) {
      Map.Entry<Integer, LocalBuild.ReadyFile> entry = build.findLeastRecentlyVerified();
      if (build.manifest != null
          && entry != null
          && entry.getValue().verifiedAtNanos() <= oldestNanos) {
        LocalBuild.ReadyFile file = entry.getValue();
        oldestNanos = file.verifiedAtNanos();
        PartitionScrub scrub =
            new PartitionScrub(
                file.partition().getPath(),
                build.getPartitionInfo(entry.getKey()),
                scrubLimiter,
                context);
        oldest = new Target(build, entry.getKey(), file, scrub);
      }
    }
    return oldest;
  }

  private void handleResult(Target target, @Nullable Exception failure) {
    LocalBuild.ReadyFile file = target.file();
    if (failure != null && LocalFiles.isDamage(failure)) {
      files.discardDamagedFile(file.partition(), failure);
    } else if (failure != null) {
      errorLog.warn("Cannot scrub a file of build " + target.build().key, failure);
    } else if (target.scrub().isComplete() && target.isStillHeld()) {
      target
          .build()
          .putFile(
              target.partition(),
              new LocalBuild.ReadyFile(file.partition(), file.sizeBytes(), BootClock.readNanos()));
      current = null;
    }
  }
}
