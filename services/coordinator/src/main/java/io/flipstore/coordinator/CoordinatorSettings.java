package io.flipstore.coordinator;

import io.flipstore.adminapi.FeatureLevels;
import java.time.Duration;

/**
 * The {@code coordinator} section of the configuration.
 *
 * @param cleanupInterval how often the bucket is listed for builds that no version names
 * @param unpublishedBuildRetention how long such a build stays after it was finished
 * @param startWithoutWitnesses lets a quorum form while most servers do not answer. Off because old
 *     disks then lose acknowledged versions; turn it on for one start, when the disks are known to
 *     be intact. See journal/start-gate.md.
 * @param ticketKeyPeriod how long one key seals datagram tickets; {@code swap.deadline} applies if
 *     it is longer
 * @param initialFeatureLevel the feature level with which a new cluster starts
 */
public record CoordinatorSettings(
    Duration cleanupInterval,
    Duration unpublishedBuildRetention,
    boolean startWithoutWitnesses,
    Duration ticketKeyPeriod,
    int initialFeatureLevel) {
  public static final String SECTION = "coordinator";
  public static final CoordinatorSettings DEFAULTS =
      new CoordinatorSettings(
          Duration.ofMinutes(10),
          Duration.ofDays(7),
          false,
          Duration.ofHours(1),
          FeatureLevels.MAX_LEVEL);

  public CoordinatorSettings {
    if (cleanupInterval.toSeconds() < 1 || unpublishedBuildRetention.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "coordinator.cleanup_interval and coordinator.unpublished_build_retention must be at least 1s");
    }
    if (initialFeatureLevel < 0 || initialFeatureLevel > FeatureLevels.MAX_LEVEL) {
      throw new IllegalArgumentException(
          "coordinator.initial_feature_level is %d, expected 0 to %d"
              .formatted(initialFeatureLevel, FeatureLevels.MAX_LEVEL));
    }
  }
}
