package io.flipstore.server.pacing;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The multiple of the base rates that a server's lookups tolerate. It reads no clock. Not
 * thread-safe.
 *
 * <p>This is delay-based congestion control, as in LEDBAT (RFC 6817). The baseline is the lookups'
 * mean delay without transfers, and the target lies above it. The share's logarithm integrates the
 * relative distance from that target. The law is linear in the delay, so stalls that also occur
 * without transfers cancel out. Delay that persists at the minimum share has another cause, so it
 * raises the baseline, but only for a while. See journal/transfer-pacing.md.
 */
final class BackgroundShare {
  static final double MIN_SHARE = 1.0 / 16;

  /** Servers that share a machine start a swap together, so each starts low. */
  static final double INITIAL_SHARE = 1.0 / 4;

  private static final double MIN_TOLERATED_NANOS = 500_000;

  /** Of the part of the baseline that is a wait for a core. */
  private static final double TOLERATED_RUN_QUEUE_FRACTION = 0.25;

  private static final double MAX_HALVINGS_PER_SECOND = 3;
  private static final double BASELINE_SECONDS = 10;
  private static final double RECENT_SECONDS = 3;
  private static final double EXCESS_DECAY_SECONDS = 60;

  /** An unused share halves in this time, so most of it outlasts another group's turn. */
  private static final double UNUSED_HALVING_SECONDS = 120;

  /** What the server did during a sample. */
  enum Activity {
    /** No transfer. */
    IDLE,
    /** No transfer, while another group transferred. That group may share the machine. */
    WAITING,
    /** Transfers at no more than {@link #MIN_SHARE} of the base rate. */
    NEGLIGIBLE,
    TRANSFERRING
  }

  private final @Nullable Duration configuredTarget;
  private double share = INITIAL_SHARE;
  private double recentNanos;
  private double baselineNanos;
  private double baselineSeconds;
  private double baselineRunQueueNanos;

  /** The delay above the baseline that negligible transfers have had. */
  private double excessNanos;

  private double negligibleSeconds;

  /** A {@code configuredTarget} replaces the target that follows from the baseline. */
  BackgroundShare(@Nullable Duration configuredTarget) {
    this.configuredTarget = configuredTarget;
  }

  double getShare() {
    return share;
  }

  /**
   * Takes the lookups' delay during the last {@code seconds}.
   *
   * @param runQueueNanos the part of {@code delayNanos} that was a wait for a core
   * @param maxShare the share above which no rate would rise
   */
  void recordDelay(
      long delayNanos, long runQueueNanos, double seconds, Activity activity, double maxShare) {
    if (activity == Activity.IDLE) {
      baselineSeconds = Math.min(baselineSeconds + seconds, BASELINE_SECONDS);
      double weight = Math.min(1, seconds / baselineSeconds);
      baselineNanos += weight * (delayNanos - baselineNanos);
      baselineRunQueueNanos += weight * (runQueueNanos - baselineRunQueueNanos);
    }
    recentNanos += -Math.expm1(-seconds / RECENT_SECONDS) * (delayNanos - recentNanos);
    excessNanos *= Math.exp(-seconds / EXCESS_DECAY_SECONDS);
    negligibleSeconds = activity == Activity.NEGLIGIBLE ? negligibleSeconds + seconds : 0;
    if (negligibleSeconds >= BASELINE_SECONDS) {
      excessNanos = Math.max(0, recentNanos - baselineNanos);
    }
    double doublingsPerSecond =
        Math.max(1 - delayNanos / computeTargetNanos(), -MAX_HALVINGS_PER_SECOND);
    double limit =
        activity == Activity.TRANSFERRING
            ? maxShare
            : Math.max(INITIAL_SHARE, share / Math.pow(2, seconds / UNUSED_HALVING_SECONDS));
    share = Math.clamp(share * Math.pow(2, doublingsPerSecond * seconds), MIN_SHARE, limit);
  }

  /**
   * Delay from stalls is only known to within a factor of two, and transfers do not add to it. They
   * do lengthen the wait for a core, so that part may grow much less.
   */
  private double computeTargetNanos() {
    double expectedNanos = baselineNanos + excessNanos;
    double toleratedNanos =
        expectedNanos - (1 - TOLERATED_RUN_QUEUE_FRACTION) * baselineRunQueueNanos;
    return configuredTarget != null
        ? Math.max(1, configuredTarget.toNanos())
        : expectedNanos + Math.max(MIN_TOLERATED_NANOS, toleratedNanos);
  }
}
