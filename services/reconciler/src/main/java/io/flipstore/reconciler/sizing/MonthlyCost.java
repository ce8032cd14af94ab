package io.flipstore.reconciler.sizing;

import io.flipstore.adminapi.status.TablePolicy;
import java.time.Duration;

/**
 * What a fleet and its bucket cost in a month without faults, rounded to hundredths. An
 * extrapolation, which leaves out coordinators, builders and gateways.
 *
 * @param storage the builds that the default retention keeps, with their patches
 * @param requests an upper estimate, since large tables have larger files than it assumes
 * @param crossZone the price of {@link DailyTraffic#maxCrossZoneBytes}
 */
public record MonthlyCost(
    double servers, double storage, double requests, double crossZone, double total) {
  private static final double HOURS_PER_MONTH = 730;
  private static final double DAYS_PER_MONTH = HOURS_PER_MONTH / 24;
  private static final double GB = 1e9;
  private static final double FILE_BYTES = 32 << 20;

  /** The live build and the rollback target. */
  private static final int MIN_RETAINED_BUILD_COUNT = 2;

  /** The builder's reads of a base file's footer, index and content, and the publish's HEAD. */
  private static final int BUILD_READS_PER_FILE = 4;

  /**
   * The leader's reads every 3 s: 8 publish records, 2 markers twice, and the snapshots of the
   * servers and of one table.
   */
  private static final double LEADER_READS_PER_HOUR = (8 + 2 * 2 + 2) * 3600.0 / 3;

  public static MonthlyCost computeCost(SizingInput input, FleetSizing sizing, Prices prices) {
    Workload workload = input.workload();
    double bytesPerBuild = sizing.perDay().bucketUploadBytes() / workload.rebuildsPerDay();
    double retentionDays =
        (double) TablePolicy.DEFAULTS.retainedBuildAgeMillis() / Duration.ofDays(1).toMillis();
    double retainedBuildCount =
        Math.clamp(
            retentionDays * workload.rebuildsPerDay(),
            MIN_RETAINED_BUILD_COUNT,
            TablePolicy.DEFAULTS.retainedBuildCount());
    double fileCount =
        Math.ceil(workload.rawBytes() * Measurements.FILE_BYTES_PER_RAW_BYTE / FILE_BYTES)
            * workload.rebuildsPerDay()
            * DAYS_PER_MONTH;
    double writeCount = fileCount * (workload.computeDownloadFraction() < 1 ? 2 : 1);
    double readCount =
        fileCount * (BUILD_READS_PER_FILE + (double) input.zoneCount() * input.groupsPerZone())
            + LEADER_READS_PER_HOUR * HOURS_PER_MONTH;

    double servers = roundAmount(sizing.serverCount() * HOURS_PER_MONTH * prices.perServerHour());
    double storage =
        roundAmount(retainedBuildCount * bytesPerBuild / GB * prices.perStoredGbMonth());
    double requests =
        roundAmount(
            (writeCount * prices.perThousandWrites() + readCount * prices.perThousandReads())
                / 1000);
    double crossZone =
        roundAmount(
            sizing.perDay().maxCrossZoneBytes() / GB * DAYS_PER_MONTH * prices.perCrossZoneGb());
    return new MonthlyCost(
        servers,
        storage,
        requests,
        crossZone,
        roundAmount(servers + storage + requests + crossZone));
  }

  private static double roundAmount(double amount) {
    return Math.rint(amount * 100) / 100;
  }
}
