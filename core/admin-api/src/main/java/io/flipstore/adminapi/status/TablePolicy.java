package io.flipstore.adminapi.status;

import java.time.Duration;
import java.util.Objects;

/**
 * The per-table limits on publishes and swaps.
 *
 * @param minRecordCountRatio a publish is refused if its record count is below this fraction of the
 *     previous version's; 0 turns the check off
 * @param soakMillis how long the first zone with traffic is observed before the next one flips
 * @param minLookupCount the number of lookups below which error and hit rates are not evaluated
 * @param maxErrorRateIncrease the swap is rolled back if the fraction of failed lookups grows by
 *     more than this; 1 turns the check off
 * @param minHitRateRatio the swap is rolled back if the hit rate falls below this fraction of the
 *     previous version's; 0 turns the check off
 * @param prefersErrorsToStaleData whether a version that cannot be downloaded is activated at its
 *     deadline regardless, instead of being rolled back, so that no stale data is served. Off
 *     because lookups in its missing partitions fail; turn it on for a table in which a stale value
 *     is worse than an error. See journal/missed-deadline.md.
 * @param retainedBuildCount how many of the newest builds, failed ones included, stay in the bucket
 * @param retainedBuildAgeMillis how long after its publish such a build stays; builds that are
 *     served and the rollback target always stay
 * @param maxRemovedRatio a publish is refused if it removes more than this fraction of the live
 *     keys, or if that fraction is unknown. 1 turns the check off, and is the default because
 *     tables that renumber their keys are ordinary; lower it for a table with stable keys. See
 *     journal/change-counts.md.
 * @param maxChangedRatio the same for the keys whose values change. Off by default because tables
 *     in which all values change are ordinary; lower it for a table with stable values.
 */
public record TablePolicy(
    double minRecordCountRatio,
    long soakMillis,
    long minLookupCount,
    double maxErrorRateIncrease,
    double minHitRateRatio,
    boolean prefersErrorsToStaleData,
    int retainedBuildCount,
    long retainedBuildAgeMillis,
    Double maxRemovedRatio,
    Double maxChangedRatio) {
  public static final TablePolicy DEFAULTS =
      new TablePolicy(0.5, 3_000, 200, 0.02, 0.5, false, 5, Duration.ofDays(7).toMillis());

  public TablePolicy {
    // Releases up to 0.4.0 omit both.
    maxRemovedRatio = Objects.requireNonNullElse(maxRemovedRatio, 1.0);
    maxChangedRatio = Objects.requireNonNullElse(maxChangedRatio, 1.0);
    checkFraction("max_removed_ratio", maxRemovedRatio);
    checkFraction("max_changed_ratio", maxChangedRatio);
    checkFraction("min_record_count_ratio", minRecordCountRatio);
    checkFraction("max_error_rate_increase", maxErrorRateIncrease);
    checkFraction("min_hit_rate_ratio", minHitRateRatio);
    checkMinimum("soak_millis", soakMillis, 0);
    checkMinimum("min_lookup_count", minLookupCount, 1);
    checkMinimum("retained_build_count", retainedBuildCount, 0);
    checkMinimum("retained_build_age_millis", retainedBuildAgeMillis, 0);
  }

  /** Creates a policy without limits on removed and changed keys. */
  public TablePolicy(
      double minRecordCountRatio,
      long soakMillis,
      long minLookupCount,
      double maxErrorRateIncrease,
      double minHitRateRatio,
      boolean prefersErrorsToStaleData,
      int retainedBuildCount,
      long retainedBuildAgeMillis) {
    this(
        minRecordCountRatio,
        soakMillis,
        minLookupCount,
        maxErrorRateIncrease,
        minHitRateRatio,
        prefersErrorsToStaleData,
        retainedBuildCount,
        retainedBuildAgeMillis,
        1.0,
        1.0);
  }

  public boolean hasChangeLimit() {
    return maxRemovedRatio < 1 || maxChangedRatio < 1;
  }

  private static void checkFraction(String name, double value) {
    if (!(value >= 0 && value <= 1)) {
      throw new IllegalArgumentException(name + " must be from 0 to 1, but is " + value);
    }
  }

  private static void checkMinimum(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
