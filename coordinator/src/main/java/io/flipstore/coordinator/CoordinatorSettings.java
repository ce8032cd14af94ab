package io.flipstore.coordinator;

import java.time.Duration;

/**
 * The {@code coordinator} section of the configuration.
 *
 * @param cleanupInterval how often the bucket is listed for builds that no version names
 * @param unpublishedBuildRetention how long such a build stays after it was finished
 */
public record CoordinatorSettings(Duration cleanupInterval, Duration unpublishedBuildRetention) {
  public static final String SECTION = "coordinator";
  public static final CoordinatorSettings DEFAULTS =
      new CoordinatorSettings(Duration.ofMinutes(10), Duration.ofDays(7));

  public CoordinatorSettings {
    if (cleanupInterval.toSeconds() < 1 || unpublishedBuildRetention.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "coordinator.cleanup_interval and coordinator.unpublished_build_retention must be at least 1s");
    }
  }
}
