package io.flipstore.reconciler.rollout;

import io.flipstore.adminapi.heartbeat.CanaryReport;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.reconciler.Cluster;
import io.flipstore.reconciler.membership.Server;
import io.flipstore.reconciler.membership.Zone;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a newly activated version with the one that it replaces, by the results of the same keys
 * in both. It reads only each server's latest heartbeat, so a new leader decides as its predecessor
 * would have.
 */
final class CanaryCheck {
  /** Fewer errors, or fewer hits in the previous version, than this can be chance. */
  private static final int MIN_EVENT_COUNT = 50;

  /** How long after a server's start its traffic is unknown, because clients are reconnecting. */
  private static final long RECONNECTION_MILLIS = 5_000;

  private final boolean hasRestartedServer;
  private final Version previous;
  private final Version version;
  private final TablePolicy policy;
  private final List<Zone> flippedZones;

  CanaryCheck(Cluster cluster, Version previous, Version version) {
    this.previous = previous;
    this.version = version;
    policy = version.table.getPolicy();
    hasRestartedServer = cluster.nowMillis - version.checkRestartMillis < RECONNECTION_MILLIS;
    flippedZones =
        cluster.fleet.getZones().stream()
            .filter(zone -> version.table.isActiveIn(version, zone))
            .toList();
  }

  /**
   * Returns whether the flipped zones will see enough lookups within the soak time to judge them.
   */
  boolean hasEnoughTraffic() {
    return hasEnoughTraffic(
        flippedZones.stream().flatMap(zone -> zone.getServers().stream()).toList());
  }

  private boolean hasEnoughTraffic(List<Server> servers) {

    double lookupsPerSecond =
        Stream.concat(getReports(servers, previous), getReports(servers, version))
            .mapToDouble(VersionReport::lookupsPerSecond)
            .sum();
    return lookupsPerSecond * policy.soakMillis() / 1000 >= policy.minLookupCount();
  }

  /**
   * Returns whether a server has just restarted, or a flipped zone has a server that has yet to
   * report to this leader, or enough traffic and too few results.
   */
  boolean isAwaitingResults() {
    return hasRestartedServer
        || isSoakWithoutVerdict()
        || flippedZones.stream()
            .anyMatch(zone ->
                zone.getServers().stream()
                        .anyMatch(server -> server.heartbeat == null && server.isAwaited())
                    || (hasEnoughTraffic(zone.getServers()) && hasTooFewResults(sumResults(zone))));
  }

  /** The lookups can be fewer than the traffic predicted, as when a server has failed since. */
  private boolean isSoakWithoutVerdict() {
    return version.soakStartMillis != null
        && !version.isJudged
        && flippedZones.stream()
            .allMatch(zone -> sumResults(zone).lookupCount() < policy.minLookupCount());
  }

  /** Once enough lookups have named only a few distinct keys, waiting adds no evidence. */
  private boolean hasTooFewResults(CanaryReport sum) {
    return sum.keyCount() == 0
        || (sum.keyCount() < MIN_EVENT_COUNT && sum.lookupCount() < policy.minLookupCount());
  }

  boolean hasEnoughResults() {
    return flippedZones.stream()
        .map(this::sumResults)
        .anyMatch(sum ->
            sum.lookupCount() >= policy.minLookupCount() && sum.keyCount() >= MIN_EVENT_COUNT);
  }

  /** Returns why the version must be rolled back, or null if nothing shows that. */
  @Nullable String findFailure() {
    for (Zone zone : flippedZones) {
      CanaryReport sum = sumResults(zone);
      if (sum.lookupCount() < policy.minLookupCount()) {
        continue;
      }
      if (sum.errorCount() >= MIN_EVENT_COUNT
          && sum.errorCount() > sum.keyCount() * policy.maxErrorRateIncrease()) {
        return describeChange("error rate rose", zone, 0, sum.errorCount(), sum.keyCount());
      }
      // A forced publish is known to differ in size or columns, so its hit rate may differ too.
      if (!version.publication.isForced()
          && sum.baselineHitCount() >= MIN_EVENT_COUNT
          && sum.hitCount() < sum.baselineHitCount() * policy.minHitRateRatio()) {
        return describeChange(
            "hit rate fell", zone, sum.baselineHitCount(), sum.hitCount(), sum.keyCount());
      }
    }
    return null;
  }

  /** Each group can have sampled the same keys, so only those of the group with the most count. */
  private CanaryReport sumResults(Zone zone) {
    CanaryReport largest =
        zone.getGroups().stream()
            .map(group -> sumResults(group.servers))
            .max(Comparator.comparingLong(CanaryReport::keyCount))
            .orElseThrow();
    return new CanaryReport(
        previous.number,
        sumResults(zone.getServers()).lookupCount(),
        largest.keyCount(),
        largest.baselineHitCount(),
        largest.hitCount(),
        largest.errorCount());
  }

  private CanaryReport sumResults(List<Server> servers) {
    return getReports(servers, version)
        .map(VersionReport::canary)
        .filter(Objects::nonNull)
        .filter(report -> report.baselineVersion() == previous.number)
        .reduce(CanaryReport.createEmpty(previous.number), CanaryReport::addCounts);
  }

  private static Stream<VersionReport> getReports(List<Server> servers, Version reported) {
    return servers.stream()
        .map(server -> server.versionReports.get(reported))
        .filter(Objects::nonNull);
  }

  private static String describeChange(
      String change, Zone zone, long countBefore, long countAfter, long keyCount) {
    return String.format(
        Locale.ROOT,
        "the %s from %.1f%% to %.1f%% for the same %d keys requested in zone %s",
        change,
        100.0 * countBefore / keyCount,
        100.0 * countAfter / keyCount,
        keyCount,
        zone.name);
  }
}
