package io.flipstore.server.transfer;

import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.pacing.DiskPacer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Scrubs the least recently verified file once it is due. A file that was never verified or has a
 * duplicate is due at once, and is read at the rate of a download. Owned by the reconciler's
 * thread.
 */
final class ScrubScheduler {
  private static final long MIN_BYTES_PER_SECOND = 8_000_000;

  /** Half a week, because the scrub stops during the turns of other groups. */
  private static final Duration CYCLE_DURATION = Duration.ofHours(84);

  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private record Target(
      LocalBuild build, LocalBuild.HeldFile held, boolean isUrgent, PartitionScrub scrub) {
    boolean isStillHeld() {
      return build.holdsFile(held.file());
    }
  }

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(ScrubScheduler.class));
  private final TransferContext context;
  private final LocalFiles files;
  private final TransferPool pool;

  /** When each file that could not be scrubbed is due again. The other files go on meanwhile. */
  private final Map<OpenPartition, Long> retryNanosByFile = new HashMap<>();

  private final ManifestScrub manifests;
  private final DiskPacer pacer;
  private @Nullable Target current;

  ScrubScheduler(TransferContext context, LocalFiles files, TransferPool pool) {
    this.context = context;
    this.files = files;
    this.pool = pool;
    pacer = new DiskPacer(MIN_BYTES_PER_SECOND, context.volumes().getBudget());
    manifests = new ManifestScrub(context, files);
  }

  static long computeBytesPerSecond(ServerSettings settings, long usedBytes) {
    return settings.scrubRate() != null
        ? settings.scrubRate().bytes()
        : Math.max(MIN_BYTES_PER_SECOND, usedBytes / CYCLE_DURATION.toSeconds());
  }

  void scheduleScrub(boolean isPermitted, long nowNanos) {
    manifests.scheduleScrub(nowNanos);
    retryNanosByFile.values().removeIf(retryNanos -> nowNanos - retryNanos >= 0);
    if (current == null || !(current.isStillHeld() || current.scrub().isRunning())) {
      current = findDueFile();
    }
    Target target = current;
    if (target == null) {
      return;
    }
    pacer.setBytesPerSecond(
        Math.max(
            1,
            (long)
                (computeBytesPerSecond(context.settings(), files.getUsedBytes())
                    * context.pacer().getMaintenanceFraction())));
    if (!target.isStillHeld()) {
      // Its attempt may be blocked on a hung disk, so the next scrub does not wait for it.
      target.scrub().requestPause();
      current = null;
    } else if (!isPermitted && !target.isUrgent()) {
      target.scrub().requestPause();
    } else if (!target.scrub().isRunning() && !target.scrub().isAwaitingRetry(nowNanos)) {
      pool.startAttempt(target.scrub(), failure -> handleResult(target, failure));
    }
  }

  private @Nullable Target findDueFile() {
    Duration interval = context.settings().scrubInterval();
    long oldestMillis =
        interval.isZero()
            ? LocalBuild.NEVER_VERIFIED
            : System.currentTimeMillis() - interval.toMillis();
    Map.Entry<LocalBuild, LocalBuild.HeldFile> oldest = null;
    for (LocalBuild build : files.getBuilds().values()) {
      LocalBuild.HeldFile held = build.findLeastRecentlyVerified(retryNanosByFile.keySet());
      LocalBuild.HeldFile duplicated = build.findDuplicatedFile(retryNanosByFile.keySet());
      if (duplicated != null && isInManifest(build, duplicated)) {
        return createTarget(build, duplicated, /* isUrgent= */ true);
      }
      if (held != null && held.verifiedAtMillis() <= oldestMillis && isInManifest(build, held)) {
        oldestMillis = held.verifiedAtMillis();
        oldest = Map.entry(build, held);
      }
    }
    return oldest == null
        ? null
        : createTarget(oldest.getKey(), oldest.getValue(), !oldest.getValue().isVerified());
  }

  /** A partition that the manifest lacks is unassigned, and about to be deleted. */
  private static boolean isInManifest(LocalBuild build, LocalBuild.HeldFile held) {
    return build.manifest != null
        && held.getPartition() < build.manifest.layout.getPartitionCount();
  }

  private Target createTarget(LocalBuild build, LocalBuild.HeldFile held, boolean isUrgent) {
    DiskPacer filePacer = isUrgent ? context.volumes().getVolume(held.file()).getPacer() : pacer;
    return new Target(
        build,
        held,
        isUrgent,
        new PartitionScrub(
            held.file(), build.getPartitionInfo(held.getPartition()), filePacer, context));
  }

  private void handleResult(Target target, @Nullable Throwable failure) {
    OpenPartition file = target.held().file();
    if (failure != null && OpenPartition.isDamage(failure)) {
      files.discardDamagedFile(file, failure);
    } else if (target.scrub().isComplete() && target.isStillHeld()) {
      target.build().removeFile(file);
      target.build().putFile(file, System.currentTimeMillis());
      files.discardDuplicates(target.build(), file);
      current = null;
    } else if (failure != null) {
      errorLog.warn("Cannot scrub a file of build " + target.build().key, failure);
      retryNanosByFile.put(file, BootClock.readNanos() + RETRY_DELAY_NANOS);
      current = target.equals(current) ? null : current;
    }
  }
}
