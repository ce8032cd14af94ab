package io.flipstore.server.plan;

import io.flipstore.adminapi.heartbeat.TransferTurnRules;
import io.flipstore.server.storage.BuildKey;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Orders the builds that a server has yet to download. */
final class DownloadOrder {
  /** Covers the delays between turns, retries and the rest of the budget's users. */
  private static final double RATE_MARGIN = 1.5;

  /**
   * The incomplete share of one build.
   *
   * @param deadlineRemainingMillis {@link Long#MAX_VALUE} if no swap waits for the build
   * @param targetRemainingMillis the time in which the download should finish
   * @param floorRemainingMillis the time in which it should finish although lookups are late
   * @param isUnpublished whether the build is only staged
   */
  record PendingBuild(
      BuildKey build,
      long pendingBytes,
      long deadlineRemainingMillis,
      long targetRemainingMillis,
      long floorRemainingMillis,
      boolean isUnpublished,
      boolean isUrgent) {
    PendingBuild(BuildKey build, long pendingBytes, long deadlineRemainingMillis) {
      this(
          build,
          pendingBytes,
          deadlineRemainingMillis,
          deadlineRemainingMillis / 2,
          deadlineRemainingMillis,
          false,
          false);
    }

    boolean isSmall() {
      return pendingBytes <= TransferTurnRules.SMALL_WORK_BYTES;
    }

    private boolean hasDeadline() {
      return deadlineRemainingMillis != Long.MAX_VALUE;
    }

    /** Sizes within a factor of 8 share a class, so that servers agree on similar builds. */
    private int getSizeClass() {
      return (Long.SIZE - Long.numberOfLeadingZeros(pendingBytes)) / 3;
    }
  }

  private static final Comparator<PendingBuild> BY_DEADLINE =
      Comparator.comparing((PendingBuild build) -> !build.isSmall())
          .thenComparing(PendingBuild::isUnpublished)
          .thenComparingLong(PendingBuild::deadlineRemainingMillis)
          .thenComparingLong(PendingBuild::pendingBytes);
  private static final Comparator<PendingBuild> BY_SIZE =
      Comparator.comparing((PendingBuild build) -> build.isUnpublished() && !build.isSmall())
          .thenComparing(build -> !build.isUrgent() && !build.isSmall())
          .thenComparingInt(PendingBuild::getSizeClass)
          .thenComparing(PendingBuild::hasDeadline)
          .thenComparing(BY_DEADLINE);

  private DownloadOrder() {}

  /**
   * Sorts by earliest deadline, with exceptions if every deadline can still be met: urgent work and
   * then much smaller work go first, and a missing copy of a served version precedes a swap of
   * similar size. A large build that is only staged goes last.
   *
   * @param bytesPerSecond the average rate, including the waits for turns
   */
  static List<PendingBuild> sortBuilds(List<PendingBuild> builds, long bytesPerSecond) {
    List<PendingBuild> bySize = builds.stream().sorted(BY_SIZE).toList();
    return computeRate(bySize, PendingBuild::deadlineRemainingMillis) * RATE_MARGIN
            <= bytesPerSecond
        ? bySize
        : builds.stream().sorted(BY_DEADLINE).toList();
  }

  /** Returns the average bytes per second that finish each build within {@code remainingMillis}. */
  static long computeRate(List<PendingBuild> builds, ToLongFunction<PendingBuild> remainingMillis) {
    double requiredRate = 0;
    long cumulativeBytes = 0;
    for (PendingBuild build : builds) {
      cumulativeBytes += build.pendingBytes();
      requiredRate =
          Math.max(
              requiredRate,
              cumulativeBytes * 1000.0 / Math.max(1, remainingMillis.applyAsLong(build)));
    }
    return (long) requiredRate;
  }
}
