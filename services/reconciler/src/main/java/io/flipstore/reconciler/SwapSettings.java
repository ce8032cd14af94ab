package io.flipstore.reconciler;

import java.time.Duration;

/**
 * The {@code swap} section of the configuration.
 *
 * @param deadline the time from a publish until no server answers from an older version
 * @param groupsPerZone the number of replica groups over which a zone's new servers are spread
 * @param transferTurns whether the groups of a zone take turns to download, so that clients always
 *     have a group with idle disks
 * @param turnDuration the longest turn of one group while another has work
 * @param heartbeatInterval the longest delay between heartbeats; small fleets use a shorter one
 * @param serverTimeout the time without heartbeats after which a server is unavailable
 * @param repairGracePeriod the time without heartbeats after which its partitions are reassigned
 * @param stragglerTimeout the window over which a server's download rate is evaluated
 * @param settleTime how long no server must have joined before partitions are placed
 * @param drainTime how long an old version is still answered after every server knows of the flip
 */
public record SwapSettings(
    Duration deadline,
    int groupsPerZone,
    boolean transferTurns,
    Duration turnDuration,
    Duration heartbeatInterval,
    Duration serverTimeout,
    Duration repairGracePeriod,
    Duration stragglerTimeout,
    Duration settleTime,
    Duration drainTime) {
  /**
   * The count of a configuration that states none. New clusters state theirs, so a change here
   * would affect only existing clusters, whose second groups would get no more servers.
   */
  private static final int UNSTATED_GROUPS_PER_ZONE = 2;

  public static final SwapSettings DEFAULTS =
      new SwapSettings(
          Duration.ofMinutes(30),
          UNSTATED_GROUPS_PER_ZONE,
          true,
          Duration.ofSeconds(30),
          Duration.ofSeconds(1),
          Duration.ofSeconds(5),
          Duration.ofMinutes(2),
          Duration.ofSeconds(10),
          Duration.ofSeconds(2),
          Duration.ofMillis(500));

  public SwapSettings {
    checkMinimum("heartbeat_interval", heartbeatInterval, Duration.ofMillis(10));
    checkMinimum("deadline", deadline, heartbeatInterval.multipliedBy(5));
    checkMinimum("turn_duration", turnDuration, Duration.ofSeconds(1).plus(heartbeatInterval));
    checkMinimum("server_timeout", serverTimeout, heartbeatInterval.multipliedBy(2));
    checkMinimum("repair_grace_period", repairGracePeriod, Duration.ZERO);
    checkMinimum("straggler_timeout", stragglerTimeout, heartbeatInterval.multipliedBy(2));
    checkMinimum("settle_time", settleTime, Duration.ZERO);
    checkMinimum("drain_time", drainTime, Duration.ZERO);
    if (groupsPerZone < 1) {
      throw new IllegalArgumentException(
          "swap.groups_per_zone must be at least 1, but is " + groupsPerZone);
    }
  }

  private static void checkMinimum(String name, Duration value, Duration minimum) {
    if (value.compareTo(minimum) < 0) {
      throw new IllegalArgumentException(
          "swap.%s must be at least %d ms, but is %d ms"
              .formatted(name, minimum.toMillis(), value.toMillis()));
    }
  }
}
