package io.flipstore.reconciler.sizing;

import io.flipstore.reconciler.SwapSettings;
import io.flipstore.reconciler.Timing;
import java.time.Duration;

/**
 * The pace of one server's transfers: the larger of the base rate and the rate that finishes by
 * half the deadline, up to what the hardware allows. Bytes and rates count the files written, of
 * which a patch is a fraction.
 */
final class TransferModel {
  private final SizingInput input;
  private final Timing timing;

  /** The elapsed time over the time in which the server's group has the transfer turn. */
  private final double turnFactor;

  private final double maxBytesPerSecond;
  private final double baseBytesPerSecond;

  TransferModel(SizingInput input) {
    this.input = input;
    SwapSettings defaults = SwapSettings.DEFAULTS;
    timing =
        new Timing(
            new SwapSettings(
                input.deadline(),
                input.groupsPerZone(),
                true,
                defaults.turnDuration(),
                defaults.heartbeatInterval(),
                defaults.serverTimeout(),
                defaults.repairGracePeriod(),
                defaults.stragglerTimeout(),
                defaults.settleTime(),
                defaults.drainTime()));
    double gapMillis = Timing.getTurnOverheadMillis(2 * defaults.heartbeatInterval().toMillis());
    turnFactor =
        input.groupsPerZone() == 1
            ? 1
            : input.groupsPerZone() * (1 + gapMillis / timing.turnMillis);
    maxBytesPerSecond =
        combineRates(input.server().downloadBytesPerSecond(), input.server().writeBytesPerSecond());
    baseBytesPerSecond =
        Math.min(
            maxBytesPerSecond,
            combineRates(
                input.server().baseDownloadBytesPerSecond(),
                input.server().baseWriteBytesPerSecond()));
  }

  /** Returns which of the network and the disk limits the rate. */
  Limit getRateLimit() {
    return maxBytesPerSecond < input.server().writeBytesPerSecond()
        ? Limit.DOWNLOAD_RATE
        : Limit.DISK_WRITE_RATE;
  }

  /** Returns the most that admission accepts. A staged build has no deadline. */
  double getMaxBytesPerSwap() {
    return input.workload().isStaged()
        ? Double.POSITIVE_INFINITY
        : maxBytesPerSecond
            / turnFactor
            * timing.getTransferBudgetMillis(timing.leaseMillis)
            / 1000;
  }

  double getMaxBytesPerDay() {
    return computeBytesPerSecond(Double.POSITIVE_INFINITY)
        / turnFactor
        * Duration.ofDays(1).toSeconds();
  }

  /** Returns the rate during the server's turns, in a swap that gives it {@code bytes}. */
  double computeBytesPerSecond(double bytes) {
    double halfDeadlineSeconds = timing.deadlineMillis / 2000.0;
    return input.workload().isStaged()
        ? baseBytesPerSecond
        : Math.clamp(
            bytes * turnFactor / halfDeadlineSeconds, baseBytesPerSecond, maxBytesPerSecond);
  }

  double computeSeconds(double bytes) {
    return bytes * turnFactor / computeBytesPerSecond(bytes);
  }

  private double combineRates(long downloadBytesPerSecond, long writeBytesPerSecond) {
    return Math.min(
        (double) writeBytesPerSecond,
        downloadBytesPerSecond / input.workload().computeDownloadFraction());
  }
}
